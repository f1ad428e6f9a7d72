package tollgate.crypto;

import tollgate.codec.Bytes;
import tollgate.codec.Hash;

/** A validator's secrets. */
public interface Signer {
  PublicKey identity();

  /** Signs with the identity key. */
  Bytes sign(Hash statement);

  /** Signs with the vote key. */
  Bytes vote(Hash statement);
}

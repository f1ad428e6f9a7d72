package tollgate.crypto;

import java.util.BitSet;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;

/**
 * One or more members' votes for a ballot, added up and not yet verified. No one changes the set.
 */
public record Votes(Ballot ballot, BitSet voters, Bytes signature) {
  public static final int SIGNATURE_BYTES_MAX = 96;

  public static Votes single(Ballot ballot, int voter, Bytes signature) {
    BitSet voters = new BitSet();
    voters.set(voter);
    return new Votes(ballot, voters, signature);
  }

  public static Votes decode(Decoder in) {
    return new Votes(
        Ballot.decode(in),
        BitSet.valueOf(in.bytes(Committee.SIZE_MAX / Byte.SIZE)),
        Bytes.wrap(in.bytes(SIGNATURE_BYTES_MAX)));
  }

  public Encoder encode(Encoder out) {
    return ballot.encode(out).bytes(voters.toByteArray()).bytes(signature.array());
  }

  public int count() {
    return voters.cardinality();
  }
}

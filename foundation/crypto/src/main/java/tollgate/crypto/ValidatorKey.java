package tollgate.crypto;

import supranational.blst.P1;
import supranational.blst.P2;
import supranational.blst.SecretKey;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;

/** A validator's identity key, and the vote key that derives from the same seed. */
public final class ValidatorKey implements Signer {
  private final SigningKey identityKey;
  private final SecretKey voteKey = new SecretKey();

  public ValidatorKey(SigningKey identityKey) {
    this.identityKey = identityKey;
    voteKey.keygen(identityKey.seed(), "tollgate/vote-key");
  }

  public Member toMember(String region) {
    byte[] publicKey = new P2(voteKey).compress();
    P1 possession = new P1().hash_to(publicKey, BlsScheme.POSSESSION_SUITE).sign_with(voteKey);
    return new Member(identity(), Bytes.wrap(publicKey), Bytes.wrap(possession.compress()), region);
  }

  @Override
  public PublicKey identity() {
    return identityKey.publicKey();
  }

  @Override
  public Bytes sign(Hash statement) {
    return Bytes.wrap(identityKey.sign(statement.toBytes()));
  }

  @Override
  public Bytes vote(Hash statement) {
    return Bytes.wrap(new P1(VotePoints.of(statement)).sign_with(voteKey).serialize());
  }
}

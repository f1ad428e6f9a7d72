package tollgate.crypto;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;

/** Checks the signatures of one committee's members. Any thread may use it. */
public interface Scheme {
  /** That a member's identity key signed a statement. */
  record Claim(int member, Hash statement, Bytes signature) {}

  /** That a signature adds up exactly some members' votes for a statement. */
  record Sum(BitSet members, Hash statement, Bytes signature) {}

  /** The places of the true ones. Several together may cost less each. */
  default BitSet verify(List<Claim> claims) {
    BitSet valid = new BitSet();
    for (int i = 0; i < claims.size(); i++) {
      Claim claim = claims.get(i);
      valid.set(i, isSignedBy(claim.member, claim.statement, claim.signature));
    }
    return valid;
  }

  /** Whether a member's identity key signed the statement. */
  boolean isSignedBy(int member, Hash statement, Bytes signature);

  /** Whether {@code sum} adds up exactly these members' votes for the statement. */
  boolean isVotedBy(BitSet members, Hash statement, Bytes sum);

  /** Whether both are true. That may cost little more than one, above all for the same members. */
  default boolean areBothTrue(Sum first, Sum second) {
    return isVotedBy(first.members, first.statement, first.signature)
        && isVotedBy(second.members, second.statement, second.signature);
  }

  /** Adds up votes, or sums of votes. Empty if one of them is not a signature at all. */
  Optional<Bytes> add(List<Bytes> votes);

  /** The same kind of scheme for another committee. */
  default Scheme forMembers(List<Member> members) {
    return new BlsScheme(members);
  }

  /** See {@link Committee#checkKeys}. */
  default void checkKeys(List<Member> members) {
    Committee.checkKeys(members);
  }
}

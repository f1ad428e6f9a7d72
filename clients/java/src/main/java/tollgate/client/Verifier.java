package tollgate.client;

import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Recent;
import tollgate.crypto.Committee;
import tollgate.crypto.Votes;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.CertifiedReceipt;

/** Checks certificates against a committee, once for each checkpoint. Any thread may use it. */
final class Verifier {
  private static final int REMEMBERED_MAX = 4096;

  private final Supplier<Committee> newCommittee;
  private final Recent<Hash, Votes> verified = new Recent<>(REMEMBERED_MAX);
  private @Nullable Committee committee;

  /** The committee is made on first use, since that loads native code and decompresses keys. */
  Verifier(Supplier<Committee> newCommittee) {
    this.newCommittee = newCommittee;
  }

  /**
   * The checkpoint, if it is true. It then carries the votes that were verified, which may be an
   * earlier answer's, so that it also holds for someone who has seen no other.
   */
  Optional<CertifiedCheckpoint> verified(CertifiedCheckpoint claim) {
    return Optional.of(claim)
        .filter(linked -> linked.isValid(_ -> true))
        .map(linked -> trusted(linked.votes()))
        .map(votes -> new CertifiedCheckpoint(claim.chain(), votes));
  }

  Optional<CertifiedReceipt> verified(CertifiedReceipt claim) {
    return Optional.of(claim)
        .filter(included -> included.isValid(_ -> true))
        .map(included -> trusted(included.certified().votes()))
        .map(votes -> new CertifiedCheckpoint(claim.certified().chain(), votes))
        .map(certified -> new CertifiedReceipt(claim.receipt(), claim.path(), certified));
  }

  synchronized Committee committee() {
    if (committee == null) {
      committee = newCommittee.get();
    }
    return committee;
  }

  private synchronized @Nullable Votes trusted(Votes claim) {
    Votes known = verified.get(claim.ballot().digest());
    if (known != null && known.ballot().equals(claim.ballot())) {
      return known;
    }
    if (committee().certify(claim).isEmpty()) {
      return null;
    }
    verified.put(claim.ballot().digest(), claim);
    return claim;
  }
}

package tollgate.client;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.crypto.Ballot;
import tollgate.crypto.Committee;
import tollgate.crypto.Votes;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.CertifiedReceipt;

/** Checks certificates against a committee, once for each checkpoint. Any thread may use it. */
public final class Verifier {
  private static final int REMEMBERED_MAX = 4096;

  private final Supplier<Committee> newCommittee;
  private final SequencedMap<Ballot, Votes> verified = new LinkedHashMap<>();
  private @Nullable Committee committee;

  /** The committee is made on first use, since that loads native code and decompresses keys. */
  public Verifier(Supplier<Committee> newCommittee) {
    this.newCommittee = newCommittee;
  }

  /** Whether a quorum is known to have cast this ballot, by these votes or by earlier ones. */
  public boolean isCertified(Votes votes) {
    return trusted(votes) != null;
  }

  /**
   * The receipt, if it is true. It then carries the votes that were verified, so that it also holds
   * for someone who has seen no others.
   */
  public @Nullable CertifiedReceipt verified(CertifiedReceipt claim) {
    Votes votes = trusted(claim.certified().votes());
    if (votes == null || !claim.isValid(_ -> true)) {
      return null;
    }
    CertifiedCheckpoint certified = new CertifiedCheckpoint(claim.certified().chain(), votes);
    return new CertifiedReceipt(claim.receipt(), claim.path(), certified);
  }

  synchronized Committee committee() {
    if (committee == null) {
      committee = newCommittee.get();
    }
    return committee;
  }

  private synchronized @Nullable Votes trusted(Votes claim) {
    if (!verified.containsKey(claim.ballot()) && committee().certify(claim).isPresent()) {
      verified.put(claim.ballot(), claim);
      if (verified.size() > REMEMBERED_MAX) {
        verified.pollFirstEntry();
      }
    }
    return verified.get(claim.ballot());
  }
}

package tollgate.validator;

import java.util.List;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Receipt;

/**
 * What one validator knows of an id. Having no receipt for it proves nothing.
 *
 * @param receipts the final one and then the newest follow-ups, or else the latest
 * @param isPending whether it is on its way here, and awaits a cut or a certificate
 * @param retainedFromMs the cut time from which this validator has every receipt
 */
public record Trail(
    List<CertifiedReceipt> receipts, boolean isPending, long retainedFromMs, FollowUps followUps) {
  /** Which of the id's follow-ups are among the receipts. */
  public enum FollowUps {
    ALL,
    /**
     * There are too many, or some may be pruned, in a gap, or above what this validator has seen.
     */
    SOME,
    /** Some may lie in a gap that this validator is filling. */
    AWAITED
  }

  /** Only the receipt that they follow shows that no earlier follow-up is pruned. */
  public Trail {
    boolean isHeadless =
        !receipts.isEmpty() && receipts.getFirst().receipt().status() == Receipt.Status.FOLLOW_UP;
    followUps = isHeadless && followUps == FollowUps.ALL ? FollowUps.SOME : followUps;
  }

  public boolean hasFinal() {
    return receipts.stream().anyMatch(each -> each.receipt().status().isFinal());
  }
}

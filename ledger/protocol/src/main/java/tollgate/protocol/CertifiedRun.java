package tollgate.protocol;

import java.util.List;
import java.util.Optional;

/** The receipts of a {@link WholeRun}, each with its proof. */
public record CertifiedRun(List<CertifiedReceipt> parts) {
  /**
   * Empty if a receipt of the run is missing. One that only says that it was queued is left out. No
   * proof is checked.
   */
  public static Optional<CertifiedRun> of(List<CertifiedReceipt> parts) {
    return Optional.of(
            new CertifiedRun(parts.stream().filter(it -> !it.receipt().isQueued()).toList()))
        .filter(run -> WholeRun.isWhole(run.receipts()));
  }

  public CertifiedReceipt last() {
    return parts.getLast();
  }

  public WholeRun whole() {
    return new WholeRun(receipts());
  }

  private List<Receipt> receipts() {
    return parts.stream().map(CertifiedReceipt::receipt).toList();
  }
}

package tollgate.validator.execution;

import java.util.List;
import tollgate.crypto.Votes;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.validator.history.CutRecord;

/** Consecutive cuts that one certificate, for the last of them, has just shown to be right. */
public record Certified(List<Executed> cuts, Votes votes) {
  /** Earlier cuts, after many hours without a certificate, are too far from it for one proof. */
  public int firstProvable() {
    return Math.max(0, cuts.size() - CertifiedCheckpoint.CHAIN_MAX);
  }

  public CertifiedCheckpoint proofOf(int cut) {
    return new CertifiedCheckpoint(
        cuts.subList(cut, cuts.size()).stream().map(Executed::checkpoint).toList(), votes);
  }

  public CutRecord recordOf(int cut) {
    Executed executed = cuts.get(cut);
    return new CutRecord(
        executed.checkpoint(),
        executed.previous(),
        executed.applied().receipts(),
        cut == cuts.size() - 1 ? votes : null);
  }
}

package tollgate.merge;

import java.util.List;
import tollgate.codec.Hash;
import tollgate.codec.Prefetch;
import tollgate.kernel.CutLimits;

/** The ledger just before a cut, as far as the merge may see it. */
public interface LedgerView<C extends Claim> {
  boolean isJudged(C claim);

  /** A hint that {@link #isJudged} will soon be asked. */
  default void prefetchJudged(C claim, Prefetch prefetch) {}

  /** Asked once for the whole cut, so that the reads can overlap. */
  long[] balances(List<Hash> purses);

  /** What deployments that are still running reserved from a purse, and may give back. */
  long reservedByRunning(Hash purse);

  /** What imports, types and the ledger's backlog say of a claim, whatever its funds. */
  Ruling examine(C claim);

  default CutLimits.Waiting limits() {
    return CutLimits.STANDARD.waiting();
  }

  /** Before rules 6 only each half of the queue had a limit, and the whole could outgrow both. */
  default boolean boundsWholeQueue() {
    return false;
  }

  /** Called in merge order, since a claim's declared types bind those after it. */
  void onAccepted(C claim);
}

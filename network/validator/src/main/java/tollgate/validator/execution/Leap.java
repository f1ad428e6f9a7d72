package tollgate.validator.execution;

import java.util.List;
import java.util.Map;
import tollgate.codec.Workers;
import tollgate.consensus.Anchor;
import tollgate.protocol.Checkpoint;
import tollgate.state.Ledger;
import tollgate.state.store.ClaimedChanges;
import tollgate.validator.snapshot.Pin;

/**
 * A way to a later height that runs no cut. See {@link tollgate.validator.leap}.
 *
 * @param way the checkpoints from a height that the ledger has reached up to the anchor's, which
 *     have been verified
 * @param changes what those heights changed, by a peer's word
 */
public record Leap(Anchor anchor, List<Checkpoint> way, ClaimedChanges changes) {
  public enum Result {
    LANDED,

    /** The ledger got there by running cuts, or has been dropped. */
    NEEDLESS,

    /** The changes do not lead to the certified state. */
    FALSE,

    /** Our own state is not on the way. */
    ASTRAY
  }

  /**
   * What came of it.
   *
   * @param pins the ledger as it has landed: for any snapshot that is due, and then for the landing
   * @param queuedBytes as {@link Ledger#queuedBytes}, if it has landed
   */
  public record Outcome(Result result, List<Pin> pins, Map<Integer, Long> queuedBytes) {
    static Outcome failed(Result result) {
      return new Outcome(result, List.of(), Map.of());
    }
  }

  Result makeIn(Ledger ledger, Workers workers) {
    Checkpoint own = ledger.checkpoint();
    if (own.height() >= anchor.height()) {
      return Result.NEEDLESS;
    }
    if (!way.contains(own) || !ledger.isAtItsCheckpoint()) {
      return Result.ASTRAY;
    }
    return ledger.leap(way.getLast(), changes, workers) ? Result.LANDED : Result.FALSE;
  }
}

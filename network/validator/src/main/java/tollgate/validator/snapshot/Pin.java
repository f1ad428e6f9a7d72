package tollgate.validator.snapshot;

import org.jspecify.annotations.Nullable;
import tollgate.state.Ledger;
import tollgate.state.LedgerView;
import tollgate.state.store.SavedRoot;

/**
 * The ledger just after a cut, in the log but not yet synced or named.
 *
 * @param view the same in memory, if it is {@link Purpose#LIVE}. Someone must close it
 */
public record Pin(SavedRoot root, @Nullable LedgerView view, Purpose purpose) {
  public enum Purpose {
    /** To be saved, at a height that all validators pick, and offered to peers. */
    OFFER,
    /** The same at an epoch's end. It is saved at once, and no later one takes its place. */
    HANDOVER,
    /** To be saved, so that a restart replays little. */
    RESTART,
    /** The same where a leap has landed. It is saved at once, unless that height already is. */
    LANDING,
    /** To be served from memory, to a peer who has asked. */
    LIVE
  }

  public static Pin of(Ledger ledger, Purpose purpose) {
    return new Pin(ledger.save(), purpose == Purpose.LIVE ? ledger.view() : null, purpose);
  }

  public void release() {
    if (view != null) {
      view.close();
    }
  }
}

package tollgate.validator.snapshot;

import tollgate.state.LedgerView;

/** The ledger just after a cut. Someone must close it. */
public record Pin(LedgerView view, Purpose purpose) {
  public enum Purpose {
    /** To be saved, at a height that all validators pick, and offered to peers. */
    OFFER,
    /** To be saved, so that a restart replays little. */
    RESTART,
    /** To be served from memory, to a peer who has asked. */
    LIVE
  }
}

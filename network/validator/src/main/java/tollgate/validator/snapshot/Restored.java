package tollgate.validator.snapshot;

import tollgate.consensus.Anchor;
import tollgate.state.Ledger;

/** A ledger at a certified height, and the cut from which consensus goes on. */
public record Restored(Ledger ledger, Anchor anchor) {}

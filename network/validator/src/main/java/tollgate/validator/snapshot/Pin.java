package tollgate.validator.snapshot;

import tollgate.state.LedgerView;

/** The ledger just after a cut, held for the disk or else for a peer. Someone must close it. */
public record Pin(LedgerView view, boolean isForDisk) {}

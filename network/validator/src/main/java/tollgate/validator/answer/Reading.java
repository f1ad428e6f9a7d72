package tollgate.validator.answer;

import tollgate.protocol.CertifiedCheckpoint;

/** What the ledger held at exactly the height of a certified checkpoint. */
public record Reading<T>(T value, CertifiedCheckpoint certified) {}

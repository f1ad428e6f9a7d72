package tollgate.state;

import tollgate.kernel.Tariff;

/**
 * How full a ledger is, and what it asks for room.
 *
 * @param unpaidBytes the part of the terms' bytes that has no deposit behind it
 */
public record StorageUse(long usedBytes, long unpaidBytes, Tariff tariff) {}

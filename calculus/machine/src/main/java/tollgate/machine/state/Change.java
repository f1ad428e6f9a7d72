package tollgate.machine.state;

import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/**
 * A record with its new bytes, or with none if it was removed.
 *
 * @param isNew whether there was no such record before
 */
@SuppressWarnings("ArrayRecordComponent") // Handed over once, and never compared.
public record Change(Hash key, byte @Nullable [] value, boolean isNew) {}

package tollgate.machine.state;

import java.util.function.Supplier;

/** Bytes that a cut has made, which may have been {@linkplain RecordSource#setAside set aside}. */
public record Written(int length, Supplier<byte[]> bytes) {}

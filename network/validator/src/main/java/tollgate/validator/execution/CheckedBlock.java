package tollgate.validator.execution;

import java.util.List;

/** A block's valid entries. An honest lane never has any others. */
public record CheckedBlock(int lane, List<Entry> entries, int invalidEntries) {}

package tollgate.crypto;

import static tollgate.crypto.FieldVector.LANES;

/**
 * What each way of verifying takes on this processor. Vectors take as long when part empty.
 *
 * @param tablesNanos to make a table in each lane
 * @param groupNanos to verify a signature in each lane, given the tables
 * @param libraryNanos to verify one signature with AWS-LC
 */
record Timings(long tablesNanos, long groupNanos, long libraryNanos) {
  /** Longer than any that is measured. */
  static final Timings UNKNOWN = new Timings(1L << 50, 1L << 50, 1L << 50);

  boolean isGroupWorthRunning(int signatures) {
    return groupNanos < signatures * libraryNanos;
  }

  /** For up to a group of signatures that lack tables, and could share lanes with some others. */
  boolean areTablesWorthMaking(int lacking, int others) {
    return tablesNanos + nanosWithTables(lacking + others)
        < lacking * libraryNanos + nanosWithTables(others);
  }

  private long nanosWithTables(int signatures) {
    return signatures / LANES * groupNanos
        + Math.min(groupNanos, signatures % LANES * libraryNanos);
  }
}

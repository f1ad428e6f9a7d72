package tollgate.machine.state;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;

/** The running totals that spare the state a scan, and the work done on it in this cut. */
final class Tally {
  long heldTokens;
  long tasks;

  /** Numbers the pages that are not roots, and the nodes of long stacks. */
  long nextRecord;

  /** How many tables have work that is stored. While none has, no cut looks for any. */
  long tablesWithWork;

  /** The number of the next record of {@link HeldJournal}, and how many before it are kept. */
  long nextJournal;

  long journalsKept;

  /** The {@link ShelvedRuns} and their tasks. They are stored only if there are any. */
  long shelvedRuns;

  long shelvedTasks;

  /** The first serial that {@link Reserves} count. They are stored only once there is one. */
  long firstReserving;

  long reservedUnits;
  long coveredPurses;

  /** Where the plain contracts' clock has come to. It is stored only if it is not 0. */
  long clockMs;

  long clockSerial;

  // Not stored.
  long ticks;
  long pagesUsed;

  /** During a cut, nothing of a serial from this one on was stored before it. */
  long firstSerial = Long.MAX_VALUE;

  long bulkBytes;

  void read(Decoder in) {
    heldTokens = in.nat();
    tasks = in.nat();
    nextRecord = in.nat();
    tablesWithWork = in.nat();
    nextJournal = in.nat();
    journalsKept = in.nat();
    shelvedRuns = in.remaining() > 0 ? in.nat() : 0;
    shelvedTasks = shelvedRuns > 0 ? in.nat() : 0;
    firstReserving = in.remaining() > 0 ? in.nat() : 0;
    reservedUnits = firstReserving > 0 ? in.nat() : 0;
    coveredPurses = firstReserving > 0 ? in.nat() : 0;
    clockMs = in.remaining() > 0 ? in.nat() : 0;
    clockSerial = clockMs > 0 ? in.nat() : 0;
  }

  Encoder write(Encoder out) {
    out.nat(heldTokens)
        .nat(tasks)
        .nat(nextRecord)
        .nat(tablesWithWork)
        .nat(nextJournal)
        .nat(journalsKept);
    if (shelvedRuns > 0) {
      out.nat(shelvedRuns).nat(shelvedTasks);
    } else if (firstReserving > 0) {
      out.nat(0);
    }
    if (firstReserving > 0) {
      out.nat(firstReserving).nat(reservedUnits).nat(coveredPurses);
    }
    return clockMs > 0 ? out.nat(clockMs).nat(clockSerial) : out;
  }
}

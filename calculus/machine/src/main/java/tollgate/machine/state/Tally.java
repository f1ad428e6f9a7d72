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

  /** The first entry of {@link Held}'s journal, and how many it has. */
  long firstHeldEntry;

  long heldEntries;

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
    firstHeldEntry = in.nat();
    heldEntries = in.nat();
  }

  Encoder write(Encoder out) {
    return out.nat(heldTokens)
        .nat(tasks)
        .nat(nextRecord)
        .nat(tablesWithWork)
        .nat(firstHeldEntry)
        .nat(heldEntries);
  }
}

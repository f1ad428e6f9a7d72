package tollgate.machine.state;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;

/** The running totals that spare the state a scan, and the work done on it in this cut. */
final class Tally {
  long heldTokens;
  long tasks;

  /** Numbers the pages that are not roots, and the nodes of long stacks. */
  long nextRecord;

  // Not stored.
  long ticks;
  long pagesUsed;
  long bulkBytes;

  void read(Decoder in) {
    heldTokens = in.nat();
    tasks = in.nat();
    nextRecord = in.nat();
  }

  Encoder write(Encoder out) {
    return out.nat(heldTokens).nat(tasks).nat(nextRecord);
  }
}

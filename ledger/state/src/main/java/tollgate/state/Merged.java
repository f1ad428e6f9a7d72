package tollgate.state;

import java.util.List;
import tollgate.codec.Workers;
import tollgate.machine.Accepted;
import tollgate.machine.Machine;
import tollgate.machine.WayOut;
import tollgate.merge.Ruling;

/**
 * A cut that the merge has ruled on, and that has yet to run.
 *
 * @param elapsedMs since the cut before
 */
record Merged(
    Books books,
    CheckedCut cut,
    long elapsedMs,
    Pricing pricing,
    DirectCalls direct,
    Reservations room,
    CutStanding standing,
    List<Candidate> order,
    List<Ruling> rulings,
    List<Entries.Surplus> surplus) {

  /** A cut has time for only so many refusals. This is the position after the last of them. */
  int end() {
    int end = 0;
    int refusedMax = books.rules().cutSize().deploymentsMax();
    for (int refused = 0; end < order.size() && refused < refusedMax; end++) {
      refused += rulings.get(end) instanceof Ruling.Refuse ? 1 : 0;
    }
    return end;
  }

  /** The work that went into the merge. */
  long priorTicks(int end) {
    int accepted = 0;
    for (int position = 0; position < end; position++) {
      accepted += rulings.get(position) == Ruling.Plain.ACCEPT ? 1 : 0;
    }
    return Intake.ticksOf(order, accepted);
  }

  /** Whether an accepted one runs before the machine starts the others. */
  boolean runsEarly(Candidate candidate) {
    return candidate.call().isDirect() || room.isWayOut(candidate);
  }

  /** After the direct calls. */
  Machine.OpenCut open(
      List<WayOut> waysOut, List<Accepted> plain, long priorTicks, Workers workers) {
    long ticks = priorTicks + direct.ticks() + room.ticks();
    return books
        .machine()
        .open(cut.height(), cut.timeMs(), waysOut, plain, ticks, direct.purses(), workers);
  }
}

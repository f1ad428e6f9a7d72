package tollgate.machine;

import tollgate.machine.state.Agenda;
import tollgate.machine.state.Run;
import tollgate.machine.state.State;

/**
 * Gives out the turns of slow runs so that every payer gets the same work, however many runs it has
 * and however dear their tasks are. It is start-time fair queueing, with a head start for
 * newcomers.
 */
final class FairQueue {
  /** So a payout that needs a few slices more does not wait behind programs that never end. */
  private static final int HEAD_START_SLICES = 16;

  private final State state;
  private final Agenda agenda;
  private final long headStartTicks;
  private long virtualTicks;

  FairQueue(State state, Budget budget, long virtualTicks) {
    this.state = state;
    this.agenda = state.agenda();
    this.headStartTicks = HEAD_START_SLICES * budget.sliceTicks();
    this.virtualTicks = virtualTicks;
  }

  long virtualTicks() {
    return virtualTicks;
  }

  /** Changes a run's standing. If it was prompt, it joins the queue. */
  void move(Run run, Run.Standing standing) {
    long turn = run.turn();
    if (run.standing().isPrompt()) {
      long runs = agenda.backlog(run.payer()).slowRuns() + 1L;
      turn = virtualTicks + headStartTicks - headStartTicks / runs;
    }
    state.touch(run);
    agenda.move(run, standing, turn);
  }

  /** Ends a turn in which a run took so much work. */
  void charge(Run run, long ticks) {
    long used = Math.max(1, ticks);
    long shared = virtualTicks + used / Math.max(1, agenda.slowRuns());
    virtualTicks = Math.max(shared, run.turn() - headStartTicks);
    if (run.hasTasks() && !run.isShortOfRoom()) {
      state.touch(run);
      agenda.move(run, run.standing(), run.turn() + used * agenda.backlog(run.payer()).slowRuns());
    }
  }
}

package tollgate.machine;

import org.jspecify.annotations.Nullable;
import tollgate.kernel.Tariff;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.Agenda;
import tollgate.machine.state.Run;
import tollgate.machine.state.State;
import tollgate.machine.value.Fault;

/**
 * Lends room to the runs that have outgrown their deposits, once the ledger keeps all the unpaid
 * state that it takes at once. They wait, and get a little each in turn, so that all of them finish
 * and the disk fills ever more slowly. Payers take equal turns.
 */
final class Credit {
  /** Any number of runs may wait, since those past a limit do so on disk. Before, they faulted. */
  static final Gate SHELVES_RUNS = Gate.since(5);

  /** What is lent in a second, while the unpaid state is just past its limit. */
  static final int UNITS_PER_SECOND = 64;

  private static final int TURN_UNITS = 16;
  private static final int TURNS_IN_A_CUT = 256;

  private final State state;
  private final Agenda agenda;
  private final Deposits deposits;
  private final int slowRunsMax;
  private final FairQueue slowRuns;
  private final Bucket units;
  private final int waitingMax;

  Credit(CutContext cut, Budget budget, FairQueue slowRuns, long fullAt) {
    this.slowRunsMax = budget.limits().runs().slow();
    this.state = cut.state();
    this.agenda = state.agenda();
    this.deposits = cut.deposits();
    this.slowRuns = slowRuns;
    this.units = new Bucket(UNITS_PER_SECOND, 1000, fullAt, cut);
    this.waitingMax = cut.has(SHELVES_RUNS) ? Integer.MAX_VALUE : budget.shortOfRoomMax();
  }

  long fullAt() {
    return units.fullAt();
  }

  /** Why a run may not wait, if too many do. They would leave no place for any deployment. */
  @Nullable Fault refusalOf(Run run) {
    if (run.isShortOfRoom() || agenda.runsShortOfRoom() < waitingMax) {
      return null;
    }
    return new Fault(
        Fault.Reason.NO_ROOM,
        "this run has outgrown its deposit, and " + waitingMax + " others wait for room already");
  }

  /** Stops a run until it has been lent so many more {@linkplain Tariff#UNIT_BYTES units}. */
  void await(Run run, long lackingUnits) {
    slowRuns.move(run, Run.Standing.LONG);
    Run first = agenda.firstShortOfRoom();
    long turn = run.isShortOfRoom() ? run.turn() : nextTurn(run, first == null ? 0 : first.turn());
    agenda.setLacking(run, Math.max(lackingUnits, run.lackingUnits()), turn);
  }

  /** Lends what time has made free. Runs that lack nothing more go back among the long ones. */
  void lend() {
    for (int turns = 0; turns < TURNS_IN_A_CUT; turns++) {
      // Shelved runs must not come back faster than they end, or they would take every place.
      boolean isCrowded = agenda.shelvedRuns() > 0 && agenda.slowRuns() >= slowRunsMax / 2;
      Run run = isCrowded ? null : agenda.firstShortOfRoom();
      if (run == null || (deposits.isRationed() && units.ticks() <= 0)) {
        return;
      }
      state.touch(run);
      // Noted only now, since it may have begun to wait under rules 4.
      if (state.edition().has(WholeCalls.DESPITE_WAITS)) {
        run.noteWaitedForRoom();
      }
      long lacking = 0;
      if (deposits.isRationed()) {
        units.spend(deposits.scarcityOf(TURN_UNITS));
        run.addCredit(deposits.mayLend() ? TURN_UNITS : 0);
        lacking = Math.max(0, run.lackingUnits() - TURN_UNITS);
      }
      long turn = lacking > 0 ? nextTurn(run, run.turn()) : slowRuns.virtualTicks();
      agenda.setLacking(run, lacking, turn);
    }
  }

  private long nextTurn(Run run, long now) {
    return now + agenda.backlog(run.payer()).slowRuns() + agenda.shelvedRunsOf(run.payer());
  }
}

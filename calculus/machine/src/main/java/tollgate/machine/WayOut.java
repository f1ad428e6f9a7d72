package tollgate.machine;

import java.util.Map;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.Intents;
import tollgate.machine.state.Reserves;
import tollgate.machine.state.Run;
import tollgate.machine.state.State;
import tollgate.machine.state.Task;
import tollgate.machine.value.Weight;

/**
 * A call whose estimate does not fit a full ledger, but which may be the one that closes a contract
 * or claims from it. It is {@linkplain Machine#tryOut tried}, and judged by what it really keeps.
 * Such calls then run before all else in their cut, so that they do just the same.
 *
 * @param freeUnits what it may keep besides the {@linkplain Reserves#WAY_OUT_UNITS reserve} of a
 *     contract that it imports
 * @param owedSteps if not 0, it has failed its trial, and runs only to pay so many
 */
public record WayOut(Accepted call, long freeUnits, long owedSteps) {
  /** Before, a trial was free however long it took. */
  private static final Gate PAYS_FOR_A_LONG_TRIAL = Gate.since(9);

  /** One that takes longer is judged by what it keeps then, and has no room of its own after it. */
  private static final int SLICES = 4;

  /** How a trial went. */
  public enum Verdict {
    FITS,
    KEEPS_TOO_MUCH,
    /** An earlier run has to go first. */
    HELD_UP
  }

  /**
   * What a trial found.
   *
   * @param units how much of the free room it takes
   * @param owedSteps what it is to pay if it fails: nothing within its first slice
   */
  public record Trial(Verdict verdict, long units, long ticks, boolean goesOn, long owedSteps) {}

  public WayOut(Accepted call, long freeUnits) {
    this(call, freeUnits, 0);
  }

  Trial run(CutContext cut, Scheduler scheduler, Budget budget) {
    State state = cut.state();
    Deposits deposits = cut.deposits();
    long startTicks = cut.slice().ticks();
    cut.clock().advanceTo(Launcher.timeOf(call, cut));
    Run run =
        owedSteps > 0 ? Launcher.launchToPay(call, owedSteps, cut) : Launcher.launch(call, cut);
    Report report = cut.books().report();
    long before = deposits.usage().keptUnits();
    long firstEndTicks = cut.slice().ticks() + budget.sliceTicks();
    boolean pays = cut.has(PAYS_FOR_A_LONG_TRIAL);
    long fuel = call.instance().fuel();
    long endTicks = cut.slice().ticks() + SLICES * budget.sliceTicks();
    Map<Long, Long> byAuthor =
        deposits.growthByAuthor(
            () -> cut.ceiling().liftFor(() -> scheduler.runAlone(run, endTicks)));
    long ticks = cut.slice().ticks() - startTicks;
    long owed =
        pays && cut.slice().ticks() > firstEndTicks ? Math.min(report.reductions(), fuel) : 0;
    long kept = deposits.usage().keptUnits() - before;
    kept += state.newTasks().stream().mapToLong(Task::units).sum();
    if (run.hasTasks()) {
      if (cut.slice().ticks() < endTicks && !cut.slice().isCutShort()) {
        return new Trial(Verdict.HELD_UP, 0, ticks, true, owed);
      }
      deposits.giveUpOwn(run);
      cut.expectedCalls().note(run, call.imports());
    }
    if (cut.placeholders().wouldLastStay()) {
      kept += Weight.unitsOf(call.instance().program());
      kept += Intents.unitsOf(call.intent().get().length());
    }
    giveBackToContracts(-kept, byAuthor, state);
    boolean fits = kept <= freeUnits || takeFromAContract(kept - freeUnits, byAuthor, state);
    return new Trial(
        fits ? Verdict.FITS : Verdict.KEEPS_TOO_MUCH,
        Math.clamp(kept, 0, freeUnits),
        ticks,
        run.hasTasks(),
        owed);
  }

  /** What a contract's own code frees goes to its way out, before a stranger can take it. */
  private void giveBackToContracts(long freedUnits, Map<Long, Long> byAuthor, State state) {
    long left = freedUnits;
    for (Publication imported : call.imports()) {
      long author = imported.author().serial();
      left -= state.reserves().refill(author, Math.min(left, -byAuthor.getOrDefault(author, 0L)));
    }
  }

  /** Only what a contract's own code adds counts, or any importer could use its way out up. */
  private boolean takeFromAContract(long units, Map<Long, Long> byAuthor, State state) {
    for (Publication imported : call.imports()) {
      long author = imported.author().serial();
      long left = state.reserves().wayOutOf(author);
      if (units <= Math.min(left, byAuthor.getOrDefault(author, 0L))) {
        state.reserves().useWayOut(author, units);
        return true;
      }
    }
    return false;
  }
}

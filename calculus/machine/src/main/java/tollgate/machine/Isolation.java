package tollgate.machine;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Workers;
import tollgate.kernel.Data;
import tollgate.machine.state.Cost;
import tollgate.machine.state.RecordSource;
import tollgate.machine.state.Run;
import tollgate.machine.state.State;
import tollgate.machine.value.Code;
import tollgate.machine.value.Profile;

/**
 * Runs the deployments that {@linkplain Profile#isIsolated meet no other}, such as payments, on any
 * threads. A group of them gets an empty state of its own, and each leaves only a report. What they
 * pay adds up in any order, so a busy purse holds no one up.
 *
 * <p>Who is chosen, the groups and the slices all follow from the cut alone. So one thread gives
 * the same results as many.
 */
final class Isolation {
  private static final int GROUP_SIZE = 16;

  // What a deployment is taken to need, which covers steps that each pay a new purse.
  private static final int START_TICKS = 2048;
  private static final int STEP_TICKS = 128;

  /** Paying a purse costs at least this. */
  private static final int PAYEE_TICKS = 2 * Cost.RECORD_TICKS;

  /** One deployment's run in isolation. */
  static final class Trial {
    private final int position;
    private final Accepted deployment;
    private final Code code;
    private final long sliceTicks;
    private final List<Hash> addresses = new ArrayList<>(2);

    private long launchTicks;
    private long servedTicks;

    /** Absent unless the run ended within its slice, and kept nothing. */
    private @Nullable Report report;

    private Trial(int position, Accepted deployment, Code code, long sliceTicks) {
      this.position = position;
      this.deployment = deployment;
      this.code = code;
      this.sliceTicks = sliceTicks;
    }

    long servedTicks() {
      return servedTicks;
    }
  }

  private final CutContext cut;
  private final Budget budget;

  Isolation(CutContext cut, Budget budget) {
    this.cut = cut;
    this.budget = budget;
  }

  /**
   * Runs those that it can, and returns their trials by position.
   *
   * @param spareTicks what they may be given together beyond their first slices
   */
  @Nullable Trial[] run(List<Accepted> accepted, long[] slices, long spareTicks, Workers workers) {
    List<Trial> chosen = withKnownPayees(choose(accepted, slices, spareTicks));
    byte[][] pairings = new byte[Math.ceilDiv(chosen.size(), GROUP_SIZE)][];
    workers.forEach(
        pairings.length,
        group -> {
          int from = group * GROUP_SIZE;
          pairings[group] =
              runGroup(chosen.subList(from, Math.min(chosen.size(), from + GROUP_SIZE)));
        });
    for (byte[] ofGroup : pairings) {
      cut.books().addPairings(ofGroup);
    }
    @Nullable Trial[] byPosition = new Trial[accepted.size()];
    chosen.forEach(trial -> byPosition[trial.position] = trial);
    return byPosition;
  }

  /**
   * Enters a trial in the cut's books, unless its run must be carried or would open a purse after
   * all. Either needs the real state. Its work counts in any case.
   */
  boolean adopt(Trial trial) {
    cut.meter().count(trial.launchTicks + trial.servedTicks);
    Report report = trial.report;
    if (report == null) {
      return false;
    }
    for (Progress.Credit credit : report.end().credits()) {
      if (cut.purses().balance(credit.purse()) == 0) {
        return false;
      }
    }
    cut.books().adopt(report, trial.deployment.demand());
    return true;
  }

  private List<Trial> choose(List<Accepted> accepted, long[] slices, long spareTicks) {
    List<Trial> chosen = new ArrayList<>();
    long spare = Math.max(0, spareTicks);
    for (int i = 0; i < slices.length; i++) {
      Accepted next = accepted.get(i);
      Code code = cut.state().codeOf(next.instance().program());
      long steps = Math.min(next.instance().bound(), budget.sliceTicks());
      long ticks = Math.max(slices[i], START_TICKS + STEP_TICKS * steps);
      if (code.profile().isIsolated()
          && next.deposit().keptId() == null
          && ticks <= budget.sliceTicks()
          && ticks - slices[i] <= spare) {
        spare -= ticks - slices[i];
        code.flow();
        chosen.add(new Trial(i, next, code, ticks));
      }
    }
    return chosen;
  }

  /** Reads the balances of all the addresses among their arguments at once. */
  private List<Trial> withKnownPayees(List<Trial> trials) {
    List<Hash> all = new ArrayList<>(2 * trials.size());
    for (Trial trial : trials) {
      findAddresses(trial.deployment.instance().arguments(), trial);
      trial.addresses.forEach(all::add);
    }
    cut.purses().prefetch(all);
    trials.removeIf(this::mayOpenAPurse);
    return trials;
  }

  private boolean mayOpenAPurse(Trial trial) {
    for (Hash address : trial.addresses) {
      if (cut.purses().balance(address) == 0) {
        return true;
      }
    }
    return false;
  }

  private static void findAddresses(List<Data> values, Trial trial) {
    for (int i = 0;
        i < values.size() && trial.addresses.size() < trial.sliceTicks / PAYEE_TICKS;
        i++) {
      if (values.get(i) instanceof Data.Blob blob && blob.size() == Hash.BYTES) {
        trial.addresses.add(Hash.read(blob.value().array(), 0));
      } else {
        findAddresses(values.get(i).children(), trial);
      }
    }
  }

  /** It changes nothing of the cut's, and returns the group's pairings. */
  private byte[] runGroup(List<Trial> group) {
    State state = new State(cut.state().edition(), RecordSource.of(Map.of()), 0);
    state.begin();
    CutContext own =
        new CutContext(state, cut.height(), cut.timeMs(), group.size(), cut.tariff(), _ -> 1);
    FairQueue slowRuns = new FairQueue(state, budget, 0);
    Worker worker = new Worker(own, budget, slowRuns, new Credit(own, budget, slowRuns, 0));
    for (Trial trial : group) {
      long start = own.slice().ticks();
      Run run =
          Launcher.launch(
              trial.deployment, trial.code, Launcher.timeOf(trial.deployment, cut), own);
      Report report = own.books().report();
      trial.launchTicks = own.slice().ticks() - start;
      worker.serve(run, trial.sliceTicks, false);
      trial.servedTicks = own.slice().ticks() - start - trial.launchTicks;
      trial.report = state.agenda().run(run.serial()) == null ? report : null;
    }
    own.placeholders().refundProgramsUnless(_ -> false);
    for (Trial trial : group) {
      if (trial.report != null && trial.report.end().charge().held() != 0) {
        trial.report = null;
      }
    }
    return own.books().pairings();
  }
}

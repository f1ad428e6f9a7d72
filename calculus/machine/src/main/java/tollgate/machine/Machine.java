package tollgate.machine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.Limits;
import tollgate.kernel.Shape;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.Instance;
import tollgate.machine.state.Account;
import tollgate.machine.state.Agenda;
import tollgate.machine.state.Channel;
import tollgate.machine.state.Counters;
import tollgate.machine.state.Pacing;
import tollgate.machine.state.Port;
import tollgate.machine.state.Run;
import tollgate.machine.state.State;
import tollgate.machine.state.Term;
import tollgate.machine.state.Usage;
import tollgate.machine.value.Bundle;
import tollgate.machine.value.Name;
import tollgate.machine.value.Value;

/** Runs accepted deployments a cut at a time. One thread at a time may use it. */
public final class Machine {
  private final Budget budget;
  private final Tariff tariff;
  private final State state;
  private final Launcher launcher = new Launcher();
  private final Map<Hash, Long> heldByPurse;

  /** Worked out when first asked for after a cut. */
  private @Nullable Map<Hash, Long> heldByRunning;

  public Machine(Budget budget, Tariff tariff) {
    this(budget, tariff, new State());
  }

  private Machine(Budget budget, Tariff tariff, State state) {
    this.tariff = tariff;
    this.budget = budget;
    this.state = state;
    this.heldByPurse = new HashMap<>(Census.of(state).heldByPurse());
  }

  /**
   * Rebuilds a machine from the values of all its records, in any order.
   *
   * @throws tollgate.codec.MalformedException if they are not the records of one state
   */
  public static Machine restore(Budget budget, Tariff tariff, Iterable<byte[]> records) {
    return new Machine(budget, tariff, State.restore(records));
  }

  /** Runs a cut: the timers that are due, the deployments in order, and then carried work. */
  public Outcome run(long height, long timeMs, List<Accepted> accepted, Purses purses) {
    Cut cut = new Cut(state, height, timeMs, accepted.size(), tariff, purses);
    Scheduler scheduler = new Scheduler(cut, budget);
    return commit(cut, scheduler.run(accepted, launcher), scheduler.collector());
  }

  /**
   * Runs one deployment alone, and then undoes it. If that takes too long, or it would have to wait
   * for a carried run, it is reported as running. Its id must not be that of one which has run.
   */
  public Progress dryRun(long height, long timeMs, Accepted deployment, Purses purses) {
    try {
      Cut cut = new Cut(state, height, timeMs, 1, tariff, purses);
      new Scheduler(cut, budget).runAlone(launcher.launch(deployment, cut));
      if (state.hasNoNewTerms()) {
        cut.placeholders().refundPrograms();
      }
      return cut.books().progress().getFirst();
    } finally {
      state.undo();
    }
  }

  public Tariff tariff() {
    return tariff;
  }

  public Usage usage() {
    return state.counters().usage();
  }

  public Need needOf(Instance instance) {
    return Need.of(instance, launcher.codeOf(instance.program()).profile());
  }

  public Optional<Publication> published(Hash publisher, String label) {
    return Optional.ofNullable(state.directory().published(publisher, label))
        .map(found -> new Publication(found.name()));
  }

  /** Whether a deployment retired lately: see {@link Leftovers} for how long that is known. */
  public boolean hasRetired(Hash deployment) {
    return state.directory().retired(deployment) != null;
  }

  /** The shape of each arity of an open name that something waits on, in ascending order. */
  public List<Shape> openShapes(Data openName) {
    Hash name = Port.Id.of(Value.of(openName), 0).name();
    List<Shape> shapes = new ArrayList<>();
    for (int arity = 0; arity <= Limits.ARITY_MAX; arity++) {
      Channel channel = state.space().channel(new Port.Id(name, arity));
      if (channel != null) {
        shapes.add(channel.port().shape());
      }
    }
    return shapes;
  }

  /** Whether something waits on an open name under another shape than this declaration's. */
  public boolean conflicts(Header.Open declared) {
    return openShapes(declared.name()).stream()
        .anyMatch(shape -> !shape.equals(declared.type().shape(shape.arity())));
  }

  /** The type of the name in the registry under a Uri, bundled or not, if it is a name. */
  public Optional<ChannelType> registeredType(Data.Uri uri) {
    Term.Registered found = state.directory().registered(uri.value());
    return found != null && Bundle.open(found.value()) instanceof Name name
        ? Optional.of(name.type())
        : Optional.empty();
  }

  /** The tasks in the carry queue. Names that the collector has yet to look into count as one. */
  public int carried() {
    return state.agenda().tasks() + (state.references().oldestSuspect() == null ? 0 : 1);
  }

  /** How many deployments the next cut may accept. */
  public int vacancies() {
    return Math.max(0, Budget.DEPLOYMENTS_MAX - state.agenda().promptRuns());
  }

  /** Whether a payer has so much carried that its next deployment must wait. */
  public boolean isBehind(Hash payer) {
    Agenda.Backlog backlog = state.agenda().backlog(payer);
    return backlog.promptRuns() >= Budget.PAYER_PROMPT_RUNS_MAX
        || (backlog.slowRuns() > 0 && carried() > budget.carriedMax());
  }

  /** When the earliest timer or deadline is due. */
  public OptionalLong nextTimerMs() {
    return state.space().timetable().nextDueMs();
  }

  /** The tokens in terms whose home is a purse. */
  public long held(Hash purse) {
    return heldByPurse.getOrDefault(purse, 0L);
  }

  /** Those of them that deployments still running were debited, and so may soon give back. */
  public long heldByRunning(Hash purse) {
    if (heldByRunning == null) {
      Map<Hash, Long> totals = new HashMap<>();
      for (Run run : state.agenda().firstRuns()) {
        Account account = run.account();
        if (account != null) {
          account.forEachHeld((home, count) -> totals.merge(home, count, Long::sum));
        }
      }
      heldByRunning = totals;
    }
    return heldByRunning.getOrDefault(purse, 0L);
  }

  /**
   * Where a purse's held tokens are. The search is bounded, so the amounts may add up to less than
   * {@link #held}, and which are then listed may differ between validators.
   */
  public List<Holding> holdings(Hash purse, int countMax) {
    return Holding.find(purse, held(purse), countMax, state);
  }

  /** A page of the state of the deployment that publishes a name, if one does. */
  public Optional<Contents> contents(Hash publisher, String label, Contents.Query query) {
    return Optional.ofNullable(state.directory().published(publisher, label))
        .map(found -> new Inspection(state.space(), found.name(), query).read());
  }

  public Outcome.Totals totals() {
    Counters counters = state.counters();
    return new Outcome.Totals(state.heldTokens(), counters.spent(), counters.reductions());
  }

  /** Counts everything again, in time linear in the state. */
  public Census census() {
    return Census.of(state);
  }

  /** Commits again. A record that this cut wrote and then dropped was never stored. */
  private void commitInto(Map<Hash, byte @Nullable []> records, Counters counters) {
    for (var change : state.commit(counters).entrySet()) {
      if (change.getValue() == null && records.get(change.getKey()) != null) {
        records.remove(change.getKey());
      } else {
        records.put(change.getKey(), change.getValue());
      }
    }
  }

  private Outcome commit(Cut cut, Pacing pacing, Collector collector) {
    Books books = cut.books();
    cut.deposits().carry();
    long ticks = cut.slice().ticks();
    Map<Hash, byte @Nullable []> records = state.commit(state.counters());
    // The collector knows names from the records written, so the two take turns.
    while (collector.collect()) {
      cut.deposits().carry();
      commitInto(records, state.counters());
    }
    cut.placeholders().settle(this::held);
    List<Progress> progress = books.progress();
    Counters counters = books.close(heldByPurse, cut.deposits().usage(), pacing);
    Invariant.check(counters.spent() == counters.reductions(), "tokens spent equal reductions");
    heldByRunning = null;
    commitInto(records, counters);
    List<Outcome.Change> changes = new ArrayList<>(records.size());
    records.forEach((key, value) -> changes.add(new Outcome.Change(key, value)));
    return new Outcome(progress, changes, totals(), counters.pairings(), ticks);
  }
}

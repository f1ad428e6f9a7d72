package tollgate.machine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.codec.Workers;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Limits;
import tollgate.kernel.Shape;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.Instance;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.edition.Edition;
import tollgate.machine.state.Account;
import tollgate.machine.state.Agenda;
import tollgate.machine.state.Counters;
import tollgate.machine.state.Directory;
import tollgate.machine.state.Pacing;
import tollgate.machine.state.Port;
import tollgate.machine.state.RecordSource;
import tollgate.machine.state.Run;
import tollgate.machine.state.State;
import tollgate.machine.state.Term;
import tollgate.machine.state.Usage;
import tollgate.machine.value.Author;
import tollgate.machine.value.Bundle;
import tollgate.machine.value.Code;
import tollgate.machine.value.Name;
import tollgate.machine.value.Value;

/** Runs accepted deployments a cut at a time. One thread at a time may use it. */
public final class Machine {
  /** What checked programs may take of the heap between cuts. */
  public static final long CACHE_BYTES = 64 << 20;

  private final Budget budget;
  private final Tariff tariff;
  private final State state;
  private boolean isInCut;

  /** Worked out when first asked for after a cut. */
  private @Nullable Map<Hash, Long> heldByRunning;

  /**
   * Goes on from some records, or from none. It reads the others as it needs them, so any method
   * may throw {@link tollgate.codec.MalformedException} if they are not those of one state.
   */
  public Machine(Budget budget, Tariff tariff, RecordSource records, long cacheBytes) {
    this(Edition.NEWEST, budget, tariff, records, cacheBytes);
  }

  /** The same under any rules. */
  public Machine(
      Edition edition, Budget budget, Tariff tariff, RecordSource records, long cacheBytes) {
    this.tariff = tariff;
    this.budget = budget;
    this.state = new State(edition, records, cacheBytes);
  }

  /** Has what is read from now on count as the next cut's work. Closing it ends that. */
  public void beginCut() {
    if (!isInCut) {
      isInCut = true;
      state.begin();
    }
  }

  /** Runs a cut and all of its deployments, however long that takes. */
  public Outcome run(long height, long timeMs, List<Accepted> accepted, Purses purses) {
    beginCut();
    OpenCut cut =
        new OpenCut(new CutContext(state, height, timeMs, accepted.size(), tariff, purses));
    cut.start(accepted, false, Workers.NONE);
    return cut.close(List.of(), _ -> false);
  }

  /**
   * Fires the timers that are due, and starts deployments in order until the cut is full. The rest
   * leave no trace.
   *
   * @param waysOut calls that have just {@linkplain #tryOut passed their trials}, and start first
   * @param priorTicks the work that went into choosing them
   * @param workers who may share the deployments that {@linkplain Isolation meet no other}
   */
  public OpenCut open(
      long height,
      long timeMs,
      List<WayOut> waysOut,
      List<Accepted> accepted,
      long priorTicks,
      Purses purses,
      Workers workers) {
    beginCut();
    OpenCut open =
        new OpenCut(new CutContext(state, height, timeMs, accepted.size(), tariff, purses));
    open.cut.meter().count(priorTicks);
    open.cut.placeholders().adoptPurses();
    waysOut.forEach(it -> it.run(open.cut, open.scheduler, budget));
    open.start(accepted, true, workers);
    return open;
  }

  /** A cut whose deployments have had their first slices. */
  public final class OpenCut {
    private final CutContext cut;
    private final Scheduler scheduler;
    private List<Accepted> started = List.of();

    private OpenCut(CutContext cut) {
      this.cut = cut;
      this.scheduler = new Scheduler(cut, budget);
    }

    /** How many of the deployments it had time for. */
    public int started() {
      return started.size();
    }

    /** Whether one of those must wait all the same, since earlier calls have yet to get a slice. */
    public boolean hasPassedOver(Hash deployment) {
      return scheduler.hasPassedOver(deployment);
    }

    private void start(List<Accepted> accepted, boolean mayStop, Workers workers) {
      started = accepted.subList(0, scheduler.start(accepted, mayStop, workers));
    }

    /**
     * Does carried work, and stores the result.
     *
     * @param runless the ids to keep of refusals and direct calls. Each has an empty progress
     * @param isOpen whether a deployment had yet to get its final receipt when this cut began
     */
    public Outcome close(List<KeptId> runless, Predicate<Hash> isOpen) {
      for (KeptId kept : runless) {
        if (kept.tokens() > 0) {
          cut.books().turnTo(kept.id());
          cut.books().debit(List.of(new Instance.Claim(kept.payer(), kept.tokens())));
        }
        cut.placeholders().keep(kept);
      }
      scheduler.finish(started);
      scheduler.collectGarbage(started.size());
      cut.deposits().carry();
      state.commit();

      cut.placeholders().settlePrograms();
      scheduler.refund(started.size(), isOpen);
      cut.placeholders().closePurses(Machine.this::held);
      long takenUnits = cut.deposits().usage().keptUnits() + state.reserves().units();
      state.reserves().refillFrom(cut.ceiling().units() - takenUnits);
      state.commit();
      return outcomeOf(cut, scheduler.pacing());
    }
  }

  /**
   * Runs one deployment alone, and then undoes it. If that takes too long, or it would have to wait
   * for a carried run, it is reported as running. Its id must not be that of one which has run.
   */
  public Progress dryRun(long height, long timeMs, Accepted deployment, Purses purses) {
    return dryRun(height, timeMs, deployment, false, purses);
  }

  /** The same for one that may have {@linkplain #tryOut passed a trial}. */
  public Progress dryRun(
      long height, long timeMs, Accepted deployment, boolean isWayOut, Purses purses) {
    state.begin();
    try {
      CutContext cut = new CutContext(state, height, timeMs, 1, tariff, purses);
      Scheduler scheduler = new Scheduler(cut, budget);
      cut.clock().advanceTo(timeMs);
      Run run = Launcher.launch(deployment, cut);
      Runnable work = () -> scheduler.runAlone(run, cut.slice().ticks() + budget.dryRunTicks());
      if (isWayOut) {
        cut.ceiling().liftFor(work);
      } else {
        cut.ceiling().reserve(List.of(deployment));
        work.run();
      }
      scheduler.collectGarbage(1);
      cut.placeholders().refundProgramsUnless(state::wouldStore);
      cut.placeholders().closePurses(this::held);
      return cut.books().progress().getFirst();
    } finally {
      state.undo();
    }
  }

  /** The same for a cut that has only services' work: the refunds for purses left empty. */
  public List<Progress> dryRun(long height, long timeMs, Purses purses) {
    state.begin();
    try {
      CutContext cut = new CutContext(state, height, timeMs, 0, tariff, purses);
      cut.placeholders().adoptPurses();
      cut.placeholders().closePurses(this::held);
      return cut.books().progress();
    } finally {
      state.undo();
    }
  }

  /**
   * Finds out what calls would keep as a cut's first, one after the other. It stops after one that
   * fails or goes on, and once they have taken so many ticks. A cut may ask until it is opened.
   *
   * @param heedsTimers whether it also stops before one that a timer should precede, even the
   *     first. A trial fires none, so that one must wait until a cut has brought the clock to it
   */
  public List<WayOut.Trial> tryOut(
      long height,
      long timeMs,
      List<Accepted> calls,
      long freeUnits,
      long ticksMax,
      boolean heedsTimers,
      Purses purses) {
    long ticks = state.ticks();
    state.begin();
    try {
      CutContext cut = new CutContext(state, height, timeMs, 1, tariff, purses);
      cut.placeholders().adoptPurses();
      Scheduler scheduler = new Scheduler(cut, budget);
      List<WayOut.Trial> trials = new ArrayList<>();
      long unitsLeft = freeUnits;
      long ticksLeft = ticksMax;
      for (Accepted call : calls) {
        if (heedsTimers && cut.clock().hasTimerBefore(Launcher.timeOf(call, cut))) {
          break;
        }
        WayOut.Trial trial = new WayOut(call, unitsLeft).run(cut, scheduler, budget);
        trials.add(trial);
        unitsLeft -= trial.units();
        ticksLeft -= trial.ticks();
        if (trial.verdict() != WayOut.Verdict.FITS || trial.goesOn() || ticksLeft <= 0) {
          break;
        }
      }
      return trials;
    } finally {
      state.undo();
      if (isInCut) {
        state.resume(ticks);
      }
    }
  }

  /** The room that is spoken for, and not yet in {@link #usage}. */
  public long reservedUnits() {
    return state.reserves().units();
  }

  /** How many purses {@link #usage} counts in full. */
  public long coveredPurses() {
    return state.reserves().coveredPurses();
  }

  public Tariff tariff() {
    return tariff;
  }

  public Usage usage() {
    return state.counters().usage();
  }

  /** The room that running deployments have put up for and not used, counting so much of each. */
  public long unusedUnits(long unitsEachMax) {
    return state.agenda().firstRuns().stream()
        .mapToLong(
            run -> Math.min(unitsEachMax, tariff.unitsFor(state.storage().unusedTokensOf(run))))
        .sum();
  }

  /** Of one that has no {@linkplain Accepted#intent intent} to keep. */
  public Need needOf(Instance instance) {
    return needOf(instance, () -> Bytes.EMPTY);
  }

  public Need needOf(Instance instance, Supplier<Bytes> intent) {
    return Need.of(instance, state.codeOf(instance.program()).profile(), state.edition(), intent);
  }

  /** What the signers of a stored deployment signed, unless it began before rules 6. */
  public Optional<Bytes> intent(Hash id) {
    return state.intents().find(id);
  }

  /** The program of some stored deployment. */
  public Optional<VerifiedProgram> program(Hash hash) {
    return Optional.ofNullable(state.storedCode(hash)).map(Code::program);
  }

  /** The deployment whose code has replaced that of an upgradable contract, if any has. */
  public Optional<Hash> upgradeOf(Publication published) {
    return new Listeners(state).upgradeOf(published.name());
  }

  /** The other upgrades of its program that still run. */
  public List<Hash> otherUpgradesOf(Publication published) {
    return new Listeners(state).otherUpgradesOf(published.name());
  }

  public Optional<Publication> published(Hash publisher, String label) {
    return published(Directory.labelKey(publisher, label));
  }

  /** By its {@link Directory#labelKey}. */
  public Optional<Publication> published(Hash labelKey) {
    return Optional.ofNullable(state.directory().published(labelKey))
        .map(found -> new Publication(found.name()));
  }

  /**
   * Overlaps the reads that a cut's deployments will need. The labels count as read.
   *
   * @param labelKeys the {@link Directory#labelKey} of each import
   */
  public void prefetch(List<Hash> labelKeys) {
    state.directory().prefetch(labelKeys);
  }

  /** A hint that {@link #held} will be asked of these. It counts for nothing. */
  public void prefetchHeld(List<Hash> purses) {
    state.held().prefetch(purses);
  }

  /** A hint that {@link #hasLabel} will be asked of these labels' keys. It counts for nothing. */
  public void prefetchKept(List<Hash> labelKeys) {
    state.directory().prefetchKept(labelKeys);
  }

  /** The program that {@link #published} would have to load. */
  public Optional<Directory.ProgramSize> programBehind(Hash labelKey) {
    return Optional.ofNullable(state.directory().programBehind(labelKey));
  }

  /** Whether a program has this label, or had it until it retired. */
  public boolean hasLabel(Hash publisher, String label) {
    return programBehind(Directory.labelKey(publisher, label)).isPresent()
        || KeptLabels.has(publisher, label, state);
  }

  /** Whether a deployment retired lately: see {@link Leftovers} for how long that is known. */
  public boolean hasRetired(Hash deployment) {
    return state.directory().hasRetired(deployment);
  }

  /** Whether the merge is to take an address with no balance for a purse that is open. */
  public boolean hasEmptyPurse(Hash address) {
    return state.edition().has(Placeholders.KNOWS_EMPTY_PURSES)
        && Placeholders.isOpenWhileEmpty(address, state);
  }

  /** Whether it has this {@link KeptId}. */
  public boolean keepsId(Hash id, long untilMs) {
    return state.directory().placeholder(Term.Placeholder.Subject.id(id, untilMs)) != null;
  }

  /** The shape of each arity of an open name that something waits on, in ascending order. */
  public List<Shape> openShapes(Data openName) {
    Hash name = Port.Id.of(Value.of(openName), 0).name();
    return IntStream.rangeClosed(0, Limits.ARITY_MAX)
        .mapToObj(arity -> state.space().openShape(new Port.Id(name, arity)))
        .filter(Objects::nonNull)
        .toList();
  }

  /** For one merge. */
  public Declarations declarations() {
    return new Declarations(state);
  }

  /** A fresh ration of searches, given how to read the label keys of an intent's imports. */
  public Leads leads(Function<Bytes, List<Hash>> importsIn) {
    return new Leads(state, importsIn);
  }

  /** A count that grows by the work of each load. A cut starts it afresh. */
  public long loadTicks() {
    return state.ticks();
  }

  /** The type of the name in the registry under a Uri, bundled or not, if it is a name. */
  public Optional<ChannelType> registeredType(Data.Uri uri) {
    Term.Registered found = state.directory().registered(uri.value());
    return found != null && Bundle.open(found.value()) instanceof Name name
        ? Optional.of(name.type())
        : Optional.empty();
  }

  /** The tasks in the carry queue. Names to look into, and programs to refund, count as one. */
  public long carried() {
    boolean hasChores =
        state.references().oldestSuspect() != null || state.directory().hasReleased();
    return state.agenda().tasks() + (hasChores ? 1 : 0);
  }

  /** How many deployments the next cut may accept. */
  public int vacancies() {
    Agenda agenda = state.agenda();
    int free =
        CutSize.of(state.edition(), tariff, budget.limits()).deploymentsMax() - agenda.promptRuns();
    return Math.max(0, Math.min(free, places()));
  }

  /** Whether a payer has so much carried that its next deployment must wait. */
  public boolean isBehind(Hash payer) {
    return state.agenda().backlog(payer).promptRuns() >= budget.limits().runs().promptPerPayer()
        || isBehindItsLongRuns(payer);
  }

  /** The part of {@link #isBehind} that may last for as long as the payer's tokens do. */
  public boolean isBehindItsLongRuns(Hash payer) {
    return state.agenda().backlog(payer).slowRuns() > 0
        && state.agenda().unshelvedTasks() > budget.carriedMax();
  }

  /** The time of the oldest run that may meet others and has yet to get its slice, or never. */
  public long promptSinceMs() {
    Run first = state.agenda().firstInLine();
    return first == null ? Long.MAX_VALUE : Run.timeOf(first.rank());
  }

  /** How many more runs there is memory for, however little time there is. */
  public int places() {
    return budget.limits().runs().slow() - state.agenda().slowRuns();
  }

  /**
   * Whether a service's timers should wait before they send more. That soon passes, and deployments
   * alone cannot bring it about.
   */
  public boolean isSwamped(Hash service) {
    return state.agenda().backlog(service).promptRuns() >= budget.limits().runs().promptPerPayer()
        || state.agenda().promptRuns()
            >= 2 * CutSize.of(state.edition(), tariff, budget.limits()).deploymentsMax();
  }

  /** When the earliest timer or deadline is due. */
  public OptionalLong nextTimerMs() {
    return state.space().timetable().nextDueMs();
  }

  /** The same among those of a name's program, or never. */
  public long nextTimerMs(Publication name) {
    return nextTimerMs(name.author());
  }

  public long nextTimerMs(Author contract) {
    var first = state.space().timetable().firstOf(contract.serial());
    return first == null ? Long.MAX_VALUE : first.dueMs();
  }

  /** The tokens in terms whose home is a purse. */
  public long held(Hash purse) {
    return state.held().tokensOf(purse);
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
   * {@link #held}.
   */
  public List<Holding> holdings(Hash purse, int countMax) {
    return Holding.find(purse, countMax, state);
  }

  /** A page of the state of the deployment that publishes a name, if one does. */
  public Optional<Contents> contents(Hash publisher, String label, Contents.Query query) {
    return Optional.ofNullable(state.directory().published(publisher, label))
        .map(found -> new Inspection(state, found.name(), query).read());
  }

  public Outcome.Totals totals() {
    Counters counters = state.counters();
    return new Outcome.Totals(state.heldTokens(), counters.spent(), counters.reductions());
  }

  /** Counts everything again, in time linear in the state. */
  public Census census() {
    return Census.of(state);
  }

  private Outcome outcomeOf(CutContext cut, Pacing pacing) {
    Books books = cut.books();
    long ticks = cut.slice().ticks();
    List<Progress> progress = books.progress();
    cut.clock().store();
    Counters counters = books.close(cut.timeMs(), cut.deposits().usage(), pacing);
    Invariant.check(counters.spent() == counters.reductions(), "tokens spent equal reductions");
    if (cut.has(Credit.SHELVES_RUNS)) {
      state.shelveRunsPast(budget.shortOfRoomMax());
    }
    List<Outcome.Change> changes = Outcome.Change.allOf(state.finish(counters));
    heldByRunning = null;
    isInCut = false;
    return new Outcome(progress, changes, totals(), counters.pairings(), ticks);
  }
}

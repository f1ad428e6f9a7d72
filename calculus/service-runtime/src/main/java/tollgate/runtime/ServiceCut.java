package tollgate.runtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.HashIndex;
import tollgate.codec.Invariant;
import tollgate.kernel.Shape;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.OwedElse;
import tollgate.kernel.service.Prices;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.TimedMethods;
import tollgate.machine.Clock;
import tollgate.machine.Elsewhere;
import tollgate.machine.Outcome;
import tollgate.machine.Progress;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.Cost;
import tollgate.machine.value.Fault;
import tollgate.machine.value.Weight;
import tollgate.runtime.asset.AssetCut;
import tollgate.runtime.asset.AssetMove;
import tollgate.runtime.storage.Family;
import tollgate.runtime.value.Stack;

/** The services' part of one cut. */
public final class ServiceCut {
  /** Records and programs count their own work, so that no caller can forget to. */
  private static final Gate METERS_STORAGE = Gate.since(7);

  /** So many retirements are forgotten in a cut, and one more for each thing that was due. */
  private static final int FORGOTTEN_MIN = 16;

  /** When turns are left over, each light weight gets this part of their time besides. */
  private static final int LIGHT_SHARE = 8;

  /** Reading a service's label, charter and state, and writing the last. */
  private static final int SERVICE_TICKS = 600;

  /** Reading and writing a balance. */
  private static final int PURSE_TICKS = 300;

  /** A change in what is held, which may reach a record of its own. */
  private static final int HOLD_TICKS = 250;

  final Services services;
  final AssetCut assets;
  final StorageMeter storage;
  final long height;
  final long timeMs;

  /** The rehomed stacks that this cut's timers and ends have stored. */
  final Map<Handovers.Place, Handovers.Left> leftByTurns = new HashMap<>();

  /** The purses that they have paid in any asset, if an {@link Estate} needs to know. */
  final Set<Hash> paidAssetsByTurns = new HashSet<>();

  /** The ended heirs at which their payments have stopped, to go on in the next cut. */
  final List<Hash> estatesOnTheWay = new ArrayList<>(0);

  private final World world;
  private final HashIndex touched = new HashIndex(16);

  /** By each touched purse's number. */
  private long[] moved = new long[16];

  private final Map<Hash, Elsewhere.OpenedPurse> opened = new LinkedHashMap<>();
  private final Set<Hash> collected = new HashSet<>();
  private final Map<Hash, Integer> collections = new HashMap<>();
  private final HashIndex loaded = new HashIndex(16);
  private final HashIndex programs = new HashIndex(0);
  private final Map<Shape, VerifiedProgram> postmen = new HashMap<>();
  private final Map<Hash, Map<String, Boolean>> timed = new HashMap<>();
  private final Map<Hash, Boolean> movingEnds = new HashMap<>();
  private final Map<Hash, Boolean> fixedEnds = new HashMap<>();
  private final IdentityHashMap<VerifiedProgram, List<OwedElse>> owedElses =
      new IdentityHashMap<>();
  private final Map<Hash, List<Term.Schedule>> timerPlaces = new HashMap<>();
  private final List<Letter> letters = new ArrayList<>(0);
  private Services.Totals change = Services.Totals.ZERO;
  private int forgettable = FORGOTTEN_MIN;
  private long ticks;
  private long recordTicks;
  private final LongConsumer recordMeter = this::countRecord;
  private final Consumer<Hash> programMeter = this::countUse;
  private long callSinceMs = Long.MAX_VALUE;
  private @Nullable TurnOrder order;

  /** The time of the call or turn that runs, and the lines that it has stood in, if it had to. */
  private long nowMs;

  private @Nullable List<Hash> lines;

  /** Whether some follow-up might have no room for what one more timer collects. */
  private boolean hasFullReceipt;

  ServiceCut(Services services, long height, long timeMs, World world) {
    this.services = services;
    this.assets = new AssetCut(services.assets, this::nowMs);
    this.storage = new StorageMeter(services.edition);
    this.height = height;
    this.timeMs = timeMs;
    this.nowMs = timeMs;
    this.world = world;
  }

  /** Makes room for so many calls at once. */
  public void expect(int calls) {
    touched.reserve(3 * calls);
    moved = Arrays.copyOf(moved, Math.max(moved.length, 3 * calls));
    loaded.reserve(calls);
  }

  /** Fires timers and ends services until none is due, or the cut has so many ticks. */
  public List<Result> runDue(long ticksMax, long previousMs) {
    services.records.unmetered(() -> TurnLookahead.read(services, timeMs, world));
    startMeter();
    if (has(Clock.KEEPS_ORDER)) {
      order = new TurnOrder(this, world, ticksMax / 2);
      order.begin(previousMs);
    }
    List<Result> results = new ArrayList<>();
    while (has(Estate.TAKES_EVERY_ASSET)
        && ticks() < ticksMax / LIGHT_SHARE
        && services.estates.nextMs().isPresent()) {
      services.estates.takeTurn(this).map(this::notePayees).ifPresent(results::add);
    }
    takeTurns(0, Agenda.HEAVIEST, ticksMax, results);
    if (order != null) {
      order.onShareUsed();
    }
    for (int weight = 0; weight < Agenda.HEAVIEST; weight++) {
      takeTurns(weight, weight, ticks() + ticksMax / LIGHT_SHARE, results);
    }
    forgettable += results.size();
    return results;
  }

  private void takeTurns(int lightest, int heaviest, long ticksMax, List<Result> results) {
    Agenda agenda = services.agenda;
    for (Hash id = agenda.dueAt(timeMs, lightest, heaviest);
        id != null && ticks() < ticksMax && !hasFullReceipt;
        id = agenda.dueAt(timeMs, lightest, heaviest)) {
      Deployed service = services.catalog.find(id);
      if (service == null) {
        KeptLabel.find(services.records, id).orElseThrow().free(this).ifPresent(results::add);
        continue;
      }
      if (order == null && (isAwaited(service) || mustWaitToSend(service))) {
        putOff(service);
        continue;
      }
      long startTicks = ticks();
      int weight = agenda.dueWeight(service, timeMs);
      do {
        if (order == null) {
          new Turn(this, service).take().map(this::notePayees).ifPresent(results::add);
        } else if (!order.take(service, it -> results.add(notePayees(it)))) {
          putOff(current(service));
        }
        service = current(service);
      } while (ticks() < startTicks + Agenda.quantumTicks(weight)
          && !hasFullReceipt
          && agenda.dueWeight(service, timeMs) <= weight
          && (order != null || !isAwaited(service)));
    }
  }

  private void putOff(Deployed service) {
    countLoad(service);
    count(Prices.rowTicks(0));
    services.agenda.remove(service);
    services.agenda.file(service, timeMs + 1);
  }

  /** Gives a service a turn for the first thing that it has to do. */
  void file(Deployed service) {
    if (services.agenda.file(service, timeMs) <= timeMs && order != null) {
      order.onChanged(service.id());
    }
  }

  /** Whether {@link #runDue} has left any turn that may stand before a call. */
  public boolean hasTurnsLeft() {
    return order != null && !order.isClear();
  }

  /**
   * Runs those in some lines that come before a call of some time, each for a receipt of its own.
   * False means that the call must wait.
   *
   * @param hasTime whether it may run any
   */
  public boolean runBefore(
      List<Hash> lines, long callMs, boolean hasTime, Consumer<Result> results) {
    leftByTurns.clear();
    return Objects.requireNonNull(order)
        .runBefore(
            lines,
            callMs,
            hasTime,
            turn -> {
              leftByTurns.clear();
              results.accept(notePayees(turn));
            });
  }

  /** The time of the first turn left that may send to plain contracts, or never. */
  public long plainSinceMs() {
    return order == null || order.isClear() ? Long.MAX_VALUE : order.plainSinceMs();
  }

  /** The time of the call or turn that runs. */
  public long nowMs() {
    return nowMs;
  }

  /** For a call of some time, once all before it in its lines has run. */
  public boolean isFrozen(Hash asset, Hash purse, long callMs) {
    return assets.isFrozen(asset, purse, callMs);
  }

  /** Runs a call or a turn at its time, which only the services of its lines have been kept to. */
  <T> T at(long ownMs, List<Hash> ownLines, Supplier<T> work) {
    nowMs = Math.max(ownMs, world.earliestMs());
    lines = ownLines;
    T result = work.get();
    nowMs = timeMs;
    lines = null;
    return result;
  }

  boolean hasFullReceipt() {
    return hasFullReceipt;
  }

  private Result notePayees(Result turn) {
    for (AssetMove move : turn.assets()) {
      boolean isGain = move.kind() != AssetMove.Kind.DEBIT && move.amount() > 0;
      if (isGain && has(Estate.TAKES_EVERY_ASSET)) {
        paidAssetsByTurns.add(move.purse());
      }
    }
    return turn;
  }

  /** Its timers are then late, which is better than that their sends fail. */
  boolean mustWaitToSend(Deployed service) {
    return has(Letters.KNOW_THEIR_CAUSE)
        && service.charter().importAddresses().contains(Hash.ZERO)
        && world.mustWaitToSend(service.address());
  }

  /** Whether a queued call was final before the next thing that a service has to do was due. */
  private boolean isAwaited(Deployed service) {
    return hasQueuedCalls(service) && world.awaitedSinceMs(service.id()) < service.dueMs();
  }

  boolean hasQueuedCalls(Deployed service) {
    return world.awaitedSinceMs(service.id()) != Long.MAX_VALUE;
  }

  /** The same service, with any upgrade that has been applied since. */
  Deployed current(Deployed service) {
    return service.service().upgrading() == null
        ? service
        : Objects.requireNonNullElse(services.catalog.find(service.id()), service);
  }

  /** Runs a deployment to its end. */
  public Result run(DirectCall call) {
    startMeter();
    return Launch.run(call, this);
  }

  /** The same at the time that it was given, once all before it in its lines has run. */
  public Result run(DirectCall call, long callMs, List<Hash> ownLines) {
    boolean isOfRules8 = callMs < world.earliestMs();
    return at(callMs, ownLines, () -> isOfRules8 ? run(call, callMs) : run(call));
  }

  /** For one that rules 8 have queued since an earlier time. */
  public Result run(DirectCall call, long sinceMs) {
    callSinceMs = sinceMs;
    Result result = run(call);
    callSinceMs = Long.MAX_VALUE;
    return result;
  }

  /** After the last call: writes assets' accounts, and sends home the deposits of those that go. */
  public List<Result> closeAccounts() {
    Map<Hash, Transaction> refunds = new LinkedHashMap<>();
    for (AssetCut.Closed closed : assets.finish()) {
      refunds
          .computeIfAbsent(
              closed.deployment(),
              id -> new Transaction(this, id, Hash.ZERO, tollgate.kernel.service.Cost.ZERO))
          .accounts
          .refund(closed.depositor(), 0, Prices.HOME_ROOM, closed.issuer());
    }
    return refunds.values().stream().map(it -> it.finish(Progress.Phase.LATER)).toList();
  }

  /** The work so far, with that of storing its results. */
  public long ticks() {
    return ticks + recordTicks + storage.ticks(assets.recordCount());
  }

  /**
   * From now on, counts the nodes of large tables.
   *
   * @param isCold whether they are likely to lie on a disk
   * @param elapsedMs since the last cut
   */
  public void countStorage(boolean isCold, long fullTicks, long elapsedMs) {
    services.records.listNodesIn(storage.nodes);
    storage.start(isCold, fullTicks, elapsedMs);
  }

  /** What was paid to a purse so far, less what was taken from it. */
  public long moved(Hash purse) {
    int number = touched.find(purse);
    return number < 0 ? 0 : moved[number];
  }

  /**
   * The purses that were debited or whose held tokens changed, and that are left with no balance.
   *
   * @param balancesOf gives some purses' balances before the cut
   */
  public List<Hash> drainedPurses(Function<List<Hash>, long[]> balancesOf) {
    List<Hash> lowered = new ArrayList<>(touched.size());
    long[] changes = new long[touched.size()];
    for (int number = 0; number < touched.size(); number++) {
      if (moved[number] <= 0) {
        changes[lowered.size()] = moved[number];
        lowered.add(touched.get(number));
      }
    }
    long[] before = balancesOf.apply(lowered);
    List<Hash> drained = new ArrayList<>();
    for (int i = 0; i < before.length; i++) {
      if (before[i] + changes[i] <= 0) {
        drained.add(lowered.get(i));
      }
    }
    return drained;
  }

  /** Their deposits have left the services' accounts, and are for the ledger to keep. */
  public Collection<Elsewhere.OpenedPurse> openedPurses() {
    return opened.values();
  }

  /** What committed calls have sent, in order. The machine must start each in this cut. */
  public List<Letter> letters() {
    return letters;
  }

  /** Returns the records that have changed, which must be stored before anything more is asked. */
  public List<Outcome.Change> finish() {
    services.catalog.forgetRetired(timeMs, forgettable);
    if (!change.equals(Services.Totals.ZERO)) {
      services.records.put(Family.TOTALS.key(), services.totals().plus(change).toBytes());
    }
    List<Outcome.Change> ofJournal = services.holdings.finish();
    List<Outcome.Change> changes = services.records.flush();
    changes.addAll(ofJournal);
    stopMeter();
    return changes;
  }

  /**
   * Once it is finished and stored, gives a turn to each estate's account that it or the machine
   * has changed. Returns more records to store.
   *
   * @param filled the purses that had no balance before the cut, and have one now
   */
  public List<Outcome.Change> wakeEstates(List<Progress> ofMachine, List<Hash> filled) {
    OpenEstates estates = services.estates;
    estatesOnTheWay.forEach(it -> estates.add(it, timeMs));
    if (has(OpenEstates.NEED_NO_CALL)) {
      List<Hash> addresses = new ArrayList<>(filled);
      // One that was emptied may have been paid again since.
      collected.stream().sorted().forEach(addresses::add);
      assets.forEachChanged(
          before -> {
            if (before.isEmpty()) {
              addresses.add(before.purse());
            } else if (before.isFrozen()) {
              estates.noteThaw(before.purse(), before.asset(), timeMs);
            }
          });
      estates.addAnyOf(addresses, timeMs);
    }
    if (!has(Estate.TAKES_EVERY_ASSET) || estates.isEmpty()) {
      return has(OpenEstates.NEED_NO_CALL) ? services.records.flush() : List.of();
    }
    for (int number = 0; number < touched.size(); number++) {
      estates.noteChange(touched.get(number), Stack.TOKEN, timeMs);
    }
    assets.forEachChanged(it -> estates.noteChange(it.purse(), it.asset(), timeMs));
    for (Progress progress : ofMachine) {
      progress.credits().forEach(it -> estates.noteChange(it.purse(), Stack.TOKEN, timeMs));
    }
    return services.records.flush();
  }

  /** Undoes the whole cut. */
  public void abandon() {
    services.records.discard();
    services.holdings.discard();
    stopMeter();
  }

  boolean has(Gate gate) {
    return services.edition.has(gate);
  }

  /** It aborts the call if the service has ended. */
  Deployed living(Hash id) {
    Deployed service = services.catalog.find(id);
    if (service == null || !isInTimeFor(service)) {
      requireBefore(service == null ? 0 : service.endMs());
    }
    if (lines != null
        && !lines.contains(id)
        && Math.min(nowMs, world.awaitedSinceMs(id)) < timeMs) {
      throw Transaction.tooManyServices();
    }
    return Objects.requireNonNull(service);
  }

  /** Whether the call that runs was final before a service's end, which has waited for it. */
  boolean isInTimeFor(Deployed service) {
    return callSinceMs < timeMs
        && world.awaitedSinceMs(service.id()) <= callSinceMs
        && callSinceMs < service.endMs()
        && !service.wasClosed();
  }

  /** It aborts the call if a service's end has come. */
  void requireBefore(long endMs) {
    if (nowMs >= endMs) {
      throw new Fault(Fault.Reason.NO_CONTRACT, "the service has ended");
    }
  }

  /** What calls may still add before the ledger is at its capacity. */
  public long unitsLeft() {
    long purseBytes = (long) opened.size() * (Tariff.UNIT_BYTES + Weight.PURSE_BYTES);
    return Math.max(0, (world.freeBytes() - purseBytes) / Tariff.UNIT_BYTES - change.keptUnits());
  }

  boolean hasTouched(Hash purse) {
    return touched.has(purse);
  }

  /** Whether any contract holds tokens whose home is an address, or this cut has paid it some. */
  boolean isOwedTokens(Hash address) {
    long taken = collected.contains(address) ? world.balance(address) : 0;
    return moved(address) + taken > 0
        || services.held(address) > 0
        || world.heldByPlainContracts(address) > 0;
  }

  /** It walks a program once in a cut, which has counted that program's load. */
  Map<String, Boolean> timedIn(VerifiedProgram code) {
    return timed.computeIfAbsent(code.hash(), _ -> TimedMethods.waiting(code.program()));
  }

  /** Likewise. */
  boolean timersMayMoveEnd(VerifiedProgram code) {
    return movingEnds.computeIfAbsent(code.hash(), _ -> TimedMethods.mayMoveEnd(code.program()));
  }

  /** Likewise. */
  boolean fixesEndAtStart(VerifiedProgram code) {
    return fixedEnds.computeIfAbsent(
        code.hash(), _ -> TimedMethods.fixesEndAtStart(code.program()));
  }

  /** Likewise. They are terms of the very code that the service runs. */
  List<OwedElse> owedElses(Deployed service) {
    return has(Outliving.IS_OWED_A_TURN) && service.service().ending() != null
        ? owedElses.computeIfAbsent(service.program(), it -> OwedElse.in(it.program()))
        : List.of();
  }

  /** Likewise. */
  List<Term.Schedule> timerPlaces(Deployed service) {
    VerifiedProgram code = service.program();
    return timerPlaces.computeIfAbsent(code.hash(), _ -> TimedMethods.places(code.program()));
  }

  VerifiedProgram postman(Shape shape) {
    return postmen.computeIfAbsent(shape, Postman::of);
  }

  @Nullable Fault post(Letter letter) {
    return world.whyNot(letter, letters.size(), this::count);
  }

  void add(List<Letter> committed) {
    if (!committed.isEmpty()) {
      letters.addAll(committed);
    }
  }

  boolean hasPurse(Hash address) {
    return world.hasPurse(address) || opened.containsKey(address);
  }

  boolean hasPlainLabel(Hash publisher, String label) {
    return world.hasLabel(publisher, label);
  }

  /** What earlier cuts paid to a service, unless this one has collected that. */
  long collectable(Hash address) {
    return collected.contains(address) ? 0 : world.balance(address);
  }

  /** Runs a view for plain code, and reports its ticks that no declared work covers. */
  <T> T metered(Supplier<T> view, LongConsumer undeclared) {
    startMeter();
    try {
      return view.get();
    } finally {
      stopMeter();
      undeclared.accept(has(METERS_STORAGE) ? ticks() : 0);
    }
  }

  /** What the merge reads before this has its own ration. */
  private void startMeter() {
    if (has(METERS_STORAGE)) {
      services.records.startMeter(recordMeter);
      services.programs.meterWith(programMeter);
    }
  }

  private void stopMeter() {
    services.records.stopMeter();
    services.programs.meterWith(null);
  }

  /** The part of the work so far that went to large records. */
  long recordTicks() {
    return recordTicks;
  }

  void count(long moreTicks) {
    ticks += moreTicks;
  }

  /** Counts what loading a service would take, if the cut has yet to meet the like. */
  void countLoad(Deployed service) {
    int known = loaded.size();
    if (loaded.number(service.id()) < known) {
      return;
    }
    ticks += SERVICE_TICKS + service.intent().length();
    if (isFirstUse(service.program().hash())) {
      ticks += Cost.ofLoadingProgram(service.program().bytes().length);
    }
  }

  private void countRecord(long more) {
    recordTicks += more;
  }

  private void countUse(Hash program) {
    ticks += isFirstUse(program) ? services.programs.loadTicks(program) : 0;
  }

  private boolean isFirstUse(Hash program) {
    int known = programs.size();
    return programs.number(program) == known;
  }

  /** Enters one of a finished transaction's movements. */
  void enter(Movement movement, Hash deployment, Hash payer) {
    Hash purse = movement.purse();
    int known = touched.size();
    int number = touched.number(purse);
    ticks += (number == known ? PURSE_TICKS : 0) + (movement.isHold() ? HOLD_TICKS : 0);
    if (number == moved.length) {
      moved = Arrays.copyOf(moved, 2 * number);
    }
    long tokens = movement.tokens();
    switch (movement.kind()) {
      case CREDIT, FORWARD -> moved[number] += tokens;
      case DEBIT -> moved[number] -= tokens;
      case COLLECTION -> {
        moved[number] -= tokens;
        collected.add(purse);
        hasFullReceipt |= collections.merge(deployment, 1, Integer::sum) > Accounts.COLLECTIONS_MAX;
      }
      case HOLD, HOLD_DEPOSIT ->
          services.holdings.add(
              new Hold(
                  purse,
                  tokens,
                  movement.service(),
                  movement.kind() == Movement.Kind.HOLD_DEPOSIT));
      case OPENING ->
          opened.put(purse, new Elsewhere.OpenedPurse(purse, deployment, payer, tokens));
    }
  }

  void add(Services.Totals more) {
    Invariant.check(more.spent() == more.reductions(), "a call spends a token for each step");
    change = change.plus(more);
  }
}

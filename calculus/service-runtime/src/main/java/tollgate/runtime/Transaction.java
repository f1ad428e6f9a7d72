package tollgate.runtime;

import static tollgate.machine.state.Cost.RECEIPT_BYTE_TICKS;
import static tollgate.machine.state.Cost.ofLongOutput;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Leg;
import tollgate.kernel.Position;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Prices;
import tollgate.kernel.service.ServiceLimits;
import tollgate.machine.Notice;
import tollgate.machine.Progress;
import tollgate.machine.value.Fault;
import tollgate.runtime.value.Stack;
import tollgate.runtime.value.Value;

/** One activation through any number of services: its meter, and its commit or its undoing. */
final class Transaction {
  /** The work of pricing, merging and starting a call, and of a receipt with nothing in it. */
  private static final int START_TICKS = 600;

  private static final int EVENT_BYTES = 100;

  /** More than any call needs for the records that it asks for. */
  private static final long RECORD_TICKS_MAX = 4 * ServiceLimits.WORK_MAX;

  final ServiceCut cut;
  final Accounts accounts;

  /** The deployment whose receipt tells of it. */
  final Hash deployment;

  /** Whose fuel and room it has. */
  final Hash payer;

  /** Whether it is a deployment's own, and not something that fell due. */
  boolean isSigned;

  /** When it should have run, which for a timer may be before this cut. */
  long dueMs;

  /** The service whose turn this is, which may have a {@link HeldClock}, and the time on that. */
  private @Nullable Hash owner;

  private long ownersNowMs;

  /** What an earlier attempt at this turn lacked for the timers that stacks pay for. */
  enum Lack {
    NOTHING,
    TIME,
    ROOM
  }

  Lack lack = Lack.NOTHING;

  /** Whether a stack has paid for a timer once the time of the end had come. */
  boolean hasSetLateTimer;

  /** When the last timer is due that {@code on start} would not have gone on without. */
  long neededUntilMs;

  /** Whether it was undone because the end would drop those. */
  boolean hasSetDoomedTimers;

  /** Whether it is the turn or the else of a timer that is {@link Outliving} its service. */
  boolean isPastTheEnd;

  /** How many terms are being evaluated, in all services. A fault leaves it behind. */
  int nesting;

  /** Set by an {@code abort}, while the frames above it return. */
  @Nullable Fault abort;

  private final Cost limit;
  private final long recordTicksBefore;
  private final List<Scope> visited = new ArrayList<>(2);
  private final List<Progress.Event> events = new ArrayList<>(0);
  private List<String> output = List.of();
  private List<Notice> notices = List.of();
  private long steps;
  private long stepsSetAside;
  private long room;
  private long work;
  private int rows;

  private List<Letter> letters = List.of();

  // Where a fault would be.
  private Hash program = Hash.ZERO;
  private int at;

  /** The payer's tokens for the limit's steps and room must be in the accounts by the end. */
  Transaction(ServiceCut cut, Hash deployment, Hash payer, Cost limit) {
    this.cut = cut;
    this.accounts = new Accounts(cut, deployment, payer);
    this.deployment = deployment;
    this.payer = payer;
    this.limit = limit;
    this.dueMs = cut.nowMs();
    this.recordTicksBefore = cut.recordTicks();
  }

  static Fault tooManyServices() {
    return new Fault(
        Fault.Reason.SIZE_LIMIT,
        "a call may reach at most " + ServiceLimits.FOOTPRINT_MAX + " services");
  }

  void moveTo(Hash inProgram, int position) {
    program = inProgram;
    at = position;
  }

  /** Burns so many tokens. */
  void step(long more) {
    requireFuel(more);
    steps += more;
  }

  void work(long ticks) {
    work += ticks;
    if (work > limit.work()) {
      throw new Fault(Fault.Reason.WORK_LIMIT, "the call does more work than it declares");
    }
    if (cut.recordTicks() - recordTicksBefore > RECORD_TICKS_MAX) {
      throw new Fault(Fault.Reason.WORK_LIMIT, "the call moves too many large records");
    }
  }

  /** Touches a table's row, whose key and value have this size. */
  void workOnRow(long bytes) {
    work(Prices.rowTicks(bytes));
    rows++;
  }

  /** Has a service hold some of the payer's fuel and room. */
  void setAside(long fuel, long units, Hash service) {
    requireFuel(fuel);
    stepsSetAside += fuel;
    takeRoom(units);
    accounts.holdFuel(payer, fuel, service);
    accounts.holdDeposit(payer, units, service);
  }

  /**
   * Makes sure of a purse for a stack of tokens, so that going there never needs room. Other
   * assets' accounts are opened at the end, so a home that a stack only passes through needs none.
   */
  void prepareHome(Hash address, Stack stack) {
    if (stack.count() > 0 && stack.isTokens() && accounts.open(address)) {
      takeRoom(Prices.HOME_ROOM);
    }
  }

  boolean isFrozen(Stack stack) {
    return !stack.isTokens()
        && stack.count() > 0
        && cut.assets.isFrozen(stack.asset(), stack.home());
  }

  /** The frozen address that keeps a stack from going to another, if there is one. */
  @Nullable Hash frozenOnWay(Stack stack, Hash to) {
    if (stack.isTokens() || stack.count() == 0 || stack.home().equals(to)) {
      return null;
    }
    if (isFrozen(stack)) {
      return stack.home();
    }
    return cut.assets.isFrozen(stack.asset(), to) ? to : null;
  }

  /** Empties a stack into a balance. */
  void pay(Stack stack, Hash payee) {
    prepareHome(payee, stack);
    accounts.credit(payee, stack);
  }

  /** Pays an heir what earlier cuts paid to a service, unless either is frozen. */
  boolean payHeir(Hash asset, Hash address, Hash heir) {
    boolean mayPay = frozenOnWay(new Stack(asset, 1, address), heir) == null;
    if (mayPay) {
      pay(accounts.collect(asset, address), heir);
    }
    return mayPay;
  }

  long steps() {
    return steps;
  }

  Hash nextLetterId() {
    return Letter.idOf(deployment, cut.height, cut.letters().size() + letters.size());
  }

  void add(Letter letter) {
    long fuel = letter.instance().fuel();
    requireFuel(fuel);
    stepsSetAside += fuel;
    takeRoom(letter.room());
    accounts.forward(payer, fuel + cut.services.tariff.tokensFor(letter.room()));
    accounts.note(new Leg(Leg.Kind.PREPAID, payer, fuel));
    letters = letters.isEmpty() ? new ArrayList<>() : letters;
    letters.add(letter);
  }

  void emit(Progress.Event event) {
    events.add(event);
  }

  void beginTurn(Hash service, long nowMs) {
    owner = service;
    ownersNowMs = nowMs;
  }

  /** A service's {@code now()}. No other sees a held clock, or that would pass its deadlines. */
  long nowIn(Hash service) {
    return service.equals(owner) ? ownersNowMs : cut.nowMs();
  }

  boolean isPastTheEndOf(Hash service) {
    return isPastTheEnd && service.equals(owner);
  }

  /** An imported service, as this transaction has left it so far. */
  Scope reach(Hash id) {
    for (int i = 0; i < visited.size(); i++) {
      if (visited.get(i).bindings.id().equals(id)) {
        return visited.get(i);
      }
    }
    if (visited.size() == ServiceLimits.FOOTPRINT_MAX) {
      throw tooManyServices();
    }
    return visit(cut.living(id));
  }

  /** Whether it is this service's own timer or end, and so no one has called the service. */
  boolean isTurnOf(Scope scope) {
    return !isSigned && visited.getFirst().bindings.id().equals(scope.bindings.id());
  }

  /** Begins to work on a service, whether or not it has ended. */
  Scope visit(Deployed service) {
    cut.countLoad(service);
    visited.add(
        new Scope(
            service.charter().bindings(), service.program(), new ServiceState(this, service)));
    return visited.getLast();
  }

  /**
   * Runs some code, which gives the output, and commits what it did unless it faults.
   *
   * @param growthUnitsMax how much more the ledger may keep afterwards
   */
  void attempt(Supplier<Value> code, long growthUnitsMax) {
    cut.services.records.savepoint();
    accounts.savepoint();
    try {
      Value result = code.get();
      for (Scope scope : visited) {
        scope.state().commit();
      }
      sendHome();
      if (accounts.growsPast(growthUnitsMax)) {
        throw new Fault(
            Fault.Reason.NO_ROOM, "the ledger is too full for what this call would keep");
      }
      if (!(result instanceof Value.Items all && !all.isList() && all.items().length == 0)) {
        output = List.of(result.toReceiptText());
      }
    } catch (Fault fault) {
      cut.services.records.rollBack();
      accounts.rollBack();
      events.clear();
      letters = List.of();
      stepsSetAside = 0;
      room = 0;
      int line = Position.line(at);
      notices =
          List.of(
              new Notice(
                  Notice.Kind.FAULT,
                  fault.reason(),
                  fault.detail(),
                  program,
                  line,
                  Position.column(at)));
    }
  }

  /** Whether the ledger has less room than this declares. */
  boolean mayLackRoom() {
    return cut.unitsLeft() < limit.room();
  }

  boolean hasFaulted() {
    return !notices.isEmpty();
  }

  boolean lackedRoom() {
    return !notices.isEmpty() && notices.getFirst().reason() == Fault.Reason.NO_ROOM;
  }

  boolean metACrowd() {
    return !notices.isEmpty() && comesOfACrowd(notices.getFirst().reason());
  }

  /** Whether strangers can bring such a fault about. */
  static boolean comesOfACrowd(Fault.Reason reason) {
    return reason == Fault.Reason.NO_ROOM || reason == Fault.Reason.CROWDED;
  }

  /** Ends one that faulted with no trace but its work. */
  void abandon() {
    cut.count(ownTicks());
  }

  /** Gives the payer back what was not used. */
  Result finish(Progress.Phase phase) {
    sendHome();
    long fuelLeft = limit.steps() - steps - stepsSetAside;
    accounts.giveBack(payer, fuelLeft, limit.room() - room);
    accounts.note(new Leg(Leg.Kind.FUEL, payer, steps));
    accounts.handovers.settle(!isSigned);
    accounts.settle(steps);
    cut.add(letters);
    long bytes = receiptBytes();
    cut.count(ownTicks() + RECEIPT_BYTE_TICKS * bytes + ofLongOutput(bytes));
    Bill bill = phase == Progress.Phase.LATER ? Bill.NONE : accounts.bill(steps);
    List<Progress.Credit> credits = accounts.credits();
    return new Result(
        new Progress(
            deployment,
            phase,
            steps,
            bill.charge(credits),
            credits,
            accounts.legs(),
            output,
            List.of(),
            events,
            notices),
        accounts.collected(),
        accounts.assetMoves(),
        new Cost(steps + stepsSetAside, room, work),
        bill);
  }

  /** An account's deposit is listed among what its asset's issuer holds. */
  private void sendHome() {
    for (Hash asset : accounts.sendHome()) {
      setAside(0, Prices.HOME_ROOM, cut.services.assets.issue(asset).orElseThrow().issuer());
    }
  }

  private long ownTicks() {
    return START_TICKS + work - cut.storage.shareOfRows(rows);
  }

  private long receiptBytes() {
    long bytes = output.isEmpty() ? 0 : utf8Bytes(output.getFirst());
    bytes += notices.isEmpty() ? 0 : utf8Bytes(notices.getFirst().detail());
    for (Progress.Event event : events) {
      bytes += EVENT_BYTES + utf8Bytes(event.text());
    }
    return bytes;
  }

  private static int utf8Bytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8).length;
  }

  private void requireFuel(long more) {
    if (more > limit.steps() - steps - stepsSetAside) {
      throw new Fault(Fault.Reason.RAN_DRY, "the call takes more steps than it declares");
    }
  }

  private void takeRoom(long units) {
    room += units;
    if (room > limit.room()) {
      throw new Fault(Fault.Reason.RAN_DRY, "the call takes more room than it declares");
    }
  }
}

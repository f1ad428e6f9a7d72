package tollgate.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.OwedElse;
import tollgate.kernel.service.Prices;
import tollgate.kernel.service.Routine;
import tollgate.kernel.service.Type;
import tollgate.machine.Progress;
import tollgate.machine.edition.Gate;
import tollgate.machine.value.Fault;
import tollgate.runtime.storage.OrderedMap;
import tollgate.runtime.value.Stack;
import tollgate.runtime.value.Value;

/**
 * The next thing that a service has to do by itself. Its timers fire in order, and an upgrade takes
 * its place among them. Once it has ended and those due by then have fired, and those that are
 * {@link Outliving} it are settled, {@code on end} runs. Then all that it holds goes home in
 * slices, which run none of its code, and last its accounts and its balance go to its heir.
 */
final class Turn {
  private static final Gate TIMERS_KEEP_TO_CAPACITY = Gate.since(7);

  /** Before, a full ledger or a crowded machine chose the {@code else} of a timer or a send. */
  static final Gate OTHERS_CHOOSE_NO_BRANCH = Gate.since(8);

  private static final int SLICE_TICKS = 100_000;

  /** What an else that runs at the end may do beyond the work of its timer's method. */
  private static final int TELLING_TICKS = 32_000;

  /** No one pays for a turn that is put off, so it is tried less often the later it is. */
  private static final int RETRY_SHARE = 4;

  private static final long RETRY_MS_MIN = 250;
  private static final long RETRY_MS_MAX = 60_000;

  private final ServiceCut cut;
  private final Deployed service;
  private final OrderedMap state;
  private final Charter charter;
  private final HeldClock clock;

  /** No later turn of the service comes before this. */
  private long nextMs;

  Turn(ServiceCut cut, Deployed service) {
    this.cut = cut;
    this.service = service;
    this.state = service.state();
    this.charter = service.charter();
    this.clock = new HeldClock(state, cut.nowMs());
    this.nextMs = cut.timeMs;
  }

  Optional<Result> take() {
    Agenda agenda = cut.services.agenda;
    agenda.remove(service);
    byte[] windingUp = state.get(Layout.WINDING_UP_KEY);
    if (windingUp == null || state.ceiling(Layout.CONTENTS) != null) {
      Optional<Result> result = windingUp != null ? Optional.of(sendSliceHome()) : runCode();
      clock.dropIfCaughtUp(cut.current(service));
      agenda.file(cut.current(service), nextMs);
      return result;
    }
    Layout.WindingUp progress = Layout.WindingUp.of(windingUp);
    if (isBeingPaid() && !progress.hasWaited()) {
      // What this cut has paid there can be taken only in a later one. It waits only once, since
      // anyone can pay it in every cut.
      state.put(Layout.WINDING_UP_KEY, new Layout.WindingUp(true, Hash.ZERO).toBytes());
      cut.count(Prices.rowTicks(0));
      agenda.file(service, cut.timeMs + 1);
      return Optional.empty();
    }
    Estate estate = Estate.of(service);
    Hash asset = estate.nextAsset(cut, progress.lastAsset());
    if (asset == null) {
      return Optional.of(leave(estate));
    }
    state.put(Layout.WINDING_UP_KEY, new Layout.WindingUp(progress.hasWaited(), asset).toBytes());
    agenda.file(service, cut.timeMs);
    cut.count(Prices.rowTicks(0));
    cut.countLoad(service);
    // It pays those that it names as it leaves, on its own deposit.
    return namedAssets().contains(asset) ? Optional.empty() : estate.settle(cut, asset);
  }

  private boolean isBeingPaid() {
    return cut.hasTouched(charter.address())
        || namedAssets().stream().anyMatch(asset -> cut.assets.hasPaid(asset, charter.address()))
        || cut.paidAssetsByTurns.contains(charter.address());
  }

  /** Those among its arguments. Its own deposit covers its heir's accounts of these. */
  private List<Hash> namedAssets() {
    List<Type> parameters = Scope.directOf(service.program()).parameters();
    List<Hash> assets = new ArrayList<>(0);
    for (int i = 0; i < parameters.size(); i++) {
      if (parameters.get(i).kind() == Type.Kind.ASSET) {
        Hash asset = Objects.requireNonNull(Scope.addressOf(charter.bindings().inputs().get(i)));
        if (!asset.equals(Stack.TOKEN)) {
          assets.add(asset);
        }
      }
    }
    return assets;
  }

  private Optional<Result> runCode() {
    OrderedMap.Entry entry = Layout.firstTimer(state);
    Layout.Timer timer = entry == null ? null : Layout.Timer.of(entry.value());
    Upgrade posted = service.posted();
    long untilMs = Math.min(cut.nowMs(), service.endMs());
    long upgradeMs = posted == null ? Charter.NEVER : posted.dueMs();
    if (entry != null && timer != null && timer.dueMs() <= Math.min(untilMs, upgradeMs)) {
      lift(entry, timer);
      return conclude(fire(entry), entry, timer.dueMs());
    }
    if (posted != null && upgradeMs <= untilMs) {
      return Optional.of(upgrade(posted));
    }
    Invariant.check(cut.nowMs() >= service.endMs(), "a service has a turn only when one is due");
    boolean mayOwe =
        entry != null
            && cut.has(Outliving.IS_OWED_A_TURN)
            && (service.upgrade() != null || !cut.owedElses(service).isEmpty());
    return entry != null && timer != null && mayOwe
        ? settle(entry, timer, Outliving.of(timer, service, cut))
        : end();
  }

  private void lift(OrderedMap.Entry entry, Layout.Timer timer) {
    state.remove(entry.key());
    cut.count(Prices.rowTicks(timer.arguments().size()));
  }

  private Optional<Result> conclude(Transaction firing, OrderedMap.Entry entry, long dueMs) {
    if (isHeldUp(firing)) {
      state.put(entry.key(), entry.value());
      return putOff(firing, dueMs);
    }
    clock.goOnFrom(firing.nowIn(service.id()));
    return Optional.of(firing.finish(Progress.Phase.LATER));
  }

  /** For the first timer past the end. */
  private Optional<Result> settle(OrderedMap.Entry entry, Layout.Timer timer, Outliving fate) {
    lift(entry, timer);
    cut.countLoad(service);
    OwedElse late = fate.late();
    if (late != null) {
      Transaction firing = firingOf(timer, service.endMs(), TELLING_TICKS);
      firing.accounts.release(timer.arguments(), service.id(), entry.key());
      run(scope -> Evaluator.callElse(firing, scope, late, fate.frame()), firing, cut.unitsLeft());
      if (!firing.hasFaulted() || !fate.keepsItsTurn() || isHeldUp(firing)) {
        return conclude(firing, entry, service.endMs());
      }
      firing.abandon();
    }
    if (!fate.keepsItsTurn()) {
      Transaction dropping = prepaid(service.id(), charter.payer(), Cost.ZERO);
      sendHome(entry, dropping);
      return Optional.of(dropping.finish(Progress.Phase.LATER));
    }
    if (timer.dueMs() <= cut.timeMs) {
      return conclude(fire(entry), entry, timer.dueMs());
    }
    state.put(entry.key(), entry.value());
    nextMs = timer.dueMs();
    return Optional.empty();
  }

  private Optional<Result> end() {
    state.put(Layout.WINDING_UP_KEY, new byte[0]);
    Routine onEnd = Objects.requireNonNull(service.service().ending()).onEnd();
    Transaction transaction = prepaid(service.id(), charter.payer(), onEnd.cost());
    transaction.beginTurn(service.id(), clock.nowMs(service.endMs()));
    boolean mayWait = cut.has(OTHERS_CHOOSE_NO_BRANCH);
    if (!mayWait) {
      new Upgrades(transaction, service).withdraw();
    }
    run(onEnd, Value.Items.UNIT, transaction, Long.MAX_VALUE);
    if (isHeldUp(transaction)) {
      state.remove(Layout.WINDING_UP_KEY);
      return putOff(transaction, service.endMs());
    }
    if (mayWait) {
      new Upgrades(transaction, service).withdraw();
    }
    return Optional.of(transaction.finish(Progress.Phase.LATER));
  }

  /**
   * A timer has held its own room, and takes more only by setting others from a stack. If the end
   * is sure to drop them, it runs again and each of those takes its {@code else}. Before rules 8 a
   * full ledger did the same.
   */
  private Transaction fire(OrderedMap.Entry timer) {
    Transaction firing = attempt(timer, Transaction.Lack.NOTHING);
    if (firing.lackedRoom() && firing.hasSetLateTimer && !isHeldUp(firing)) {
      firing.abandon();
      firing = attempt(timer, Transaction.Lack.TIME);
    }
    if (firing.lackedRoom() && !isHeldUp(firing)) {
      firing.abandon();
      firing = attempt(timer, Transaction.Lack.ROOM);
    }
    return firing;
  }

  /** Whether it was undone only because of what others keep in the ledger or the machine. */
  private boolean isHeldUp(Transaction turn) {
    return cut.has(OTHERS_CHOOSE_NO_BRANCH) && turn.metACrowd() && !turn.hasSetDoomedTimers;
  }

  /** All that the service has to do waits behind it, and so stays in order. */
  private Optional<Result> putOff(Transaction turn, long dueMs) {
    turn.abandon();
    clock.stopAt(turn.nowIn(service.id()));
    nextMs += Math.clamp((cut.timeMs - dueMs) / RETRY_SHARE, RETRY_MS_MIN, RETRY_MS_MAX);
    return Optional.empty();
  }

  private Transaction attempt(OrderedMap.Entry entry, Transaction.Lack lack) {
    Layout.Timer timer = Layout.Timer.of(entry.value());
    Transaction firing = firingOf(timer, timer.dueMs(), 0);
    firing.lack = lack;
    Value arguments = firing.accounts.release(timer.arguments(), service.id(), entry.key());
    boolean isLimited = lack != Transaction.Lack.ROOM && cut.has(TIMERS_KEEP_TO_CAPACITY);
    run(
        service.timed(timer.method()),
        arguments,
        firing,
        isLimited ? cut.unitsLeft() : Long.MAX_VALUE);
    return firing;
  }

  private Transaction firingOf(Layout.Timer timer, long dueMs, long moreTicks) {
    long work = service.timed(timer.method()).cost().work() + moreTicks;
    Transaction firing =
        prepaid(timer.cause(), timer.payer(), new Cost(timer.steps(), timer.room(), work));
    firing.dueMs = dueMs;
    firing.isPastTheEnd = timer.dueMs() > service.endMs();
    firing.beginTurn(service.id(), clock.nowMs(dueMs));
    return firing;
  }

  private Result upgrade(Upgrade due) {
    Cost entry = Prices.UPGRADE_ENTRY;
    Cost held = new Cost(entry.steps(), due.roomWhilePosted(), entry.work());
    Transaction transaction = prepaid(due.deployment(), due.payer(), held);
    cut.countLoad(service);
    new Upgrades(transaction, service).apply(due);
    return transaction.finish(Progress.Phase.LATER);
  }

  private void run(Routine routine, Value arguments, Transaction transaction, long growthUnitsMax) {
    Value[] given = ((Value.Items) arguments).items();
    run(
        scope -> Evaluator.call(transaction, scope, routine, given, null),
        transaction,
        growthUnitsMax);
  }

  private void run(Consumer<Scope> code, Transaction transaction, long growthUnitsMax) {
    transaction.attempt(
        () -> {
          Scope scope = transaction.visit(service);
          code.accept(scope);
          if (transaction.hasSetLateTimer && scope.state().isOver()) {
            transaction.hasSetDoomedTimers = true;
            throw new Fault(Fault.Reason.NO_ROOM, "the end would drop every timer that it set");
          }
          return Value.Items.UNIT;
        },
        growthUnitsMax);
  }

  private Result sendSliceHome() {
    Transaction transaction = prepaid(service.id(), charter.payer(), Cost.ZERO);
    long ticks = 0;
    for (OrderedMap.Entry entry = state.ceiling(Layout.CONTENTS);
        entry != null && ticks < SLICE_TICKS;
        entry = state.ceiling(Layout.CONTENTS)) {
      state.remove(entry.key());
      ticks += Prices.rowTicks(sendHome(entry, transaction).size());
    }
    cut.count(ticks);
    cut.countLoad(service);
    return transaction.finish(Progress.Phase.LATER);
  }

  /** Refunds all that a removed entry held, and returns its value. */
  private Value sendHome(OrderedMap.Entry entry, Transaction transaction) {
    Layout.Kept kept = Layout.Kept.in(entry, service.service());
    transaction.accounts.refund(kept.depositor(), kept.steps(), kept.room(), service.id());
    return transaction.accounts.release(kept.value(), service.id(), entry.key());
  }

  /** The service's own deposit opens the heir's purse and accounts, if it must. */
  private Result leave(Estate estate) {
    boolean keepsLabel = KeptLabel.isKept(cut, charter);
    long units = charter.units() - (keepsLabel ? KeptLabel.keep(cut.services, charter) : 0);
    if (cut.has(Estate.TAKES_EVERY_ASSET)) {
      keep(estate);
    }
    Transaction transaction = prepaid(service.id(), charter.payer(), new Cost(0, units, 0));
    Hash payee = estate.payee(cut);
    transaction.payHeir(Stack.TOKEN, charter.address(), payee);
    for (Hash asset : namedAssets()) {
      estate.awaitAnyThaw(cut, asset, payee);
      transaction.payHeir(asset, charter.address(), payee);
    }
    new Upgrades(transaction, service).refundLast();
    state.remove(Layout.END_KEY);
    state.remove(Layout.WINDING_UP_KEY);
    cut.services.catalog.remove(service, cut.timeMs);
    cut.count(Prices.rowTicks(0));
    cut.countLoad(service);
    return transaction.finish(Progress.Phase.LATER);
  }

  /** Stores the estate, and lists it if money may yet come home to it. */
  private void keep(Estate estate) {
    Hash address = estate.address();
    estate.store(cut.services.records);
    cut.count(Prices.rowTicks(0));
    if (cut.isOwedTokens(address)
        || cut.paidAssetsByTurns.contains(address)
        || estate.nextAsset(cut, Hash.ZERO) != null) {
      cut.services.estates.add(address, cut.timeMs);
    }
  }

  /** A transaction with fuel and room that the service has held for it. */
  private Transaction prepaid(Hash cause, Hash payer, Cost held) {
    return prepaid(cut, service.id(), cause, payer, held);
  }

  static Transaction prepaid(ServiceCut cut, Hash service, Hash cause, Hash payer, Cost held) {
    Transaction transaction = new Transaction(cut, cause, payer, held);
    transaction.accounts.holdFuel(payer, -held.steps(), service);
    transaction.accounts.holdDeposit(payer, -held.room(), service);
    return transaction;
  }
}

package tollgate.runtime;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Leg;
import tollgate.kernel.Limits;
import tollgate.kernel.Tariff;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.OwedElse;
import tollgate.kernel.service.Prices;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.TimedMethods;
import tollgate.machine.edition.Gate;
import tollgate.machine.value.Fault;
import tollgate.runtime.value.Stack;
import tollgate.runtime.value.Value;

/** Sets timers. */
record Timers(Transaction transaction, Scope scope) {
  /**
   * Before, timers for the past went ahead of all that were due, and a late one could not renew.
   */
  private static final Gate GO_BY_WHEN_THEY_WERE_SET = Gate.since(7);

  /** Before, it was set and then dropped, and its {@code else} never ran. */
  private static final Gate TAKE_THEIR_ELSE_PAST_A_FINAL_END = Gate.since(8);

  /**
   * Stores a call, or else changes nothing and returns why not.
   *
   * @param fuel what pays for it, unless the transaction does
   */
  @Nullable String set(
      Term.Schedule term,
      Value[] arguments,
      Value time,
      @Nullable Stack fuel,
      Outliving.Frame setter) {
    int method = term.method();
    Signature signature = scope.service().methods().get(method).signature();
    Deployed service = scope.state().deployed;
    scope.requireArguments(signature, arguments);
    Value stored = Value.Items.tuple(arguments);
    transaction.work(Prices.rowTicks(stored.size() - Limits.NODE_BYTES));
    if (!(time instanceof Value.Int(long dueMs)) || dueMs > service.charter().latestMs()) {
      return "a timer's time must be an Int, and not past the service's latest end";
    }
    long askedMs = Math.max(0, dueMs);
    long filedMs = filedMs(askedMs);
    // With no else and no caller to tell, an abort could only undo the service's last work.
    if (isSureToBeDropped(filedMs) && (term.otherwise() != null || !transaction.isTurnOf(scope))) {
      return "the service ends before this timer is due";
    }
    Cost held = Prices.timer(signature);
    List<OwedElse> owed = transaction.cut.owedElses(service);
    int place = indexOf(term, owed);
    long steps = held.steps();
    long localsUnits =
        fuel != null && place >= 0 && transaction.cut.has(Outliving.KEEPS_LARGE_LOCALS)
            ? Outliving.unitsToKeep(owed.get(place), setter)
            : 0;
    long room = held.room() + localsUnits;
    transaction.cut.count(localsUnits * Tariff.UNIT_BYTES);
    Hash payer = transaction.payer;
    if (fuel == null) {
      // The setter's cost covers both the timer and its else.
      boolean tells = place >= 0 && owed.get(place).onlyTells();
      steps = Math.max(steps, tells ? owed.get(place).stepsToTell() : 0);
      transaction.setAside(steps, held.room(), service.id());
    } else if (hasEnded(filedMs)) {
      return "no stack pays for a timer once the service has ended";
    } else if (transaction.lack == Transaction.Lack.ROOM) {
      return "the ledger is too full for this timer";
    } else {
      long tokens = held.steps() + transaction.cut.services.tariff.tokensFor(room);
      if (!fuel.asset().equals(Stack.TOKEN) || fuel.count() < tokens) {
        return "the stack has too few tokens to pay for the timer";
      }
      transaction.hasSetLateTimer |= transaction.nowIn(scope.bindings.id()) >= service.endMs();
      payer = fuel.home();
      transaction.accounts.handovers.useUp(fuel.split(tokens));
      transaction.accounts.holdFuel(payer, held.steps(), service.id());
      transaction.accounts.holdDeposit(payer, room, service.id());
      transaction.accounts.note(new Leg(Leg.Kind.DEPOSIT_BACK, payer, held.steps() - tokens));
    }
    int number = service.timerNumber(method);
    Value origin =
        owed.isEmpty() ? null : Outliving.originOf(service, owed, place, setter, localsUnits);
    Layout.Timer timer =
        new Layout.Timer(
            filedMs, transaction.deployment, payer, steps, room, number, stored, origin);
    scope.state().add(timer, askedMs);
    if (isStarting() && !TimedMethods.goesOnIfUnset(term)) {
      transaction.neededUntilMs = Math.max(transaction.neededUntilMs, filedMs);
    }
    return null;
  }

  @SuppressWarnings("ReferenceEquality") // Two places may have equal terms.
  private static int indexOf(Term.Schedule term, List<OwedElse> owed) {
    int index = owed.size() - 1;
    while (index >= 0 && owed.get(index).timer() != term) {
      index--;
    }
    return index;
  }

  /** Where the end could still move, the compiler refuses an {@code else} that would be missed. */
  private boolean isSureToBeDropped(long filedMs) {
    ServiceCut cut = transaction.cut;
    if (!cut.has(TAKE_THEIR_ELSE_PAST_A_FINAL_END)) {
      return false;
    }
    ServiceState state = scope.state();
    if (transaction.nowIn(scope.bindings.id()) >= state.endMs() && state.isWindingUp()) {
      return true;
    }
    return filedMs > state.endMs()
        && !isStarting()
        && cut.fixesEndAtStart(state.deployed.program());
  }

  private boolean isStarting() {
    return transaction.isSigned && transaction.deployment.equals(scope.state().deployed.id());
  }

  /** After {@code on start}, which may have fixed the end since it set a timer that it needs. */
  void requireThatNoneIsDoomed() {
    ServiceCut cut = transaction.cut;
    if (cut.has(TAKE_THEIR_ELSE_PAST_A_FINAL_END)
        && transaction.neededUntilMs > scope.state().endMs()
        && cut.fixesEndAtStart(scope.program)) {
      throw new Fault(
          Fault.Reason.OUT_OF_RANGE, "the service ends before a timer of `on start` is due");
    }
  }

  /**
   * Timers due by the end come before it, so one that set itself again would hold it off. But one
   * that is only late counts as on time. Each that it sets is filed later than itself, so they
   * reach the end. One that is sure to be dropped there is not set.
   */
  private boolean hasEnded(long filedMs) {
    Deployed service = scope.state().deployed;
    long nowMs = transaction.nowIn(scope.bindings.id());
    if (transaction.lack == Transaction.Lack.TIME && nowMs >= scope.state().endMs()) {
      return true;
    }
    long endMs = service.endMs();
    boolean mayRenew =
        transaction.cut.has(GO_BY_WHEN_THEY_WERE_SET)
            && (scope.state().endMs() > endMs || transaction.dueMs < endMs);
    return nowMs >= endMs
        && (!mayRenew || (filedMs > endMs && !transaction.cut.timersMayMoveEnd(service.program())));
  }

  /**
   * {@code now()}, or a time that had passed when the setter fell due, means the present, which
   * stops at the end. A later one stands, so that a late timer catches up on its periods in order.
   */
  private long filedMs(long askedMs) {
    if (!transaction.cut.has(GO_BY_WHEN_THEY_WERE_SET)) {
      return askedMs;
    }
    long nowMs = transaction.nowIn(scope.bindings.id());
    long presentMs = Math.min(nowMs, scope.state().deployed.endMs());
    if (askedMs == nowMs) {
      return presentMs;
    }
    return askedMs <= transaction.dueMs ? Math.max(askedMs, presentMs) : askedMs;
  }
}

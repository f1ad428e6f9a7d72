package tollgate.prover.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.kernel.Shape;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Kind;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;
import tollgate.prover.flow.Triggers;
import tollgate.prover.flow.Value;
import tollgate.prover.lower.Allowances;

/** Whether a fault puts the state back, and whether another call could then succeed. */
final class Chances {
  private final Flow flow;
  private final Routes routes;
  private final Function<Route, Shape> shapes;
  private final Triggers triggers;
  private final Choices choices;

  /** What any collection may hold, such as the boxes of its stacks. */
  private final Set<Value> collected = new HashSet<>();

  /** The values that anyone at all can add to. */
  private final Set<Value> filled = new HashSet<>();

  Chances(
      Flow flow, Routes routes, Function<Route, Shape> shapes, Triggers triggers, Choices choices) {
    this.choices = choices;
    this.shapes = shapes;
    this.flow = flow;
    this.routes = routes;
    this.triggers = triggers;
    Triggers unchecked = new Triggers(flow, routes, flow.trust::checksItsCaller);
    for (Proc proc : flow.procs) {
      for (Expr part : Terms.parts(proc)) {
        if (Sizes.adds(flow, part) && unchecked.isForOthers(proc)) {
          filled.addAll(flow.values(((Expr.Apply) part).operands().getFirst()));
        }
      }
      for (Value value : flow.within(Terms.parts(proc))) {
        collected.addAll(value instanceof Value.Collection it ? it.items : Set.of());
      }
    }
  }

  /** Whether a fault leaves within reach the state that its own activation took from a route. */
  boolean goesBack(Route taken, Proc proc) {
    // The collection that held the name may have gone in the activation before.
    if (!Collections.disjoint(taken.channels, collected)) {
      return false;
    }
    Proc.Receive taker = flow.nesting().takers(proc).getFirst();
    if (!taker.persistent()) {
      return true;
    }
    List<Expr> sentOn = new ArrayList<>();
    Terms.forEachInActivation(
        taker.body().proc(),
        it -> sentOn.addAll(it instanceof Proc.Send send ? List.of(send.channel()) : List.of()));
    List<Route> spent =
        taker.binds().stream()
            .filter(it -> !sentOn.contains(it.channel()))
            .map(routes::of)
            .toList();
    // Of a contract's own messages the machine bounces those that it does not send again, or all.
    if (taker.binds().stream().noneMatch(it -> routes.of(it).sends.isEmpty())
        && (spent.isEmpty() || spent.contains(taken))) {
      return false;
    }
    // All bounce, too, if the call's toll alone does not pay for the steps.
    return shapes.apply(taken).toll().isZero();
  }

  /** Whether it may run when no call can set it off again. A timer rings once. */
  boolean isOnlyChance(Proc proc) {
    for (Proc.Receive taker : flow.nesting().takers(proc)) {
      if (taker.persistent()) {
        return mayFollowATimer(proc, Collections.newSetFromMap(new IdentityHashMap<>()))
            || (triggers.outsideCalls(taker).isEmpty()
                && triggers.privateCalls(taker).stream()
                    .flatMap(it -> routes.of(it).sends.stream())
                    .noneMatch(triggers::isForOthers));
      }
    }
    return true;
  }

  private boolean mayFollowATimer(Proc proc, Set<Proc> seen) {
    for (Nesting.Step step : flow.nesting().around(proc)) {
      Proc.Receive taker = step.taker();
      if (taker == null || !seen.add(taker)) {
        continue;
      }
      List<Proc.Send> sends =
          taker.binds().stream().flatMap(it -> routes.of(it).sends.stream()).toList();
      if (sends.stream().anyMatch(it -> it.timeMs() != null)) {
        return true;
      }
      if (taker.persistent()) {
        return taker.binds().size() == 1
            && sends.stream()
                .anyMatch(it -> isPastADeadline(flow, it) || mayFollowATimer(it, seen));
      }
    }
    return false;
  }

  private static boolean isPastADeadline(Flow flow, Proc proc) {
    return flow.nesting().around(proc).stream()
        .anyMatch(it -> it.around() instanceof Proc.Receive && it.branch() == 1);
  }

  /** Whether something waits for a time, and then goes on to more than one activation. */
  static boolean hasLaterWork(Flow flow, Routes routes) {
    return flow.sends().stream().anyMatch(it -> it.timeMs() != null)
        || flow.procs.stream()
            .anyMatch(
                it ->
                    isPastADeadline(flow, it)
                        && (it instanceof Proc.Receive
                            || (it instanceof Proc.Send send
                                && !routes.of(send).listeners.isEmpty())));
  }

  /** Whether a fault that a value causes would keep the state's tokens in for ever. */
  boolean comesAgain(Expr cause, Proc proc) {
    return !choices.canMend(cause, proc)
        || (Sizes.adds(flow, cause)
            && isOfTheStateAlone(((Expr.Apply) cause).operands().getFirst(), proc)
            && !Collections.disjoint(flow.values(cause), filled)
            && paysOutBeside((Expr.Apply) cause, proc));
  }

  /** Whether its path pays from the state, and it does more than replace an entry that was read. */
  private boolean paysOutBeside(Expr.Apply adding, Proc proc) {
    List<Proc> path = new ArrayList<>(List.of(proc));
    for (Nesting.Step step : flow.nesting().around(proc)) {
      if (step.taker() != null) {
        break;
      }
      if (step.around() instanceof Proc.Par par) {
        Terms.forEachInActivation(par, path::add);
      } else {
        path.add(step.around());
      }
    }
    boolean replaces =
        adding.op() == Op.PUT
            && flow.within(List.of(adding.operands().getLast())).stream()
                .noneMatch(it -> it.kind() == Kind.TEXT || it.kind() == Kind.LIST)
            && path.stream()
                .flatMap(it -> Terms.parts(it).stream())
                .anyMatch(it -> reads(it, adding));
    return !replaces
        && path.stream()
            .filter(it -> it instanceof Proc.Deposit || it instanceof Proc.Split)
            .anyMatch(
                it ->
                    isOfTheStateAlone(Proc.operandsOf(it).getFirst(), proc)
                        && takesFromAMessage(it));
  }

  private boolean reads(Expr term, Expr.Apply put) {
    return term instanceof Expr.Apply(_, Op op, List<Expr> operands)
        && (op == Op.GET || op == Op.GET_OR_ELSE)
        && flow.nesting().isSame(operands.get(0), put.operands().get(0))
        && flow.nesting().isSame(operands.get(1), put.operands().get(1));
  }

  private boolean takesFromAMessage(Proc payout) {
    Expr stack = flow.nesting().resolve(Proc.operandsOf(payout).getFirst());
    return !Allowances.isDraw(payout)
        && flow.nesting().takers(payout).stream()
            .flatMap(it -> it.binds().stream())
            .anyMatch(it -> Terms.fieldOf(stack, it) >= 0);
  }

  /** Whether a value comes from the state, and the present call has no bearing on it. */
  private boolean isOfTheStateAlone(Expr value, Proc proc) {
    return !choices.bearOn(value, proc);
  }
}

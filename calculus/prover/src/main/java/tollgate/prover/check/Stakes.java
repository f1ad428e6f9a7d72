package tollgate.prover.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tollgate.kernel.Expr;
import tollgate.kernel.Proc;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Custody;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;
import tollgate.prover.flow.Triggers;

/** What a fault at each place would lose, or keep in for ever, in the words of a refusal. */
final class Stakes {
  private final Flow flow;
  private final Routes routes;
  private final Custody custody;
  private final Triggers triggers;
  private final Chances chances;
  private final Payouts payouts;
  private final Waits waits;
  private final IdentityHashMap<Proc, Optional<String>> captured = new IdentityHashMap<>();

  Stakes(
      Flow flow,
      Routes routes,
      Triggers triggers,
      Chances chances,
      Custody custody,
      Payouts payouts) {
    this.flow = flow;
    this.routes = routes;
    this.custody = custody;
    this.triggers = triggers;
    this.chances = chances;
    this.payouts = payouts;
    this.waits = new Waits(flow, routes, custody, triggers);
  }

  /** Any state or stack that is in hand. */
  Optional<String> heldAt(Proc proc) {
    return custody.at(proc).held().stream().findFirst().map(Stakes::taken);
  }

  /** The tokens in hand that a fault would keep in, if it came on every call. */
  Optional<String> lockedAt(Proc proc) {
    return lockable(custody.at(proc).held(), proc).map(Stakes::taken);
  }

  /** The same, or those that the call would never get to. */
  Optional<String> barredAt(Proc proc) {
    return lockedAt(proc)
        .or(() -> lockable(takenNext(proc), proc).map(it -> "the way to `" + it.name() + "`"));
  }

  private Optional<Route> lockable(Set<Route> state, Proc proc) {
    boolean isReplaceable =
        flow.nesting().takers(proc).stream()
            .anyMatch(it -> flow.successions().callerOf(it) != null);
    // The next upgrade gets the names that the first version keeps, and no others.
    return withTokens(
        state.stream()
            .filter(it -> !isReplaceable || flow.successions().keeperOf(it) == null)
            .collect(Collectors.toCollection(LinkedHashSet::new)));
  }

  private Set<Route> takenNext(Proc proc) {
    return next(proc).stream()
        .flatMap(it -> it instanceof Proc.Receive wait ? wait.binds().stream() : Stream.empty())
        .map(routes::of)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /** What its call would go on to do, in code under it or beside it, and in private contracts. */
  private List<Proc> next(Proc proc) {
    if (flow.nesting().around(proc).stream().noneMatch(it -> it.around() instanceof Proc.Receive)) {
      return List.of();
    }
    Deque<Proc> due = new ArrayDeque<>(List.of(proc));
    flow.nesting().around(proc).stream()
        .takeWhile(it -> !(it.around() instanceof Proc.Receive) && it.quote() == null)
        .map(Nesting.Step::around)
        .filter(Proc.Par.class::isInstance)
        .forEach(due::add);
    List<Proc> found = new ArrayList<>();
    Set<Proc> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    while (!due.isEmpty()) {
      Proc next = due.remove();
      if (!seen.add(next)) {
        continue;
      }
      found.add(next);
      due.addAll(Terms.children(next));
      if (next instanceof Proc.Send send && !triggers.isState(routes.of(send))) {
        due.addAll(routes.of(send).receives());
      }
    }
    return found;
  }

  boolean losesStateWithTokens(Proc proc) {
    return withTokens(lostAt(proc)).isPresent();
  }

  /** What a fault would lose. */
  Optional<String> stakeAt(Proc proc) {
    Set<Route> lost = lostAt(proc);
    return withTokens(lost)
        .map(Stakes::taken)
        .or(() -> othersStack(proc))
        .or(() -> lost.stream().findFirst().map(Stakes::taken))
        .or(() -> unfinishedAt(proc));
  }

  /** With nothing in hand, a fault still loses a payment that is due, or the record of one. */
  private Optional<String> unfinishedAt(Proc proc) {
    if (waits.isTimed(proc) && next(proc).stream().anyMatch(payouts::isOne)) {
      return Optional.of("the only way to a payment");
    }
    return payouts.haveBeenMade(proc) && next(proc).stream().anyMatch(payouts::isARecord)
        ? Optional.of("the record of a payment")
        : Optional.empty();
  }

  boolean followsAPayment(Proc proc) {
    return payouts.haveBeenMade(proc);
  }

  private Set<Route> lostAt(Proc proc) {
    Custody.Place place = custody.at(proc);
    if (chances.isOnlyChance(proc) || payouts.haveBeenMade(proc)) {
      return place.held();
    }
    Set<Route> lost = new LinkedHashSet<>(place.earlier());
    for (Route route : place.held()) {
      if (custody.isState(route)
          ? !chances.goesBack(route, proc)
          : bringsOthersTokens(route, new HashSet<>())) {
        lost.add(route);
      }
    }
    return lost;
  }

  /** Whether a private call may carry tokens that are not its caller's own. They would bounce. */
  private boolean bringsOthersTokens(Route call, Set<Route> seen) {
    return seen.add(call)
        && call.sends.stream()
            .anyMatch(
                send ->
                    othersStack(send).isPresent()
                        || withTokens(custody.at(send).held()).isPresent()
                        || custody.at(send).held().stream()
                            .anyMatch(it -> !custody.isState(it) && bringsOthersTokens(it, seen)));
  }

  private Optional<Route> withTokens(Set<Route> held) {
    return held.stream().filter(it -> custody.isState(it) && holdsTokens(it)).findFirst();
  }

  private boolean holdsTokens(Route route) {
    return route.sorts.contains(Sort.Basic.STACK)
        || route.sends.stream()
            .flatMap(it -> flow.within(it.arguments()).stream())
            .anyMatch(flow::isBox);
  }

  /** A stack that the activation captured, unless it can only be the present caller's own. */
  private Optional<String> othersStack(Proc proc) {
    return flow.nesting().around(proc).stream()
        .filter(it -> it.quote() == null && it.around() instanceof Proc.Receive)
        .findFirst()
        .flatMap(
            it ->
                captured.computeIfAbsent(
                    Terms.children(it.around()).get(it.branch()), body -> othersStack(it, body)));
  }

  private Optional<String> othersStack(Nesting.Step wait, Proc body) {
    Proc.Receive receive = (Proc.Receive) wait.around();
    Set<Integer> stacks = new LinkedHashSet<>();
    Terms.forEachUse(body, stacks::add);
    stacks.removeIf(it -> !routes.isStack(it) && !wrapsAStack(it));
    Terms.forEachProc(receive, inner -> stacks.removeAll(Terms.bound(inner)));
    boolean isPastTheCall = triggers.takesOthersMessages(receive) || waits.mayLast(wait);
    for (Nesting.Step step : flow.nesting().around(receive)) {
      Proc.Receive taker = step.taker();
      if (taker != null && !isPastTheCall && triggers.takesOthersMessages(taker)) {
        // What is bound from this call on is its caller's. What is bound before is another's.
        Terms.forEachProc(taker, inner -> stacks.removeAll(Terms.bound(inner)));
        break;
      }
      isPastTheCall |= waits.mayLast(step);
    }
    return stacks.stream().findFirst().map(it -> "`" + flow.draft().variables().name(it) + "`");
  }

  /** Whether a {@code let} has put a stack in a collection. */
  private boolean wrapsAStack(int variable) {
    return flow.nesting().resolve(new Expr.Var(variable)) instanceof Expr.Apply made
        && flow.nesting()
            .mentions(
                made, it -> it instanceof Expr.Var(int box) && flow.draft().variables().isBox(box));
  }

  private static String taken(Route route) {
    return "what it took from `" + route.name() + "`";
  }
}

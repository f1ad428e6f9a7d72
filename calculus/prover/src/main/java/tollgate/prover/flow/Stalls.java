package tollgate.prover.flow;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Expr;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Terms;

/**
 * Where a call may stop to wait for a time, another program or another call. Any wait may, unless
 * its message is an answer that the call gives itself, or is sure to have been sent, and all code
 * that takes it puts it back with no such wait.
 */
@SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
final class Stalls {
  private final Flow flow;
  private final Routes routes;
  private final Custody custody;
  private final Triggers triggers;
  private final Sequels sequels;

  /** False until it is shown, since waits that need one another may all last. */
  private final IdentityHashMap<Proc.Bind, Boolean> prompt = new IdentityHashMap<>();

  Stalls(Flow flow, Routes routes, Custody custody, Triggers triggers, Sequels sequels) {
    this.flow = flow;
    this.routes = routes;
    this.custody = custody;
    this.triggers = triggers;
    this.sequels = sequels;
  }

  boolean mayStall(Proc proc) {
    return switch (proc) {
      case Proc.Receive wait ->
          wait.deadline() != null || !wait.binds().stream().allMatch(it -> comesAtOnce(it, wait));
      case Proc.Send send ->
          send.timeMs() != null
              || routes.of(send).listeners.stream()
                  .anyMatch(it -> it.receive().persistent() && !hasTheRest(it));
      default -> false;
    };
  }

  /**
   * Whether it waits for a message that only another call sends, or under a key that is neither
   * fixed nor known to the test. That counts whatever {@link #mayStall} finds, since a call can
   * drop an entry in ways that it does not see.
   */
  boolean dependsOnAnotherCall(Proc.Receive wait, Predicate<Expr> isKnown) {
    return !wait.persistent()
        && !wait.binds().stream().allMatch(it -> hasASource(it, wait, isKnown));
  }

  private boolean hasASource(Proc.Bind bind, Proc.Receive wait, Predicate<Expr> isKnown) {
    Route route = routes.of(bind);
    boolean isKept = flow.successions().keeperOf(route) != null;
    if (route.sends.isEmpty()) {
      return isKept;
    }
    if (custody.at(wait).local().containsAll(route.channels) || custody.hasAStandIn(wait, route)) {
      return true;
    }
    return Absences.isKeyed(bind)
        ? Absences.keysOf(bind).stream().allMatch(isKnown.or(flow.trust::isFixed))
        : isKept || route.sends.stream().anyMatch(it -> comesFirst(it, wait));
  }

  /** Whether the other messages of a join are there, when one comes. */
  private boolean hasTheRest(Flow.Listener called) {
    return called.receive().binds().stream()
        .allMatch(it -> it == called.bind() || comesAtOnce(it, called.receive()));
  }

  private boolean comesAtOnce(Proc.Bind bind, Proc.Receive wait) {
    Boolean known = prompt.putIfAbsent(bind, false);
    if (known == null) {
      Route route = routes.of(bind);
      known =
          route.sends.stream().allMatch(it -> it.timeMs() == null)
              && (flow.successions().keeperOf(route) != null || isPrivate(route))
              && (isAnswered(route, wait) || isThere(bind, wait));
      prompt.put(bind, known);
    }
    return known;
  }

  /**
   * Its next version may have it. In a built program a map's stack may also be a missing key's Nil.
   */
  private boolean isPrivate(Route route) {
    return Flow.present(route.channels).stream().allMatch(flow.trust::isOwnName);
  }

  private boolean isAnswered(Route route, Proc.Receive wait) {
    Set<Proc> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    return !route.sends.isEmpty()
        && routes.isClosed(route)
        && custody.at(wait).local().containsAll(route.channels)
        && flow.sends.stream().noneMatch(it -> stores(it, route))
        && route.sends.stream().allMatch(it -> followsAtOnce(route, it, seen));
  }

  /** Whether a send puts a route's name where another call may find it. */
  private boolean stores(Proc.Send send, Route route) {
    return custody.outlastsACall(routes.of(send))
        && !Collections.disjoint(flow.within(send.arguments()), route.channels);
  }

  /** Whether a process runs only in the call that made a route's name, and with no stall since. */
  private boolean followsAtOnce(Route made, Proc proc, Set<Proc> seen) {
    if (!seen.add(proc)) {
      return true;
    }
    for (Nesting.Step step : flow.nesting().around(proc)) {
      Proc.Receive taker = step.taker();
      if (step.around() instanceof Proc.New fresh
          && made.channels.contains(new Value.Name(fresh.slot()))) {
        return true;
      }
      if (step.quote() != null || (taker != null && taker.persistent())) {
        List<Proc> causes = sequels.before(step);
        return !causes.isEmpty()
            && (taker == null || triggers.outsideCalls(taker).isEmpty())
            && causes.stream().allMatch(it -> !mayStall(it) && followsAtOnce(made, it, seen));
      }
      if (step.around() instanceof Proc.Receive wait && mayStall(wait)) {
        return false;
      }
    }
    return false;
  }

  private boolean isThere(Proc.Bind bind, Proc.Receive wait) {
    Route route = routes.of(bind);
    List<Proc.Send> standIns = custody.standInsFor(wait, route);
    boolean hasAStandIn = isSentBeside(wait, it -> isAmong(standIns, it) && matches(it, bind));
    // With a turn in hand, no other call takes the entry that this one has sent.
    return (hasAStandIn && !custody.turnsAt(wait).isEmpty())
        || ((hasAStandIn || isFirstState(bind, wait) || comesWithAnEntry(bind, wait))
            && wait.binds().stream().noneMatch(it -> mayCompete(it, bind))
            && staysThere(bind));
  }

  /** Whether two binds of a join may both need the one message that is sure to be there. */
  private boolean mayCompete(Proc.Bind one, Proc.Bind other) {
    return one != other
        && routes.of(one) == routes.of(other)
        && IntStream.range(0, one.patterns().size())
            .noneMatch(
                i ->
                    one.patterns().get(i) instanceof Pattern.Literal first
                        && other.patterns().get(i) instanceof Pattern.Literal second
                        && !first.equals(second));
  }

  private static boolean isAmong(List<Proc.Send> sends, Proc send) {
    return sends.stream().anyMatch(it -> it == send);
  }

  /** Whether code around a process is sure to make such a send. */
  private boolean isSentBeside(Proc proc, Predicate<Proc.Send> test) {
    return flow.nesting().around(proc).stream().anyMatch(it -> surelySends(it.around(), test));
  }

  private boolean surelySends(Proc proc, Predicate<Proc.Send> test) {
    return sequels.isSure(proc, it -> it instanceof Proc.Send send && test.test(send));
  }

  /** Whether it is sent before any call that leads to the wait, or as soon as its name is made. */
  private boolean isFirstState(Proc.Bind bind, Proc.Receive wait) {
    Route route = routes.of(bind);
    if (flow.successions().keeperOf(route) != null) {
      return bind.patterns().stream().allMatch(Terms::matchesAll);
    }
    Predicate<Proc.Send> isFirst = it -> comesFirst(it, wait) && matches(it, bind);
    List<Proc> makers =
        flow.procs.stream()
            .filter(
                it ->
                    it instanceof Proc.New fresh
                        && route.channels.contains(new Value.Name(fresh.slot())))
            .toList();
    return isSentBeside(wait, isFirst)
        || (!makers.isEmpty() && makers.stream().allMatch(it -> surelySends(it, isFirst)));
  }

  private boolean comesFirst(Proc.Send send, Proc.Receive wait) {
    List<Proc.Receive> own = flow.nesting().takers(send);
    List<Proc.Receive> outer =
        flow.nesting().takers(wait).stream().dropWhile(it -> !it.persistent()).skip(1).toList();
    return own.isEmpty() || outer.stream().anyMatch(it -> it == own.getFirst()) || isBorn(send);
  }

  /** Whether its own activation has made its name. */
  private boolean isBorn(Proc.Send send) {
    return flow.nesting().around(send).stream()
        .takeWhile(it -> !it.leavesTheActivation())
        .anyMatch(
            it ->
                it.around() instanceof Proc.New fresh
                    && send.channel().equals(new Expr.Var(fresh.slot())));
  }

  /** Whether the call has found an entry with its key, and no such entry is added without one. */
  private boolean comesWithAnEntry(Proc.Bind bind, Proc.Receive wait) {
    Expr key = firstKeyOf(bind);
    return Absences.isKeyed(bind)
        && bind.patterns().stream().skip(1).allMatch(Terms::matchesAll)
        && flow.nesting().takers(wait).stream()
            .flatMap(it -> it.binds().stream())
            .filter(it -> key != null && hasKey(it, key))
            .map(routes::of)
            .filter(it -> it != routes.of(bind) && routes.isClosed(it))
            .anyMatch(it -> it.sends.stream().allMatch(send -> isPaired(send, routes.of(bind))));
  }

  private static @Nullable Expr firstKeyOf(Proc.Bind bind) {
    return bind.patterns().isEmpty() ? null : Terms.matched(bind.patterns().getFirst());
  }

  private boolean hasKey(Proc.Bind bind, Expr key) {
    Expr own = firstKeyOf(bind);
    return own != null && flow.nesting().isSame(own, key);
  }

  /** Whether an entry is only put back, or its activation sends one with its key on a route. */
  private boolean isPaired(Proc.Send entry, Route other) {
    Expr key = entry.arguments().getFirst();
    Predicate<Proc.Send> isItsPair =
        it -> routes.of(it) == other && flow.nesting().isSame(it.arguments().getFirst(), key);
    return flow.nesting().takers(entry).stream()
            .flatMap(it -> it.binds().stream())
            .anyMatch(it -> routes.of(it) == routes.of(entry) && hasKey(it, key))
        || flow.nesting().around(entry).stream()
            .takeWhile(it -> !it.leavesTheActivation())
            .flatMap(it -> custody.sentBy(it.around()).stream())
            .anyMatch(isItsPair);
  }

  /** Whether all code that takes such a message puts back another, with no stall. */
  private boolean staysThere(Proc.Bind bind) {
    Route route = routes.of(bind);
    return (!route.sends.isEmpty() && route.sends.stream().allMatch(Proc.Send::persistent))
        || route.listeners.stream().allMatch(it -> it.bind().peek() || putsBack(it, bind));
  }

  private boolean putsBack(Flow.Listener taker, Proc.Bind awaited) {
    Proc body = taker.receive().body().proc();
    Predicate<Proc> isDone =
        proc ->
            proc instanceof Proc.Retire
                || custody.sentBy(proc).stream()
                    .anyMatch(it -> replaces(it, taker.bind(), awaited));
    return sequels.isSure(body, isDone)
        && sequels.of(List.of(body), isDone).stream()
            .filter(isDone.negate())
            .noneMatch(it -> mayStall(it) && sequels.of(it).stream().anyMatch(isDone));
  }

  /** Whether a send matches what is awaited, if the message that was taken did. */
  private boolean replaces(Proc.Send send, Proc.Bind taken, Proc.Bind awaited) {
    return routes.of(send) == routes.of(awaited)
        && IntStream.range(0, awaited.patterns().size())
            .allMatch(
                i -> {
                  Pattern pattern = awaited.patterns().get(i);
                  Expr sent = send.arguments().get(i);
                  // A key is a different value in each call.
                  return custody.isAsTaken(sent, taken, i)
                      || (!(pattern instanceof Pattern.Same) && matches(sent, pattern));
                });
  }

  private boolean matches(Proc.Send send, Proc.Bind bind) {
    return routes.of(send) == routes.of(bind)
        && IntStream.range(0, bind.patterns().size())
            .allMatch(i -> matches(send.arguments().get(i), bind.patterns().get(i)));
  }

  /** Whether it is sure to. */
  private boolean matches(Expr sent, Pattern pattern) {
    Expr value = Terms.matched(pattern);
    return switch (pattern) {
      case Pattern.And(Pattern left, Pattern right) -> matches(sent, left) && matches(sent, right);
      case Pattern.Type type -> flow.isWithin(sent, Kind.valueOf(type.name()));
      case Pattern.Compound tuple when tuple.form() == Pattern.Form.TUPLE ->
          flow.isWithin(sent, Kind.TUPLE) && tuple.items().stream().allMatch(Terms::matchesAll);
      default -> value == null ? Terms.matchesAll(pattern) : flow.nesting().isSame(value, sent);
    };
  }
}

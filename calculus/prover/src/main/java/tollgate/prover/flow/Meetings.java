package tollgate.prover.flow;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Data;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Terms;

/** Whether a message and a receive are sure to meet. What is left waiting may go home. */
@SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
final class Meetings {
  private final Flow flow;
  private final Routes routes;
  private final Triggers triggers;
  private final Map<Value, Proc> makers = new HashMap<>();

  Meetings(Flow flow, Routes routes) {
    this.flow = flow;
    this.routes = routes;
    this.triggers = new Triggers(flow, routes, _ -> false);
    for (Proc proc : flow.procs) {
      if (proc instanceof Proc.New fresh) {
        makers.put(new Value.Name(fresh.slot()), fresh);
      }
    }
  }

  /** Whether every path comes to such a process, if its receives fire and no contract is called. */
  static boolean always(Proc proc, Predicate<Proc> test) {
    if (Terms.isUnreachable(proc) || test.test(proc)) {
      return true;
    }
    List<Proc> children =
        Terms.children(hasBothBools(proc) ? proc : Terms.orElse(proc, () -> Proc.NIL));
    Predicate<Proc> leadsThere =
        it ->
            (it instanceof Proc.Receive receive && receive.persistent())
                ? test.test(it)
                : always(it, test);
    return proc instanceof Proc.Par
        ? children.stream().anyMatch(leadsThere)
        : !children.isEmpty() && children.stream().allMatch(leadsThere);
  }

  private static boolean hasBothBools(Proc proc) {
    return Terms.patterns(proc)
        .containsAll(
            List.of(
                new Pattern.Literal(new Data.Bool(true)),
                new Pattern.Literal(new Data.Bool(false))));
  }

  /** Whether a receive may still be waiting after the run that parked it. */
  boolean mayTakeLong(Proc.Receive wait) {
    return wait.binds().stream()
        .anyMatch(
            it ->
                !routes.isClosed(routes.of(it))
                    || routes.of(it).sends.stream().anyMatch(send -> send.timeMs() != null)
                    || !isSureToCome(it, wait));
  }

  /** Whether it may come to wait for what nothing can send. */
  boolean mayBeForgotten(Proc.Receive wait) {
    return wait.binds().stream().anyMatch(it -> mayNeverCome(it, wait));
  }

  private boolean mayNeverCome(Proc.Bind bind, Proc.Receive wait) {
    Route route = routes.of(bind);
    return routes.isClosed(route) && !isSureToCome(bind, wait) && !staysInReach(route, route.sends);
  }

  /** Whether a message may still be there after the run that sent it. */
  boolean mayWait(Route route) {
    return route.sends.stream().anyMatch(it -> it.timeMs() != null)
        || route.receives().stream()
            .noneMatch(it -> it.persistent() && it.binds().size() == 1 && isSureToTake(it, route));
  }

  /** Whether it may be left where nothing can take it. */
  boolean mayBeForgotten(Route route) {
    return routes.isClosed(route)
        && !staysInReach(route, route.receives())
        && route.receives().stream()
            .noneMatch(
                it ->
                    isSureToTake(it, route)
                        && empties(it, route)
                        && (it.persistent() || !refills(it, route)));
  }

  /** Whether nothing is left on a route once a receive has fired. */
  boolean empties(Proc.Receive receive, Route route) {
    return takesAny(receive, route) && (receive.persistent() || holdsOne(route));
  }

  /** Whether it is state, or gets one first message each time that its name is made. */
  private boolean holdsOne(Route route) {
    List<Proc.Send> first =
        route.sends.stream()
            .filter(
                send -> flow.nesting().takers(send).stream().noneMatch(it -> takesAny(it, route)))
            .toList();
    return triggers.isState(route)
        || (first.size() == 1
            && route.channels.stream()
                .map(makers::get)
                .allMatch(it -> it != null && contractOf(it) == contractOf(first.getFirst())));
  }

  private boolean refills(Proc.Receive receive, Route route) {
    return route.sends.stream()
        .anyMatch(send -> flow.nesting().takers(send).stream().anyMatch(it -> it == receive));
  }

  /** Whether its names outlive all calls, and a contract holds one of some users of them. */
  private boolean staysInReach(Route route, List<? extends Proc> users) {
    return route.channels.stream()
            .allMatch(
                it ->
                    !flow.isBox(it) && makers.containsKey(it) && contractOf(makers.get(it)) == null)
        && users.stream().anyMatch(it -> contractOf(it) != null);
  }

  private @Nullable Proc contractOf(Proc proc) {
    return (proc instanceof Proc.Receive receive && receive.persistent())
        ? proc
        : flow.nesting().takers(proc).stream()
            .filter(Proc.Receive::persistent)
            .findFirst()
            .orElse(null);
  }

  /** Whether it is parked wherever the name is made, matches every message, and can fire. */
  private boolean isSureToTake(Proc.Receive receive, Route route) {
    for (Value name : route.channels) {
      Proc maker = makers.get(name);
      if (maker == null || flow.isBox(name) || !always(maker, it -> it == receive)) {
        return false;
      }
    }
    return takesAny(receive, route)
        && receive.binds().stream()
            .noneMatch(it -> routes.of(it) != route && mayNeverCome(it, receive))
        && flow.nesting().takers(receive).stream().noneMatch(this::mayBeForgotten);
  }

  private boolean takesAny(Proc.Receive receive, Route route) {
    return receive.binds().stream().anyMatch(it -> routes.of(it).equals(route) && matchesAll(it));
  }

  /** Whether any message will do, no rival uses it up, and one is sure to be sent or answered. */
  private boolean isSureToCome(Proc.Bind bind, Proc.Receive wait) {
    Route route = routes.of(bind);
    return matchesAll(bind)
        && (route.receives().size() == 1 || staysInReach(route, route.sends))
        && (isSentBeside(wait, route)
            || route.sends.stream()
                .flatMap(it -> flow.nesting().takers(it).stream().limit(1))
                .anyMatch(
                    it ->
                        alwaysSends(it, route)
                            && it.binds().stream()
                                .allMatch(call -> isSentBeside(wait, routes.of(call)))));
  }

  private boolean isSentBeside(Proc.Receive wait, Route route) {
    return flow.nesting().around(wait).stream().anyMatch(it -> alwaysSends(it.around(), route));
  }

  private boolean alwaysSends(Proc scope, Route route) {
    return always(scope, it -> it instanceof Proc.Send send && routes.of(send) == route);
  }

  private static boolean matchesAll(Proc.Bind bind) {
    return bind.patterns().stream().allMatch(Terms::matchesAll);
  }
}

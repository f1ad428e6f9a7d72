package tollgate.prover.flow;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Nesting;

/** Which code another party can set off, and which of a program's own messages are its state. */
@SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
public final class Triggers {
  private final Flow flow;
  private final Routes routes;
  private final Nesting nesting;
  private final Predicate<Nesting.Step> vouches;
  private final Map<Route, Boolean> state = new HashMap<>();

  /** The routes of the sends, and the quotes of the {@code *x}s, that others can set off. */
  private final Set<Object> setOff = Collections.newSetFromMap(new IdentityHashMap<>());

  /**
   * Finds them.
   *
   * @param vouches whether the code in a branch runs on the program's own authority
   */
  public Triggers(Flow flow, Routes routes, Predicate<Nesting.Step> vouches) {
    this.flow = flow;
    this.routes = routes;
    this.nesting = flow.nesting();
    this.vouches = vouches;
    flow.escaped.stream()
        .flatMap(it -> it instanceof Value.Code code ? Stream.of(code.quote) : Stream.empty())
        .forEach(setOff::add);
    for (int before = -1; before < setOff.size(); ) {
      before = setOff.size();
      for (Proc proc : flow.procs) {
        if (proc instanceof Proc.Send send && !isSentForOthers(routes.of(send))) {
          setOff.addAll(isForOthers(send) ? List.of(routes.of(send)) : List.of());
        } else if (proc instanceof Proc.Eval eval && isForOthers(eval)) {
          setOff.addAll(flow.quotes(eval.code()));
        }
      }
    }
  }

  boolean isSentForOthers(Route route) {
    return setOff.contains(route);
  }

  public boolean isForOthers(Proc proc) {
    return firstByOthers(proc) != null;
  }

  /** The innermost receive or quote around a process by which another party can set it off. */
  public Nesting.@Nullable Step firstByOthers(Proc proc) {
    for (Nesting.Step step : nesting.around(proc)) {
      if (vouches.test(step)) {
        return null;
      }
      Proc.Receive taker = step.taker();
      if (taker == null ? setOff.contains(step.quote()) : takesOthersMessages(taker)) {
        return step;
      }
    }
    return null;
  }

  /** The binds on private names on which others' calls may come. */
  public List<Proc.Bind> privateCalls(Proc.Receive receive) {
    boolean isContract = receive.persistent() && receive.binds().size() == 1;
    return receive.binds().stream()
        .filter(it -> isClosed(it) && isSentForOthers(routes.of(it)))
        .filter(it -> isContract || !isState(it))
        .toList();
  }

  /** The binds on which other deployments may call. An answer is no call, nor is kept state. */
  public List<Proc.Bind> outsideCalls(Proc.Receive receive) {
    return receive.binds().stream()
        .filter(it -> !isClosed(it) && (receive.persistent() || !isAnswer(it)))
        .filter(it -> flow.successions().keeperOf(routes.of(it)) == null)
        .toList();
  }

  public boolean takesOthersMessages(Proc.Receive receive) {
    if (!privateCalls(receive).isEmpty() || !outsideCalls(receive).isEmpty()) {
      return true;
    }
    // With nothing else to wait for, it is set off by whoever writes the state.
    return nesting.takers(receive).isEmpty()
        && receive.binds().stream().map(routes::of).anyMatch(this::isSentForOthers)
        && receive.binds().stream().map(routes::of).noneMatch(this::isOwnSignal);
  }

  private boolean isOwnSignal(Route route) {
    return !isSentForOthers(route)
        && route.sends.stream()
            .anyMatch(it -> it.timeMs() != null || !nesting.takers(it).isEmpty());
  }

  private boolean isClosed(Proc.Bind bind) {
    return routes.isClosed(routes.of(bind));
  }

  private boolean isAnswer(Proc.Bind bind) {
    return flow.values(bind.channel()).stream().allMatch(flow.trust::isOwnName);
  }

  /** Whether only the root, and code that has first taken a message there, sends on its name. */
  private boolean isState(Proc.Bind bind) {
    return bind.peek() || isState(routes.of(bind));
  }

  /** Whether a message there sets off a contract, or a repeating join whose state it is not. */
  public boolean isCall(Route route) {
    return route.receives().stream()
        .anyMatch(it -> Keepers.isContract(it) || (it.persistent() && !isState(route)));
  }

  public boolean isState(Route route) {
    return state.computeIfAbsent(
        route,
        _ ->
            route.channels.stream().anyMatch(flow::isBox)
                || followsTaking(route, route, new HashSet<>()));
  }

  private boolean followsTaking(Route sent, Route taken, Set<Route> seen) {
    return !seen.add(sent)
        || (routes.isClosed(sent)
            && sent.sends.stream().allMatch(it -> followsTaking(it, taken, seen)));
  }

  private boolean followsTaking(Proc.Send send, Route taken, Set<Route> seen) {
    List<Proc.Receive> takers = nesting.takers(send);
    return takers.isEmpty()
        || takers.stream()
            .flatMap(it -> it.binds().stream())
            .anyMatch(it -> !it.peek() && routes.of(it) == taken)
        || (takers.getLast().binds().size() == 1
            && followsTaking(routes.of(takers.getLast().binds().getFirst()), taken, seen));
  }
}

package tollgate.prover.flow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;

/**
 * Objects to the two ways of asking for a keyed entry in which calls that overlap get a wrong
 * answer: it seems missing while another call has it, or one call takes another's empty entry.
 */
@SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
public final class Absences {
  private static final String ADVICE =
      "Let each call that uses these entries take a turn first, with `for (<- turn)`, and put it back last, but before any wait for another call. Meanwhile learn that an entry is missing by sending an empty one, as examples/large/registry.rho does. Or put one entry back before looking for the next. To accept the risk, add --allow-faults.";

  private final Flow flow;
  private final Routes routes;
  private final Custody custody;
  private final Waits waits;

  private Absences(Flow flow, Routes routes) {
    this.flow = flow;
    this.routes = routes;
    this.custody = new Custody(flow, routes);
    this.waits = new Waits(flow, routes, custody, new Triggers(flow, routes, _ -> false));
  }

  public static void check(Flow flow, Routes routes) {
    List<Flow.Listener> keyed =
        flow.listeners.stream()
            .filter(it -> isKeyed(it.bind()))
            .filter(
                it ->
                    flow.nesting().takers(it.receive()).stream().anyMatch(Proc.Receive::persistent))
            .toList();
    if (!keyed.isEmpty()) {
      Absences absences = new Absences(flow, routes);
      keyed.forEach(absences::checkStandIn);
      keyed.stream()
          .filter(it -> absences.isALookUp(it.receive()))
          .map(it -> routes.of(it.bind()))
          .distinct()
          .forEach(absences::checkLookUps);
    }
  }

  private static boolean isKeyed(Proc.Bind bind) {
    List<Integer> keys = new ArrayList<>();
    bind.patterns().forEach(it -> Terms.forEachUse(it, keys::add));
    return !keys.isEmpty();
  }

  private boolean isALookUp(Proc proc) {
    return proc instanceof Proc.Receive wait
        && wait.deadline() != null
        && flow.nesting().resolve(wait.deadline().timeMs()) instanceof Expr.Apply time
        && time.op() == Op.NOW;
  }

  private void checkStandIn(Flow.Listener taker) {
    Route route = routes.of(taker.bind());
    boolean hasATurn =
        custody.at(taker.receive()).stillHeld().stream()
            .filter(custody::isState)
            .anyMatch(it -> it.binds().stream().noneMatch(Absences::isKeyed));
    // A join merges two entries, or waits for something else.
    if (!hasATurn
        && custody.isState(route)
        && taker.receive().binds().size() == 1
        && custody.standInsFor(taker.receive(), route).stream()
            // An entry that is put by for later asks nothing.
            .filter(it -> longWaitsAround(it) == longWaitsAround(taker.receive()))
            .anyMatch(it -> !custody.differ(taker.bind().patterns(), it.arguments(), true))) {
      throw objection(
          taker.receive(), "another call may take the entry that this one has sent on `%s`", route);
    }
  }

  private long longWaitsAround(Proc proc) {
    return flow.nesting().around(proc).stream()
        .filter(it -> waits.mayLast(it) || awaitsAKey(it.taker()))
        .count();
  }

  private boolean awaitsAKey(Proc.@Nullable Receive wait) {
    return wait != null && !isALookUp(wait) && wait.binds().stream().anyMatch(Absences::isKeyed);
  }

  /** A look-up that finds nothing waits for the next cut, and other calls go on meanwhile. */
  private void checkLookUps(Route entries) {
    List<Proc> owing = new ArrayList<>();
    for (Flow.Listener taker : entries.listeners) {
      List<Proc> branches = Terms.children(taker.receive());
      owing.addAll(taker.bind().peek() ? List.of() : branches.subList(0, 1));
      owing.addAll(isALookUp(taker.receive()) ? branches.subList(1, 2) : List.of());
    }
    for (Proc proc : reach(owing, it -> sendsOn(it, entries) ? List.of() : next(it))) {
      if (proc instanceof Proc.Receive wait
          && isALookUp(wait)
          && reach(List.of(wait), this::next).stream()
              .anyMatch(it -> sendsAnother(it, entries, wait))) {
        throw objection(
            wait,
            "while this waits, other calls may find an entry of `%s` missing which is in hand, or has yet to be added",
            entries);
      }
    }
  }

  /** Whether a process sends an entry that is not the one which a wait looks for. */
  private boolean sendsAnother(Proc proc, Route entries, Proc.Receive wait) {
    return proc instanceof Proc.Send send
        && routes.of(send) == entries
        && wait.binds().stream()
            .filter(it -> routes.of(it) == entries)
            .allMatch(it -> custody.differ(it.patterns(), send.arguments(), true));
  }

  private boolean sendsOn(Proc proc, Route route) {
    Set<Route> sent = new HashSet<>();
    custody.addSent(proc, sent);
    return sent.contains(route);
  }

  /** What is inside a process, or is set off by it as a private call or an answer. */
  private List<Proc> next(Proc proc) {
    if (proc instanceof Proc.Send send && !custody.isState(routes.of(send))) {
      return routes.of(send).receives().stream().map(it -> it.body().proc()).toList();
    }
    return Terms.children(proc);
  }

  private static List<Proc> reach(List<Proc> from, Function<Proc, List<Proc>> next) {
    List<Proc> found = new ArrayList<>();
    Set<Proc> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Deque<Proc> due = new ArrayDeque<>(from); !due.isEmpty(); ) {
      Proc proc = due.remove();
      if (seen.add(proc)) {
        found.add(proc);
        due.addAll(next.apply(proc));
      }
    }
    return found;
  }

  private static Objection objection(Proc.Receive where, String how, Route route) {
    return new Objection("caller-can-fault", where.at(), how.replace("%s", route.name()), ADVICE);
  }
}

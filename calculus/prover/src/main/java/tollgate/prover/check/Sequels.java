package tollgate.prover.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Expr;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Custody;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;
import tollgate.prover.flow.Triggers;

/**
 * What a call may go on to: the code inside a process, and its private calls, answers and quotes.
 */
final class Sequels {
  private final Flow flow;
  private final Routes routes;
  private final Custody custody;
  private final Triggers triggers;

  Sequels(Flow flow, Routes routes, Custody custody, Triggers triggers) {
    this.flow = flow;
    this.routes = routes;
    this.custody = custody;
    this.triggers = triggers;
  }

  /** A process, and all that it leads to. */
  List<Proc> of(Proc proc) {
    return of(List.of(proc), _ -> false);
  }

  /** The same for several, but nothing beyond those that pass a test. */
  List<Proc> of(List<Proc> from, Predicate<Proc> isLast) {
    List<Proc> found = new ArrayList<>();
    Set<Proc> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Deque<Proc> due = new ArrayDeque<>(from); !due.isEmpty(); ) {
      Proc proc = due.remove();
      if (seen.add(proc)) {
        found.add(proc);
        due.addAll(isLast.test(proc) ? List.of() : next(proc));
      }
    }
    return found;
  }

  /** Whether each way through a process comes to one that passes a test, once its waits end. */
  boolean isSure(Proc from, Predicate<Proc> test) {
    return isSure(from, test, Sequels::repeats);
  }

  /** The same, by no way that leads through a barred process. */
  boolean isSure(Proc from, Predicate<Proc> test, Predicate<Proc> isBarred) {
    List<Proc> open = new ArrayList<>(of(List.of(from), test.or(isBarred)).reversed());
    // A loop is taken to end, so it is sure if each way out of it is.
    Set<Proc> unsure = Collections.newSetFromMap(new IdentityHashMap<>());
    open.removeIf(it -> test.test(it) || Terms.isUnreachable(it));
    for (int before = -1; before < unsure.size(); ) {
      before = unsure.size();
      open.stream().filter(it -> isBarred.test(it) || isUnsure(it, unsure)).forEach(unsure::add);
    }
    return !unsure.contains(from);
  }

  private static boolean repeats(Proc proc) {
    return proc instanceof Proc.Receive wait && wait.persistent();
  }

  private boolean isUnsure(Proc proc, Set<Proc> unsure) {
    List<Proc> next = next(proc);
    return switch (proc) {
      case Proc.Par _ -> unsure.containsAll(next);
      case Proc.Send send
          when custody.outlastsACall(routes.of(send)) && !triggers.isCall(routes.of(send)) ->
          true;
      case Proc.Match match when Terms.mayFindNoCase(match) -> true;
      default -> next.isEmpty() || next.stream().anyMatch(unsure::contains);
    };
  }

  /** What the calls that come to a process may do as well, on the way and beside it. */
  List<Proc> beside(Proc proc) {
    return beside(proc, _ -> false);
  }

  /** The same, but nothing beyond those that pass a test. */
  List<Proc> beside(Proc proc, Predicate<Proc> isLast) {
    Set<Proc> way = Collections.newSetFromMap(new IdentityHashMap<>());
    List<Proc> others = new ArrayList<>();
    for (Deque<Proc> due = new ArrayDeque<>(List.of(proc)); !due.isEmpty(); ) {
      Proc inner = due.remove();
      List<Nesting.Step> around = flow.nesting().around(inner);
      if (way.add(inner) && around.stream().anyMatch(Nesting.Step::leavesTheActivation)) {
        Nesting.Step step = around.getFirst();
        others.addAll(step.around() instanceof Proc.Par par ? par.parts() : List.of());
        due.addAll(before(step));
      }
    }
    return of(others, isLast.or(way::contains)).stream().filter(it -> !way.contains(it)).toList();
  }

  /** The processes that lead straight to a step's inner one, in the same call. */
  private List<Proc> before(Nesting.Step step) {
    if (step.quote() != null) {
      return flow.procs.stream()
          .filter(it -> it instanceof Proc.Eval eval && runs(eval, step.quote()))
          .toList();
    }
    Proc.Receive taker = step.taker();
    if (taker == null || !taker.persistent()) {
      return List.of(step.around());
    }
    return taker.binds().stream()
        .map(routes::of)
        .filter(triggers::isCall)
        .<Proc>flatMap(it -> it.sends.stream())
        .toList();
  }

  @SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
  private boolean runs(Proc.Eval eval, Expr.@Nullable Quote quote) {
    return flow.quotes(eval.code()).stream().anyMatch(it -> it == quote);
  }

  private List<Proc> next(Proc proc) {
    return switch (proc) {
      case Proc.Send send when setsOff(routes.of(send)) ->
          routes.of(send).receives().stream().map(it -> it.body().proc()).toList();
      case Proc.Eval eval -> flow.quotes(eval.code()).stream().map(it -> it.body().proc()).toList();
      default -> Terms.children(proc);
    };
  }

  boolean setsOff(Route route) {
    return !custody.isState(route) || custody.isAnswer(route) || triggers.isCall(route);
  }
}

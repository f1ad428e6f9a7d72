package tollgate.prover.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import tollgate.kernel.Expr;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Routes;
import tollgate.prover.flow.Triggers;

/** Finds what a caller brought and the program kept, so that it may serve a later call. */
final class KeptValues {
  /**
   * A term that a variable gets its value from, where it stands, and whether that outlasts a call
   * on the way.
   */
  private record Source(Expr term, Proc place, boolean isKept) {}

  private final Flow flow;
  private final Routes routes;
  private final Triggers triggers;
  private final Map<Integer, Proc> binders = new HashMap<>();
  private final Map<Integer, List<Source>> sources = new HashMap<>();

  KeptValues(Flow flow, Routes routes, Triggers triggers, BiPredicate<Proc, Proc> areOfOneCall) {
    this.flow = flow;
    this.routes = routes;
    this.triggers = triggers;
    for (Proc proc : flow.procs) {
      if (proc instanceof Proc.Match match) {
        Source target = new Source(match.target(), match, false);
        match.cases().stream()
            .flatMap(it -> Terms.binders(it.pattern()).stream())
            .forEach(it -> binders.put(it, match));
        match.cases().forEach(it -> note(Terms.binders(it.pattern()), target));
      }
    }
    for (Flow.Listener listener : flow.listeners) {
      Proc.Bind bind = listener.bind();
      bind.patterns().stream()
          .flatMap(it -> Terms.binders(it).stream())
          .forEach(it -> binders.put(it, listener.receive()));
      Proc body = Terms.children(listener.receive()).getFirst();
      boolean isState = triggers.isState(routes.of(bind));
      for (Proc.Send send : routes.of(bind).sends) {
        if (flow.reaches(send, bind)) {
          boolean isKept = isState || !areOfOneCall.test(send, body);
          for (int i = 0; i < bind.patterns().size(); i++) {
            note(
                Terms.binders(bind.patterns().get(i)),
                new Source(send.arguments().get(i), send, isKept));
          }
        }
      }
    }
  }

  private void note(Iterable<Integer> variables, Source source) {
    variables.forEach(it -> sources.computeIfAbsent(it, _ -> new ArrayList<>()).add(source));
  }

  boolean mayBeOne(Expr value, Proc user) {
    Set<Integer> seen = new HashSet<>();
    for (Deque<Source> due = new ArrayDeque<>(List.of(new Source(value, user, false)));
        !due.isEmpty(); ) {
      Source next = due.remove();
      if (flow.within(List.of(next.term())).stream().noneMatch(Flow::isFromCaller)) {
        continue;
      }
      if (next.isKept()
          || (next.term() instanceof Expr.Var(int slot) && isCaptured(slot, next.place()))) {
        return true;
      }
      if (next.term() instanceof Expr.Apply apply) {
        heldBy(apply).forEach(it -> due.add(new Source(it, next.place(), false)));
      } else if (next.term() instanceof Expr.Var(int slot) && seen.add(slot)) {
        due.addAll(sources.getOrDefault(slot, List.of()));
      }
    }
    return false;
  }

  /** Whether a receive in a variable's scope holds it for the messages of other calls. */
  @SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
  private boolean isCaptured(int variable, Proc place) {
    Proc binder = binders.get(variable);
    Predicate<Proc> isInScope =
        proc -> flow.nesting().around(proc).stream().anyMatch(it -> it.around() == binder);
    return flow.nesting().takers(place).stream()
        .filter(isInScope)
        .anyMatch(
            taker ->
                !triggers.outsideCalls(taker).isEmpty()
                    || triggers.privateCalls(taker).stream()
                        .flatMap(it -> routes.of(it).sends.stream())
                        .anyMatch(it -> !isInScope.test(it) && triggers.isForOthers(it)));
  }

  /** An index or a key only picks a value. */
  private List<Expr> heldBy(Expr.Apply apply) {
    List<Expr> operands = apply.operands();
    return switch (flow.op(apply)) {
      case GET, NTH, SLICE, TAKE, DELETE, DIFF -> List.of(operands.getFirst());
      case GET_OR_ELSE -> List.of(operands.getFirst(), operands.getLast());
      default -> operands;
    };
  }
}

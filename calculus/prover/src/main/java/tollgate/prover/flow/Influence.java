package tollgate.prover.flow;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import tollgate.kernel.Expr;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Terms;

/** Follows some fields of messages into the state, and from there to what they decide. */
final class Influence {
  private final Flow flow;
  private final Routes routes;
  private final Custody custody;

  /** The variables that the fields bear on. */
  private final Set<Integer> reached = new HashSet<>();

  /** Those of them that they reach by way of the state. */
  private final Set<Integer> stored = new HashSet<>();

  /** The receives whose patterns test such a field of the state. */
  private final Set<Flow.Listener> choosy = Collections.newSetFromMap(new IdentityHashMap<>());

  Influence(Flow flow, Routes routes, Custody custody) {
    this.custody = custody;
    this.routes = routes;
    this.flow = flow;
  }

  void add(Route route, int field) {
    add(route, field, false);
  }

  /** The same, for a field whose tests count at once. */
  void addAsStored(Route route, int field) {
    add(route, field, true);
  }

  private void add(Route route, int field, boolean wasStored) {
    boolean isStored = wasStored || custody.outlastsACall(route);
    for (Flow.Listener listener : route.listeners) {
      Pattern pattern = listener.bind().patterns().get(field);
      add(pattern, isStored);
      if (isStored && Waits.asksForAValue(List.of(pattern))) {
        choosy.add(listener);
      }
    }
  }

  private void add(Pattern pattern, boolean isStored) {
    List<Integer> values =
        Terms.binders(pattern).stream().filter(it -> !routes.isStack(it)).toList();
    reached.addAll(values);
    stored.addAll(isStored ? values : List.of());
  }

  /** The branches, receives, splits and deposits whose outcome they have a say in. */
  Stream<Proc> tests() {
    for (int before = 0; before < reached.size() + stored.size(); ) {
      before = reached.size() + stored.size();
      flow.procs.forEach(this::spread);
    }
    return Stream.concat(
        flow.listeners.stream().filter(choosy::contains).map(Flow.Listener::receive),
        flow.procs.stream()
            .filter(it -> decides(it) && Terms.uses(it).stream().anyMatch(stored::contains)));
  }

  private void spread(Proc proc) {
    if (proc instanceof Proc.Match match && uses(match.target(), reached)) {
      Terms.patterns(match).forEach(it -> add(it, uses(match.target(), stored)));
    } else if (proc instanceof Proc.Send send) {
      for (int i = 0; i < send.arguments().size(); i++) {
        if (uses(send.arguments().get(i), reached)) {
          add(routes.of(send), i, uses(send.arguments().get(i), stored));
        }
      }
    }
  }

  private static boolean decides(Proc proc) {
    return proc instanceof Proc.Match match
        ? match.cases().size() > 1 || Waits.asksForAValue(Terms.patterns(match))
        : proc instanceof Proc.If
            || proc instanceof Proc.Receive
            || proc instanceof Proc.Split
            || proc instanceof Proc.Deposit;
  }

  private static boolean uses(Expr expr, Set<Integer> variables) {
    List<Expr> parts = new ArrayList<>();
    Terms.forEachPart(expr, parts::add);
    return parts.stream()
        .anyMatch(it -> it instanceof Expr.Var(int slot) && variables.contains(slot));
  }
}

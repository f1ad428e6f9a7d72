package tollgate.prover.flow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Terms;

/** Follows a value back through {@code let}s and private messages, to the terms that made it. */
final class Origins {
  /** An expression, and the process that works it out. */
  record Site(Expr expr, Proc proc) {
    Site operand(int index) {
      return new Site(((Expr.Apply) expr).operands().get(index), proc);
    }
  }

  private final Flow flow;

  /** Where each variable gets its values, if all of those places are in sight. */
  private final Map<Integer, List<Site>> sources = new HashMap<>();

  /** The fields that were tested for the sort Nat. */
  private final Set<Expr> naturals = new HashSet<>();

  Origins(Flow flow, Routes routes) {
    this.flow = flow;
    for (Proc proc : flow.procs) {
      if (proc instanceof Proc.Match match) {
        Terms.bound(match).forEach(it -> sources.put(it, List.of(new Site(match.target(), match))));
      }
    }
    for (Flow.Listener listener : flow.listeners) {
      Proc.Bind bind = listener.bind();
      List<Proc.Send> sends =
          flow.senders(bind).stream().filter(it -> flow.reaches(it, bind)).toList();
      for (int i = 0; i < bind.patterns().size(); i++) {
        if (routes.of(bind).sort(i) == Sort.Basic.NAT) {
          Terms.wholeBinders(bind.patterns().get(i)).forEach(it -> naturals.add(new Expr.Var(it)));
        }
        if (!routes.isClosed(routes.of(bind))) {
          continue;
        }
        int field = i;
        List<Site> sent =
            sends.stream().map(it -> new Site(it.arguments().get(field), it)).toList();
        Terms.wholeBinders(bind.patterns().get(i)).forEach(it -> sources.put(it, sent));
      }
    }
  }

  /** The terms that may have made a value. A variable among them is an input, or is not known. */
  List<Site> of(Site site) {
    return of(site, _ -> false);
  }

  /** The same, but for the values that pass a test anywhere on their way. */
  List<Site> of(Site site, Predicate<Site> isSettled) {
    List<Site> found = new ArrayList<>();
    Set<Integer> seen = new HashSet<>();
    for (Deque<Site> due = new ArrayDeque<>(List.of(site)); !due.isEmpty(); ) {
      Site next = due.remove();
      if (isSettled.test(next)) {
        continue;
      }
      if (next.expr() instanceof Expr.Var(int variable) && sources.containsKey(variable)) {
        due.addAll(seen.add(variable) ? sources.get(variable) : List.of());
      } else {
        found.add(next);
      }
    }
    return found;
  }

  boolean isOfSortNat(Expr expr) {
    return naturals.contains(expr) || flow.isWithin(expr, Kind.NAT);
  }

  /** Whether no call has any bearing on a value: the deployment alone gives it. */
  boolean isFixed(Site site) {
    return of(site).stream().allMatch(it -> flow.trust.isFixed(it.expr()));
  }

  /** The terms that may have made a map's values, or nothing if some are not in sight. */
  Optional<List<Site>> entries(Site map) {
    List<Site> found = new ArrayList<>();
    Set<Expr> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Deque<Site> due = new ArrayDeque<>(of(map)); !due.isEmpty(); ) {
      Site next = due.remove();
      if (next.expr() instanceof Expr.Const(Data.MapOf literal)) {
        literal
            .entries()
            .forEach(it -> found.add(new Site(new Expr.Const(it.value()), next.proc())));
      } else if (next.expr() instanceof Expr.Apply it
          && (it.op() == Op.PUT || it.op() == Op.DELETE)) {
        found.addAll(it.op() == Op.PUT ? List.of(next.operand(2)) : List.of());
        due.addAll(seen.add(it) ? of(next.operand(0)) : List.of());
      } else {
        return Optional.empty();
      }
    }
    return Optional.of(found);
  }
}

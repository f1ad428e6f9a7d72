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
import java.util.Set;
import java.util.function.Predicate;
import tollgate.kernel.Expr;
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

  /** The value that a pattern took each of these variables out of. */
  private final Map<Expr, Site> wholes = new HashMap<>();

  /** The fields that were tested for the sort Nat. */
  private final Set<Expr> naturals = new HashSet<>();

  Origins(Flow flow, Routes routes) {
    this.flow = flow;
    for (Proc proc : flow.procs) {
      if (proc instanceof Proc.Match match) {
        Terms.bound(match).forEach(it -> sources.put(it, List.of(new Site(match.target(), match))));
        match.cases().stream()
            .flatMap(it -> Terms.binders(it.pattern()).stream())
            .forEach(it -> wholes.put(new Expr.Var(it), new Site(match.target(), match)));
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

  /** Whether the deployment alone gives each value that it may be. */
  boolean isOneOfFixed(Site site) {
    return of(site).stream().allMatch(it -> flow.trust.isFixed(it.expr()));
  }

  /** Whether the deployment alone gives it, or each value that it may have been taken out of. */
  boolean isGiven(Site site) {
    Set<Expr> seen = new HashSet<>();
    for (Deque<Site> due = new ArrayDeque<>(List.of(site)); !due.isEmpty(); ) {
      Expr next = due.remove().expr();
      Site whole = next instanceof Expr.Var ? wholes.get(next) : null;
      if (whole != null) {
        due.addAll(seen.add(next) ? of(whole) : List.of());
      } else if (!flow.trust.isFixed(next)) {
        return false;
      }
    }
    return true;
  }

  /** Whether no call has any bearing on a value, not even by a choice among fixed ones. */
  boolean isFixed(Site site) {
    return isOneOfFixed(site) && of(site).stream().map(Site::expr).distinct().count() <= 1;
  }

  /** The terms of some kind that a term's operands were made by, and their operands in turn. */
  List<Site> beneath(Site whole, Predicate<Site> isOfKind) {
    List<Site> found = new ArrayList<>();
    Set<Expr> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    for (int next = -1; next < found.size(); next++) {
      Site each = next < 0 ? whole : found.get(next);
      for (int i = 0; i < ((Expr.Apply) each.expr()).operands().size(); i++) {
        of(each.operand(i)).stream()
            .filter(it -> isOfKind.test(it) && seen.add(it.expr()))
            .forEach(found::add);
      }
    }
    return found;
  }
}

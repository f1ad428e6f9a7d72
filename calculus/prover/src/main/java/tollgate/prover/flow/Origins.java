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
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Expr;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Terms;

/** Follows a value back through patterns and private messages, to the terms that made it. */
public final class Origins {
  /** An expression, and the process that works it out. */
  public record Site(Expr expr, Proc proc) {
    public Site operand(int index) {
      return new Site(((Expr.Apply) expr).operands().get(index), proc);
    }

    @SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
    public boolean isSameTerm(Site other) {
      return expr == other.expr;
    }

    public List<Site> operands() {
      return ((Expr.Apply) expr).operands().stream().map(it -> new Site(it, proc)).toList();
    }
  }

  /** Collections can nest without end, so a longer path into one is not followed. */
  private static final int PATH_MAX = 8;

  private final Flow flow;

  /** Where each variable gets its values, if all of those places are in sight. */
  private final Map<Integer, List<Site>> sources = new HashMap<>();

  /** The same, for the variables inside compound patterns. */
  private final Map<Integer, List<Part>> parts = new HashMap<>();

  /** The value that a pattern took each of these variables out of. */
  private final Map<Expr, Site> wholes = new HashMap<>();

  /** The fields that were tested for the sort Nat. */
  private final Set<Expr> naturals = new HashSet<>();

  private final IdentityHashMap<Expr, List<Site>> behind = new IdentityHashMap<>();

  public Origins(Flow flow, Routes routes) {
    this.flow = flow;
    for (Proc proc : flow.procs) {
      if (proc instanceof Proc.Match match) {
        Terms.bound(match).forEach(it -> sources.put(it, List.of(new Site(match.target(), match))));
        match.cases().stream()
            .flatMap(it -> Terms.binders(it.pattern()).stream())
            .forEach(it -> wholes.put(new Expr.Var(it), new Site(match.target(), match)));
        match
            .cases()
            .forEach(it -> noteParts(it.pattern(), List.of(new Site(match.target(), match))));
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
        noteParts(bind.patterns().get(i), sent);
      }
    }
  }

  private void noteParts(Pattern pattern, List<Site> matched) {
    Part.forEachIn(
        pattern,
        List.of(),
        (variable, path) ->
            parts.put(variable, matched.stream().map(it -> new Part(it, path)).toList()));
  }

  /** The terms that may have made a value. A variable among them is an input, or is not known. */
  public List<Site> of(Site site) {
    return of(site, _ -> false);
  }

  /** The same, but for the values that pass a test anywhere on their way. */
  public List<Site> of(Site site, Predicate<Site> isSettled) {
    return follow(site, isSettled, false);
  }

  /** The same, and for what is read from a collection, the terms that made what was put in. */
  public List<Site> behind(Site site) {
    return site.expr() instanceof Expr.Var || Part.isRead(site.expr())
        ? behind.computeIfAbsent(site.expr(), _ -> follow(site, _ -> false, true))
        : List.of(site);
  }

  /** A part of a term, and the variable or the read that it is being followed for. */
  private record Lead(Part part, Site asked) {}

  private List<Site> follow(Site site, Predicate<Site> isSettled, boolean entersReads) {
    List<Site> found = new ArrayList<>();
    Set<Expr> unknown = Collections.newSetFromMap(new IdentityHashMap<>());
    Set<List<Object>> seen = new HashSet<>();
    Deque<Lead> due = new ArrayDeque<>(List.of(new Lead(new Part(site, List.of()), site)));
    while (!due.isEmpty()) {
      flow.termsFollowed++;
      Lead lead = due.remove();
      Part part = lead.part();
      boolean isWhole = part.path().isEmpty();
      Site asked = isWhole ? part.whole() : lead.asked();
      Expr term = part.whole().expr();
      if (isWhole && isSettled.test(asked)) {
        continue;
      }
      List<Part> before = null;
      if (term instanceof Expr.Var(int variable)) {
        before = before(variable, part);
        if (before != null && !seen.add(List.of(variable, part.path()))) {
          continue;
        }
      } else if (!isWhole || (entersReads && Part.isRead(term))) {
        before = part.before(flow);
      }
      if (before != null && part.path().size() <= PATH_MAX) {
        before.forEach(it -> due.add(new Lead(it, asked)));
      } else if (isWhole || unknown.add(asked.expr())) {
        found.add(asked);
      }
    }
    return found;
  }

  private @Nullable List<Part> before(int variable, Part part) {
    if (sources.containsKey(variable)) {
      return sources.get(variable).stream().map(it -> new Part(it, part.path())).toList();
    }
    return parts.containsKey(variable)
        ? parts.get(variable).stream().map(part::within).toList()
        : null;
  }

  /** The values that an origin holds some of: its operands, or what a pattern took it from. */
  public List<Site> contentsOf(Site origin) {
    if (origin.expr() instanceof Expr.Var(int variable)) {
      return parts.getOrDefault(variable, List.of()).stream().map(Part::whole).toList();
    }
    if (!(origin.expr() instanceof Expr.Apply apply) || apply.operands().isEmpty()) {
      return List.of();
    }
    return switch (flow.op(apply)) {
      case GET, NTH, SLICE, TAKE, DELETE, DIFF -> List.of(origin.operand(0));
      case GET_OR_ELSE -> List.of(origin.operand(0), origin.operand(2));
      default -> origin.operands();
    };
  }

  boolean isOfSortNat(Expr expr) {
    return naturals.contains(expr) || flow.isWithin(expr, Kind.NAT);
  }

  /** Whether the deployment alone gives each value that it may be. */
  public boolean isOneOfFixed(Site site) {
    return of(site).stream().allMatch(it -> flow.trust.isFixed(it.expr()));
  }

  /** Whether the deployment alone gives it, or each value that it may have been taken out of. */
  public boolean isGiven(Site site) {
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
  public boolean isFixed(Site site) {
    return isOneOfFixed(site) && of(site).stream().map(Site::expr).distinct().count() <= 1;
  }

  /**
   * The terms of some kind that a value was made by, and those that made their operands in turn.
   */
  public List<Site> beneath(List<Site> values, Predicate<Site> isOfKind) {
    List<Site> found = new ArrayList<>();
    Set<Expr> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Deque<Site> due = new ArrayDeque<>(values); !due.isEmpty(); ) {
      for (Site origin : behind(due.remove())) {
        if (seen.add(origin.expr()) && isOfKind.test(origin)) {
          found.add(origin);
          due.addAll(contentsOf(origin));
        }
      }
    }
    return found;
  }
}

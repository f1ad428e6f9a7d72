package tollgate.prover.draft;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Expr;
import tollgate.kernel.Limits;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;

/** What stands around each process of a draft, and so what is known where it runs. */
@SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
public final class Nesting {
  /**
   * One process around another.
   *
   * @param branch the index of the child that leads there, if no quote does
   * @param quote the one among its operands that does
   */
  public record Step(Proc around, int branch, Expr.@Nullable Quote quote) {
    /** The receive whose messages the inner process has got, if this step enters its body. */
    public Proc.@Nullable Receive taker() {
      return quote == null && branch == 0 && around instanceof Proc.Receive it ? it : null;
    }

    /** Whether the inner process may run at a later time than the outer one. */
    public boolean leavesTheActivation() {
      return quote != null || around instanceof Proc.Receive || around instanceof Proc.Fund;
    }
  }

  /** A test that has come out true: one of {@code == != < <=}, or a {@code contains}. */
  public record Fact(Op op, Expr left, Expr right) {}

  private final IdentityHashMap<Proc, Step> steps = new IdentityHashMap<>();
  private final Map<Expr, Expr> definitions = new HashMap<>();

  public Nesting(Proc root) {
    Terms.forEachProc(root, this::note);
  }

  private void note(Proc proc) {
    List<Proc> children = Terms.children(proc);
    for (int i = 0; i < children.size(); i++) {
      steps.put(children.get(i), new Step(proc, i, null));
    }
    for (Expr part : Terms.parts(proc)) {
      if (part instanceof Expr.Quote quote) {
        steps.put(quote.body().proc(), new Step(proc, -1, quote));
      }
    }
    if (proc instanceof Proc.Match match) {
      Terms.bound(match).forEach(it -> definitions.put(new Expr.Var(it), match.target()));
    }
  }

  /** The innermost first. */
  public List<Step> around(Proc proc) {
    List<Step> all = new ArrayList<>();
    for (Step step = steps.get(proc); step != null; step = steps.get(step.around())) {
      all.add(step);
    }
    return all;
  }

  /** The receives in whose bodies a process stands, the innermost first. */
  public List<Proc.Receive> takers(Proc proc) {
    return around(proc).stream().map(Step::taker).filter(Objects::nonNull).toList();
  }

  /** What a {@code let} or a {@code match} bound a variable to. Anything else stays as it is. */
  public Expr resolve(Expr expr) {
    Expr defined = expr instanceof Expr.Var ? definitions.get(expr) : null;
    return defined == null ? expr : resolve(defined);
  }

  /** Whether some part of an expression passes a test, or of what its variables were bound to. */
  public boolean mentions(Expr value, Predicate<Expr> test) {
    return mentions(value, test, _ -> true);
  }

  /** The same, looking only inside some terms. */
  public boolean mentions(Expr value, Predicate<Expr> test, Predicate<Expr> isEntered) {
    Set<Expr> seen = new HashSet<>();
    for (Deque<Expr> due = new ArrayDeque<>(List.of(value)); !due.isEmpty(); ) {
      Expr part = due.remove();
      if (test.test(part)) {
        return true;
      }
      switch (part) {
        case Expr.Var _ when seen.add(part) -> due.add(resolve(part));
        case Expr.Apply apply when isEntered.test(part) -> due.addAll(apply.operands());
        case Expr.Matches matches -> due.add(matches.target());
        default -> {}
      }
    }
    return false;
  }

  /** Whether two expressions have one value wherever both are in scope. */
  public boolean isSame(Expr one, Expr other) {
    Expr first = resolve(one);
    Expr second = resolve(other);
    if (first == second || !(first instanceof Expr.Apply a && second instanceof Expr.Apply b)) {
      return first == second || (!(first instanceof Expr.Quote) && first.equals(second));
    }
    // One with no operands, such as the time or the caller, depends on where it is worked out.
    return a.op() == b.op()
        && !a.operands().isEmpty()
        && a.operands().size() == b.operands().size()
        && IntStream.range(0, a.operands().size())
            .allMatch(i -> isShallowlySame(a.operands().get(i), b.operands().get(i)));
  }

  /** Following every {@code let} on both sides could take exponential time. */
  private boolean isShallowlySame(Expr one, Expr other) {
    return (one instanceof Expr.Var && other instanceof Expr.Var)
        ? resolve(one) == resolve(other) || resolve(one).equals(resolve(other))
        : isSame(one, other);
  }

  /** What the tests around a process have shown. */
  public List<Fact> facts(Proc proc) {
    return around(proc).stream().flatMap(it -> facts(it).stream()).toList();
  }

  /** What is shown by going into one branch. */
  public List<Fact> facts(Step step) {
    List<Fact> facts = new ArrayList<>();
    if (step.quote() == null && step.around() instanceof Proc.If branch) {
      addFacts(branch.condition(), step.branch() == 0, facts);
    } else if (step.quote() == null && step.around() instanceof Proc.Match match) {
      for (int i = 0; i <= step.branch(); i++) {
        Expr value = Terms.matched(match.cases().get(i).pattern());
        if (value != null) {
          facts.add(new Fact(i == step.branch() ? Op.EQUAL : Op.NOT_EQUAL, match.target(), value));
        }
      }
    }
    return facts;
  }

  /** Adds what follows if a condition has a value. */
  public void addFacts(Expr condition, boolean holds, List<Fact> facts) {
    if (!(resolve(condition) instanceof Expr.Apply(_, Op op, List<Expr> operands))
        || operands.isEmpty()
        || facts.size() > Limits.NESTING_MAX) {
      return;
    }
    Expr a = operands.getFirst();
    Expr b = operands.getLast();
    switch (op) {
      case NOT -> addFacts(a, !holds, facts);
      case AND, OR -> {
        // A named condition is followed only at the top, so that no chain of them multiplies.
        boolean bothDo = holds == (op == Op.AND);
        for (Expr side : bothDo ? operands : List.<Expr>of()) {
          if (!(side instanceof Expr.Var && isConnective(resolve(side)))) {
            addFacts(side, holds, facts);
          }
        }
      }
      case EQUAL -> facts.add(new Fact(holds ? Op.EQUAL : Op.NOT_EQUAL, a, b));
      case NOT_EQUAL -> facts.add(new Fact(holds ? Op.NOT_EQUAL : Op.EQUAL, a, b));
      case LESS -> facts.add(less(a, b, holds));
      case GREATER -> facts.add(less(b, a, holds));
      case LESS_OR_EQUAL -> facts.add(less(b, a, !holds));
      case GREATER_OR_EQUAL -> facts.add(less(a, b, !holds));
      case CONTAINS -> facts.addAll(holds ? List.of(new Fact(op, a, b)) : List.of());
      default -> {}
    }
  }

  private static boolean isConnective(Expr expr) {
    return expr instanceof Expr.Apply it && Set.of(Op.AND, Op.OR, Op.NOT).contains(it.op());
  }

  private static Fact less(Expr a, Expr b, boolean holds) {
    return holds ? new Fact(Op.LESS, a, b) : new Fact(Op.LESS_OR_EQUAL, b, a);
  }
}

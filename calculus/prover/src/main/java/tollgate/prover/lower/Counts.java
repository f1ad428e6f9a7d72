package tollgate.prover.lower;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import tollgate.kernel.Body;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;

/**
 * Places the counts of stacks in collections. Other code can empty such an item during any wait,
 * and it may be Nil until it is tested. So each activation counts it anew, as late as it can, but
 * before it takes the tokens out.
 */
final class Counts {
  /** What leaves an item as it is. */
  private static final Set<Op> LOOKS = Set.of(Op.STACK_COUNT, Op.EQUAL, Op.NOT_EQUAL);

  private final Lowering lowering;

  Counts(Lowering lowering) {
    this.lowering = lowering;
  }

  boolean isItem(Expr stack) {
    return stack instanceof Expr.Var(int variable)
        && lowering.rewrites.isItem(lowering.variables.at(variable));
  }

  /** Gives each count a {@code let} of its own. */
  Proc place(Proc body) {
    return lowering.rewrites.hasItems() ? place(body, Map.of()) : body;
  }

  private Proc place(Proc proc, Map<Expr, Integer> outer) {
    Map<Expr, Integer> counts = new LinkedHashMap<>(outer);
    List<Expr.Apply> opened = new ArrayList<>();
    for (Expr.Apply count : dueAt(proc)) {
      Expr item = count.operands().getFirst();
      if (!counts.containsKey(item)) {
        counts.put(item, lowering.variables.add("the count", count.at()));
        opened.add(count);
      }
    }
    List<Proc> children = new ArrayList<>();
    for (Proc child : Terms.children(proc)) {
      boolean isLater =
          proc instanceof Proc.Receive || (proc instanceof Proc.Fund && children.isEmpty());
      children.add(place(child, isLater ? Map.of() : counts));
    }
    List<Expr> operands =
        Proc.operandsOf(proc).stream().map(it -> named(it, counts, outer)).toList();
    Proc result = Terms.withChildren(Terms.withOperands(proc, operands), children);
    for (Expr.Apply count : opened.reversed()) {
      int variable = Objects.requireNonNull(counts.get(count.operands().getFirst()));
      result = Terms.let(count.at(), count, variable, result);
    }
    return result;
  }

  /** What a process counts itself, or what one of its parts counts that another is sure to use. */
  private List<Expr.Apply> dueAt(Proc proc) {
    if (!(proc instanceof Proc.Par par)) {
      return countsIn(proc);
    }
    List<Expr.Apply> counted = new ArrayList<>();
    Terms.forEachInActivation(par, it -> counted.addAll(countsIn(it)));
    Set<Expr> sure = new HashSet<>();
    for (Proc part : counted.isEmpty() ? List.<Proc>of() : par.parts()) {
      if (!(part instanceof Proc.If || part instanceof Proc.Match)) {
        sure.addAll(Terms.parts(part));
      }
    }
    counted.removeIf(it -> !sure.contains(it.operands().getFirst()) && !followsTaking(it, par));
    return counted;
  }

  /**
   * Whether a part before the count's may take the item, so that the count must come before both.
   */
  @SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
  private boolean followsTaking(Expr.Apply count, Proc.Par par) {
    Expr item = count.operands().getFirst();
    boolean mayBeTaken = false;
    for (Proc part : par.parts()) {
      List<Expr> parts = new ArrayList<>();
      Terms.forEachInActivation(part, it -> parts.addAll(Terms.parts(it)));
      if (parts.stream().anyMatch(it -> it == count)) {
        Terms.forEachInActivation(
            mayBeTaken ? part : Proc.NIL,
            it -> {
              if (it instanceof Proc.If
                  || (it instanceof Proc.Match match && match.cases().size() > 1)) {
                requireUntested(count, withoutCounts(Proc.operandsOf(it).getFirst()), Map.of());
              }
            });
        return mayBeTaken;
      }
      long looks =
          parts.stream()
              .filter(
                  it ->
                      it instanceof Expr.Apply apply
                          && LOOKS.contains(apply.op())
                          && apply.operands().contains(item))
              .count();
      mayBeTaken |= Collections.frequency(parts, item) > looks;
    }
    return false;
  }

  private Expr withoutCounts(Expr expr) {
    return expr instanceof Expr.Apply it
        ? new Expr.Apply(
            it.at(),
            it.op(),
            isCount(it) ? List.of() : it.operands().stream().map(this::withoutCounts).toList())
        : expr;
  }

  private List<Expr.Apply> countsIn(Proc proc) {
    return Terms.parts(proc).stream().filter(this::isCount).map(Expr.Apply.class::cast).toList();
  }

  private boolean isCount(Expr expr) {
    return expr instanceof Expr.Apply(_, Op op, List<Expr> operands)
        && op == Op.STACK_COUNT
        && isItem(operands.getFirst());
  }

  private Expr named(Expr expr, Map<Expr, Integer> counts, Map<Expr, Integer> earlier) {
    return switch (expr) {
      case Expr.Apply it when isCount(it) ->
          new Expr.Var(Objects.requireNonNull(counts.get(it.operands().getFirst())));
      case Expr.Apply it -> {
        List<Expr> operands =
            it.operands().stream().map(each -> named(each, counts, earlier)).toList();
        if (it.op() == Op.AND || it.op() == Op.OR) {
          Terms.forEachPart(
              it.operands().getLast(), part -> requireUntested(part, operands.getFirst(), earlier));
        }
        yield new Expr.Apply(it.at(), it.op(), operands);
      }
      case Expr.Matches it ->
          new Expr.Matches(it.at(), named(it.target(), counts, earlier), it.pattern());
      case Expr.Quote it ->
          new Expr.Quote(
              it.at(), it.cost(), new Body(List.of(), place(it.body().proc(), Map.of())));
      case Expr.Var _, Expr.Const _ -> expr;
    };
  }

  /** A test cannot guard a count that must be made before it. */
  private void requireUntested(Expr part, Expr test, Map<Expr, Integer> earlier) {
    if (part instanceof Expr.Apply count
        && isCount(count)
        && !earlier.containsKey(count.operands().getFirst())) {
      Terms.forEachPart(
          test,
          it -> {
            if (it.equals(count.operands().getFirst())
                || (it instanceof Expr.Apply apply && apply.op() == Op.CONTAINS)) {
              throw new Objection(
                  "stack-misuse",
                  count.at(),
                  "this stack in a collection would have to be counted before the test of whether it is there",
                  "Test that in an `if` of its own, and count it and use it inside.");
            }
          });
    }
  }
}

package tollgate.prover.flow;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import tollgate.kernel.Body;
import tollgate.kernel.Expr;
import tollgate.kernel.Linear;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Keeping;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;
import tollgate.prover.draft.Variables;

/** Writes the code that takes, splits or counts the stack in one of the {@link Boxes}. */
final class Openings {
  final List<Proc.Receive> receives = new ArrayList<>();

  private final Flow flow;
  private final Variables variables;

  Openings(Flow flow) {
    this.flow = flow;
    this.variables = flow.draft.variables();
  }

  /** Runs some code with an item's tokens in a variable, and leaves its box empty. */
  Proc taken(Proc original, int at, Expr item, int variable, Proc use) {
    return opened(
        original, at, item, (box, stack) -> emptying(at, box, Terms.let(at, stack, variable, use)));
  }

  /** Whether a split that finds too few tokens has a path on which it does not move them. */
  static boolean mayLeave(Proc.Split split) {
    List<Proc> paths = new ArrayList<>();
    onEachPath(
        split.tooFew(),
        split.slot(),
        it -> it,
        (end, _) -> {
          paths.add(end);
          return end;
        });
    return !paths.isEmpty();
  }

  /** On each such path the item stays in its box. */
  Proc split(Proc original, Proc.Split split) {
    int at = split.at();
    return opened(
        original,
        at,
        split.stack(),
        (box, stack) ->
            pastSplit(
                Terms.withOperands(split, List.of(stack, split.amount())),
                split.slot(),
                use -> emptying(at, box, use),
                (end, left) -> new Proc.Par(List.of(end, send(at, box, left)))));
  }

  private static Proc pastSplit(
      Proc split, int whole, UnaryOperator<Proc> moving, BiFunction<Proc, Expr, Proc> leaving) {
    List<Proc> branches = Terms.children(split);
    return Terms.withChildren(
        split,
        List.of(
            moving.apply(branches.getFirst()),
            onEachPath(branches.getLast(), whole, moving, leaving)));
  }

  /** Rewrites each path through an activation once: where it moves a stack, or ends without. */
  private static Proc onEachPath(
      Proc proc, int stack, UnaryOperator<Proc> moving, BiFunction<Proc, Expr, Proc> leaving) {
    Expr variable = new Expr.Var(stack);
    if (!Terms.mayMove(proc, stack)) {
      return leaving.apply(proc, variable);
    }
    if (proc instanceof Proc.Split split && split.stack().equals(variable)) {
      return pastSplit(split, split.slot(), moving, leaving);
    }
    List<Proc> children = new ArrayList<>(Terms.children(proc));
    if (proc instanceof Proc.Par) {
      Proc mover =
          children.stream().filter(it -> Terms.mayMove(it, stack)).findFirst().orElseThrow();
      children.set(children.indexOf(mover), onEachPath(mover, stack, moving, leaving));
      return Terms.withChildren(proc, children);
    }
    if (Terms.moves(Proc.operandsOf(proc), stack)
        || proc instanceof Proc.Receive
        || proc instanceof Proc.Fund) {
      return moving.apply(proc);
    }
    children.replaceAll(it -> onEachPath(it, stack, moving, leaving));
    return Terms.orElse(
        Terms.withChildren(proc, children), () -> leaving.apply(Proc.NIL, variable));
  }

  private static Proc emptying(int at, Expr box, Proc use) {
    return new Proc.Par(List.of(send(at, box, new Expr.Apply(at, Op.STACK_EMPTY, List.of())), use));
  }

  /** Counting a box's tokens puts them back, unless the same activation goes on to take them. */
  Proc counted(Proc original, Proc.Match let, Expr.Apply count) {
    Proc.Case only = let.cases().getFirst();
    return opened(
        original,
        count.at(),
        count.operands().getFirst(),
        (box, stack) -> {
          Proc body =
              new Keeping(
                      it -> opens(it, count.operands().getFirst()),
                      it -> alreadyOpen((Proc.Match) it, stack),
                      () -> send(count.at(), box, stack))
                  .in(only.body());
          return new Proc.Match(
              let.at(),
              new Expr.Apply(count.at(), Op.STACK_COUNT, List.of(stack)),
              List.of(new Proc.Case(only.pattern(), body)));
        });
  }

  private boolean opens(Proc proc, Expr item) {
    return proc instanceof Proc.Match match
        && match.target().equals(item)
        && Terms.bound(match).stream().anyMatch(variables::isBox);
  }

  /** The code of an opening, for a stack that is in hand. */
  private static Proc alreadyOpen(Proc.Match opening, Expr stack) {
    Proc.Receive take = (Proc.Receive) opening.cases().getFirst().body();
    Proc body = Terms.let(take.at(), stack, Terms.bound(take).getFirst(), take.body().proc());
    return Terms.withChildren(opening, List.of(body));
  }

  /** Runs some code on a box and its stack. That is a new activation, so some code may not. */
  private Proc opened(Proc original, int at, Expr item, BiFunction<Expr, Expr, Proc> use) {
    if (flow.isTried(original) || asksForCaller(original)) {
      throw new Objection(
          "stack-misuse",
          at,
          "a stack cannot be taken out of a collection under `try`, or before `caller()` is read",
          "Keep one message for each entry, with its key first: `escrows!(id, s)`. Take one out with `for (@=id, @s <- escrows) { ... } until now() else { ... }`.");
    }
    int box = variables.addBox(at);
    int stack = variables.addTakenItem(at);
    variables.declare(stack, Sort.Basic.STACK);
    Proc.Bind bind =
        new Proc.Bind(new Expr.Var(box), Shape.plain(1), List.of(new Pattern.Bind(stack)), false);
    Proc body = use.apply(new Expr.Var(box), new Expr.Var(stack));
    receives.add(
        new Proc.Receive(at, List.of(bind), false, Linear.ZERO, new Body(List.of(), body), null));
    return new Proc.Match(
        at, item, List.of(new Proc.Case(new Pattern.Bind(box), receives.getLast())));
  }

  static boolean asksForCaller(Proc proc) {
    List<Expr> parts = new ArrayList<>();
    Terms.forEachInActivation(proc, inner -> parts.addAll(Terms.parts(inner)));
    return parts.stream().anyMatch(it -> it instanceof Expr.Apply apply && apply.op() == Op.CALLER);
  }

  static Proc send(int at, Expr box, Expr stack) {
    return new Proc.Send(at, box, Shape.plain(1), List.of(stack));
  }
}

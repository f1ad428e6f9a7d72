package tollgate.prover.flow;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;
import tollgate.prover.draft.Variables;

/**
 * Lets a collection hold stacks, which the kernel's values cannot. Each waits in a <b>box</b>, a
 * new name with one message, and the collection holds that name. Using an item as a stack takes
 * what is in its box and leaves the box empty. A box that no value names any more is out of reach,
 * so the machine sends its tokens home.
 */
public final class Boxes {
  private static final Set<Op> COLLECTING =
      Set.of(Op.LIST, Op.TUPLE, Op.SET, Op.MAP, Op.PUT, Op.INSERT);

  private final Flow flow;
  private final Routes routes;
  private final Variables variables;
  private final Predicate<Expr> isStack;
  private final Openings openings;

  private Boxes(Flow flow, Map<Integer, ChannelType> imports) {
    this.flow = flow;
    this.routes = Routes.of(flow, false);
    this.variables = flow.draft.variables();
    this.openings = new Openings(flow);
    flow.procs.forEach(this::forgetItemsSorts);
    this.isStack = Sorts.stacks(flow, routes, imports);
  }

  /** Whether a stack in a collection could be what an objection is to. */
  public static boolean mayHelp(Objection objection) {
    return Set.of("stack-misuse", "sort-mismatch").contains(objection.code());
  }

  /** The flow of the same program with boxes. It has none if it puts no stack in a collection. */
  public static Flow add(Flow plain, Map<Integer, ChannelType> imports) {
    Boxes boxes = new Boxes(plain, imports);
    if (plain.procs.stream().noneMatch(boxes::collectsStack)) {
      return plain;
    }
    Flow flow = Flow.of(plain.draft.withBody(boxes.rewrite(plain.draft.body())));
    boxes.check(flow);
    return flow;
  }

  /** Where the items are bound that a program counts. */
  public static List<Integer> countedItems(Flow plain, Map<Integer, ChannelType> imports) {
    Boxes boxes = new Boxes(plain, imports);
    if (plain.procs.stream().noneMatch(boxes::collectsStack)) {
      return List.of();
    }
    return plain.procs.stream()
        .flatMap(it -> Terms.parts(it).stream())
        .filter(boxes::countsItem)
        .map(it -> (Expr.Var) ((Expr.Apply) it).operands().getFirst())
        .map(it -> boxes.variables.at(it.slot()))
        .toList();
  }

  private boolean countsItem(Expr expr) {
    return expr instanceof Expr.Apply count
        && count.op() == Op.STACK_COUNT
        && !isStack.test(count.operands().getFirst());
  }

  /** A use as a stack declares a variable one, but what a pattern takes out of a value is a box. */
  private void forgetItemsSorts(Proc proc) {
    for (Pattern pattern : Terms.patterns(proc)) {
      List<Integer> fields = proc instanceof Proc.Receive ? Terms.wholeBinders(pattern) : List.of();
      Terms.binders(pattern).stream()
          .filter(it -> !fields.contains(it))
          .forEach(variables::forgetStack);
    }
  }

  private boolean collectsStack(Proc proc) {
    return Terms.parts(proc).stream()
        .anyMatch(
            it ->
                it instanceof Expr.Apply apply
                    && COLLECTING.contains(flow.op(apply))
                    && apply.operands().stream().anyMatch(isStack));
  }

  private void check(Flow boxed) {
    for (Proc.Receive opening : openings.receives) {
      if (boxed.values(opening.binds().getFirst().channel()).isEmpty()) {
        throw new Objection(
            "stack-misuse",
            opening.at(),
            "a stack is needed here",
            "Use `draw(purse, amount)`, or `()` for the empty stack.");
      }
    }
    for (Value value : boxed.escaped) {
      if (value instanceof Value.Name(int box) && variables.isBox(box)) {
        throw new Objection(
            "stack-misuse",
            variables.at(box),
            "this stack is in a collection that another deployment can get, and could empty",
            "Send the stack as a field of its own.");
      }
    }
  }

  private Proc rewrite(Proc proc) {
    Proc inner =
        Terms.withChildren(proc, Terms.children(proc).stream().map(this::rewrite).toList());
    if (inner instanceof Proc.Match let
        && let.target() instanceof Expr.Apply count
        && countsItem(count)) {
      return openings.counted(proc, let, count);
    }
    if (inner instanceof Proc.Split split
        && !isStack.test(split.stack())
        && Openings.mayLeave(split)) {
      return openings.split(proc, split);
    }
    Operands operands = new Operands(proc);
    return operands.around(
        switch (inner) {
          case Proc.Send it ->
              new Proc.Send(
                  it.at(),
                  it.channel(),
                  it.shape(),
                  IntStream.range(0, it.arguments().size())
                      .mapToObj(
                          i ->
                              operands.of(
                                  it.at(),
                                  it.arguments().get(i),
                                  routes.of(it).sort(i) == Sort.Basic.STACK))
                      .toList(),
                  it.persistent(),
                  it.timeMs());
          case Proc.Match it ->
              new Proc.Match(it.at(), operands.of(it.at(), it.target(), false), it.cases());
          case Proc.Deposit it ->
              new Proc.Deposit(it.at(), operands.of(it.at(), it.stack(), true), it.address());
          case Proc.Split it ->
              new Proc.Split(
                  it.at(),
                  operands.of(it.at(), it.stack(), true),
                  it.amount(),
                  it.slot(),
                  it.enough(),
                  it.tooFew());
          default -> inner;
        });
  }

  /** The operands of one process, and the boxes that must be made or opened before it runs. */
  private final class Operands {
    private final Proc original;
    private final List<UnaryOperator<Proc>> before = new ArrayList<>();

    Operands(Proc original) {
      this.original = original;
    }

    Expr of(int at, Expr expr, boolean wantsStack) {
      Expr inner =
          expr instanceof Expr.Apply apply && apply.op() != Op.STACK_COUNT ? inside(apply) : expr;
      return wantsStack && !isStack.test(expr) ? takenOut(at, inner) : inner;
    }

    private Expr inside(Expr.Apply apply) {
      int stacks = apply.op() == Op.STACK_JOIN ? 2 : apply.op() == Op.STACK_REHOME ? 1 : 0;
      List<Expr> operands = new ArrayList<>();
      for (Expr operand : apply.operands()) {
        Expr inner = of(apply.at(), operand, operands.size() < stacks);
        operands.add(
            COLLECTING.contains(flow.op(apply)) && isStack.test(operand)
                ? boxed(apply.at(), inner)
                : inner);
      }
      return new Expr.Apply(apply.at(), apply.op(), operands);
    }

    private Expr boxed(int at, Expr stack) {
      int box = variables.addBox(at);
      before.add(
          proc ->
              new Proc.New(
                  box,
                  List.of(ChannelType.PLAIN),
                  new Proc.Par(List.of(Openings.send(at, new Expr.Var(box), stack), proc))));
      return new Expr.Var(box);
    }

    private Expr takenOut(int at, Expr item) {
      int taken = variables.add("the stack", at);
      before.add(proc -> openings.taken(original, at, item, taken, proc));
      return new Expr.Var(taken);
    }

    Proc around(Proc proc) {
      Proc result = proc;
      for (UnaryOperator<Proc> wrap : before.reversed()) {
        result = wrap.apply(result);
      }
      return result;
    }
  }
}

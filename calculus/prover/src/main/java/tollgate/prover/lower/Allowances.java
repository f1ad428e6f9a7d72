package tollgate.prover.lower;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import tollgate.kernel.Body;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Limits;
import tollgate.kernel.Linear;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.kernel.Sort;
import tollgate.kernel.Steps;
import tollgate.prover.draft.Keeping;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;

/**
 * Writes out {@code draw(purse, amount, total)}. The total is debited at acceptance and waits on a
 * name of its own. The block {@code P} in which the draw stands becomes:
 *
 * <pre>{@code
 * for (@left <- pot) {
 *   split left at amount into due, rest { pot!(rest) | P }
 *   else { pot!(left) | emit("...") | the state that P had in hand }
 * }
 * }</pre>
 *
 * <p>If the activation has taken state, its own receive takes the pot too, so that a fault in
 * {@code P} still puts that state back.
 */
public final class Allowances {
  private static final Expr USED_UP = new Expr.Const(new Data.Text("the allowance is used up"));

  private record Pot(int at, int name, int total) {}

  private record Draw(Pot pot, Expr amount) {}

  private final Lowering lowering;

  /** By position, since a contract may be lowered in several copies. */
  private final Map<Integer, Pot> pots = new LinkedHashMap<>();

  /** By the variable that stands for the stack. */
  private final Map<Integer, Draw> draws = new LinkedHashMap<>();

  Allowances(Lowering lowering) {
    this.lowering = lowering;
  }

  /** Whether a process is such a split, in a draft or in a finished program. */
  public static boolean isDraw(Proc proc) {
    return refillOf(proc).isPresent();
  }

  /** The send by which such a split puts its pot back. Those of later draws may come before it. */
  public static Optional<Proc.Send> refillOf(Proc proc) {
    List<Proc> declined = new ArrayList<>();
    if (proc instanceof Proc.Split split) {
      addStatements(split.tooFew(), declined);
    }
    int sends = (int) declined.stream().takeWhile(Proc.Send.class::isInstance).count();
    return sends > 0
            && sends < declined.size()
            && declined.get(sends) instanceof Proc.Emit emit
            && saysUsedUp(emit)
        ? Optional.of((Proc.Send) declined.get(sends - 1))
        : Optional.empty();
  }

  public static boolean saysUsedUp(Proc.Emit emit) {
    return emit.value().equals(USED_UP);
  }

  /** The stack of one draw, given how to draw the total. */
  Expr draw(int at, Expr amount, IntSupplier total) {
    Pot pot =
        pots.computeIfAbsent(
            at, _ -> new Pot(at, lowering.variables.add("the allowance", at), total.getAsInt()));
    int due = stack("the draw", at);
    stack("the rest of the allowance", at);
    draws.put(due, new Draw(pot, amount));
    // No plain variable, which a `let` would only give another name.
    return Lowering.apply(at, Op.STACK_JOIN, new Expr.Var(due), Lowering.apply(at, Op.STACK_EMPTY));
  }

  Proc around(Proc body) {
    Proc whole = draws.isEmpty() ? body : block(body, List.of(), false);
    for (Pot pot : pots.values()) {
      whole =
          Lowering.fresh(
              pot.name(), new Proc.Par(List.of(put(pot, new Expr.Var(pot.total())), whole)));
    }
    return whole;
  }

  /**
   * Rewrites a body or a branch.
   *
   * @param held the binds whose messages no code around it puts back
   */
  private Proc block(Proc block, List<Proc.Bind> held, boolean isTried) {
    List<Proc> statements = new ArrayList<>();
    addStatements(block, statements);

    List<Integer> used = new ArrayList<>();
    for (Proc statement : statements) {

      for (Expr operand : Proc.operandsOf(statement)) {
        Terms.forEachPart(operand, part -> noteDraw(part, used));
      }
    }
    Proc result = inside(block, held, isTried);
    for (int i = used.size() - 1; i >= 0; i--) {
      int at = drawOf(used.get(i)).pot().at();
      if (isTried) {
        throw unsupported(at, "a draw on an allowance cannot stand under `try`");
      }
      result = guarded(result, used.get(i), undoing(at, used.subList(0, i), held, statements));
    }
    return result;
  }

  private void noteDraw(Expr part, List<Integer> used) {
    if (part instanceof Expr.Var(int variable) && draws.containsKey(variable)) {
      used.add(variable);
    }
  }

  private Proc inside(Proc proc, List<Proc.Bind> held, boolean isTried) {
    List<Proc> children = new ArrayList<>();
    for (Proc child : Terms.children(proc)) {
      boolean isFirst = children.isEmpty();
      children.add(
          switch (proc) {
            case Proc.Par par -> inside(child, leftBy(par, children.size(), held), isTried);
            case Proc.New _ -> inside(child, held, isTried);
            case Proc.Receive receive ->
                block(child, isFirst ? heldIn(receive, held) : held, false);
            default -> block(child, held, isTried || (proc instanceof Proc.Try && isFirst));
          });
    }
    Proc result = Terms.withChildren(proc, children);
    return result instanceof Proc.Receive it && !heldIn(it, List.of()).isEmpty()
        ? joined(it)
        : result;
  }

  /**
   * The state that is left to one part. What another part may send is that one's to put back. If
   * another pays, the old state could be used to be paid again.
   */
  private List<Proc.Bind> leftBy(Proc.Par par, int part, List<Proc.Bind> held) {
    List<Integer> used = new ArrayList<>();
    Terms.forEachUse(held.isEmpty() ? Proc.NIL : par.parts().get(part), used::add);
    List<Proc.Bind> left =
        new ArrayList<>(used.stream().anyMatch(draws::containsKey) ? held : List.of());
    for (int other = 0; other < par.parts().size() && !left.isEmpty(); other++) {
      Terms.forEachProc(
          other == part ? Proc.NIL : par.parts().get(other),
          proc ->
              left.removeIf(
                  bind ->
                      proc instanceof Proc.Deposit
                          || (proc instanceof Proc.Send send
                              && send.channel().equals(bind.channel()))));
    }
    return left;
  }

  /** The receive, with a bind for each pot that its own activation draws on. */
  private Proc joined(Proc.Receive receive) {
    Predicate<Proc> isNew =
        proc ->
            proc instanceof Proc.Receive take
                && take.body().proc() instanceof Proc.Split draw
                && draws.containsKey(draw.slot())
                && receive.binds().stream()
                    .noneMatch(it -> it.channel().equals(take.binds().getFirst().channel()));
    if (receive.binds().size() == Limits.JOIN_MAX
        || !(Keeping.find(receive.body().proc(), isNew).orElse(null)
            instanceof Proc.Receive take)) {
      return receive;
    }
    Proc.Split draw = (Proc.Split) take.body().proc();
    List<Proc.Bind> binds = new ArrayList<>(receive.binds());
    binds.add(take.binds().getFirst());
    Keeping keeping =
        new Keeping(
            it -> it instanceof Proc.Receive other && other.binds().equals(take.binds()),
            _ -> atTheSamePrice(draw),
            () -> put(drawOf(draw.slot()).pot(), draw.stack()));
    return joined(Terms.withBinds(receive, binds, keeping.in(receive.body().proc())));
  }

  private List<Proc.Bind> heldIn(Proc.Receive receive, List<Proc.Bind> outer) {
    List<Proc.Bind> held = new ArrayList<>(receive.persistent() ? List.of() : outer);
    for (Proc.Bind bind : receive.binds()) {
      boolean isCall =
          lowering.inputs.isPublished(bind.channel())
              || (receive.persistent() && (receive.binds().size() == 1 || !sendsOn(bind, receive)));
      if (!isCall && !bind.peek()) {
        held.add(bind);
      }
    }
    return held;
  }

  /**
   * A draw that takes the two steps which its own receive would have. A caller that reads the toll
   * from the source then pays enough for a contract that was built with that receive.
   */
  private static Proc atTheSamePrice(Proc.Split draw) {
    Proc padded = draw;
    for (int step = 0; step < Steps.PARK + Steps.COMMUNICATE; step += Steps.BRANCH) {
      padded =
          new Proc.Match(
              draw.at(),
              new Expr.Const(Data.NIL),
              List.of(new Proc.Case(Pattern.WILDCARD, padded)));
    }
    return padded;
  }

  private Proc guarded(Proc block, int due, Proc undoing) {
    Pot pot = drawOf(due).pot();
    Proc served = new Proc.Par(List.of(put(pot, new Expr.Var(due + 1)), block));
    Proc declined = new Proc.Par(List.of(put(pot, new Expr.Var(due)), undoing));
    return taking(
        pot, left -> new Proc.Split(pot.at(), left, drawOf(due).amount(), due, served, declined));
  }

  /**
   * Says why a block does not run, and puts back its earlier draws and the state that it took or
   * was handed.
   */
  private Proc undoing(int at, List<Integer> earlier, List<Proc.Bind> held, List<Proc> block) {
    List<Proc> parts =
        new ArrayList<>(List.of(new Proc.Emit(at, new Expr.Const(Data.NIL), USED_UP)));
    for (int due : earlier) {
      Pot pot = drawOf(due).pot();
      parts.add(
          taking(
              pot, left -> put(pot, Lowering.apply(at, Op.STACK_JOIN, left, new Expr.Var(due)))));
    }
    for (Proc.Bind bind : held) {
      List<Expr> fields = bind.patterns().stream().map(it -> valueOf(it, at)).toList();
      parts.add(Processes.send(at, bind.channel(), fields, false, null));
    }
    for (Proc statement : block) {
      if (statement instanceof Proc.Send it && lowering.rewrites.handsBack(it.at())) {
        parts.add(Terms.rewrite(it, (_, copy) -> copy));
      }
    }
    return new Proc.Par(parts);
  }

  private Proc taking(Pot pot, Function<Expr, Proc> use) {
    int left = stack("the allowance", pot.at());
    Proc.Bind take =
        Receives.bind(pot.at(), new Expr.Var(pot.name()), List.of(new Pattern.Bind(left)), false);
    Body body = new Body(List.of(), use.apply(new Expr.Var(left)));
    return new Proc.Receive(pot.at(), List.of(take), false, Linear.ZERO, body, null);
  }

  private Draw drawOf(int due) {
    return Objects.requireNonNull(draws.get(due));
  }

  private static void addStatements(Proc proc, List<Proc> statements) {
    if (proc instanceof Proc.Par || proc instanceof Proc.New) {
      Terms.children(proc).forEach(child -> addStatements(child, statements));
    } else {
      statements.add(proc);
    }
  }

  private static boolean sendsOn(Proc.Bind bind, Proc.Receive receive) {
    List<Expr> channels = new ArrayList<>();
    Terms.forEachProc(
        receive.body().proc(),
        proc -> {
          if (proc instanceof Proc.Send send) {
            channels.add(send.channel());
          }
        });
    return channels.contains(bind.channel());
  }

  private static Expr valueOf(Pattern field, int at) {
    if (!Terms.wholeBinders(field).isEmpty()) {
      return new Expr.Var(Terms.wholeBinders(field).getFirst());
    }
    Expr matched = Terms.matched(field);
    if (matched == null) {
      throw unsupported(
          at, "the state in hand has a field with no name, so it could not be put back");
    }
    return matched;
  }

  private static Objection unsupported(int at, String message) {
    return Lowering.unsupported(
        at,
        message,
        "Or keep the allowance yourself: `pot!(draw(payer, total))`, and `split` it for each charge.");
  }

  private int stack(String name, int at) {
    int variable = lowering.variables.add(name, at);
    lowering.variables.declare(variable, Sort.Basic.STACK);
    return variable;
  }

  private static Proc put(Pot pot, Expr stack) {
    return Processes.send(pot.at(), new Expr.Var(pot.name()), List.of(stack), false, null);
  }
}

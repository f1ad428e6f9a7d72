package tollgate.prover.lower;

import static tollgate.prover.lower.Lowering.apply;
import static tollgate.prover.lower.Lowering.at;
import static tollgate.prover.lower.Lowering.invalid;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import tollgate.kernel.Body;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Header;
import tollgate.kernel.Linear;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Terms;
import tollgate.syntax.Operator;
import tollgate.syntax.Proc.Binary;
import tollgate.syntax.Proc.Call;
import tollgate.syntax.Proc.EmptyStack;
import tollgate.syntax.Proc.Receive;
import tollgate.syntax.Proc.Signed;
import tollgate.syntax.Proc.Split;

/** Lowers what Tollgate adds to Rholang: its calls, stacks and signed terms. */
final class Builtins {
  private static final Set<String> EFFECTS = Set.of("asDeployer", "deposit", "emit", "retire");

  private static final Map<String, Op> FACTS =
      Map.of(
          "now", Op.NOW,
          "height", Op.HEIGHT,
          "deployer", Op.DEPLOYER,
          "deploymentId", Op.DEPLOYMENT_ID,
          "signers", Op.SIGNERS);

  private final Lowering lowering;

  Builtins(Lowering lowering) {
    this.lowering = lowering;
  }

  static boolean isEffect(Call call) {
    return EFFECTS.contains(call.name());
  }

  static void requireArguments(int at, String name, int count, List<?> arguments) {
    if (arguments.size() != count) {
      String takes = count + (count == 1 ? " argument" : " arguments");
      throw invalid(at, "`%s` takes %s, not %s".formatted(name, takes, arguments.size()), "");
    }
  }

  private static List<tollgate.syntax.Proc> arguments(Call call, int count) {
    requireArguments(at(call), call.name(), count, call.arguments());
    return call.arguments();
  }

  Proc effect(Call call, Scope scope) {
    if (call.name().equals("retire")) {
      arguments(call, 0);
      return new Proc.Retire(at(call));
    }
    if (call.name().equals("asDeployer")) {
      return Terms.asDeployer(
          at(call), lowering.processes.lower(arguments(call, 1).getFirst(), scope));
    }
    if (call.name().equals("deposit")) {
      Expr stack = stack(arguments(call, 2).get(0), scope);
      return new Proc.Deposit(at(call), stack, operand(call, 1, scope));
    }
    if (call.arguments().size() == 1) {
      return new Proc.Emit(at(call), new Expr.Const(Data.NIL), operand(call, 0, scope));
    }
    arguments(call, 2);
    return new Proc.Emit(at(call), operand(call, 0, scope), operand(call, 1, scope));
  }

  Expr value(Call call, Scope scope) {
    int at = at(call);
    Op fact = FACTS.get(call.name());
    if (fact != null) {
      arguments(call, 0);
      return apply(at, fact);
    }
    return switch (call.name()) {
      case "caller" -> {
        arguments(call, 0);
        Scope.Caller caller = scope.caller();
        if (caller != null) {
          lowering.variables.noteCallerIn(caller.contract());
        }
        if (caller != null && caller.forwarded() != null) {
          yield caller.forwarded();
        }
        yield caller == null
            ? apply(at, Op.CALLER)
            : lowering.hoist(caller.variable(), "caller()", apply(at, Op.CALLER));
      }
      case "count" -> count(stack(arguments(call, 1).get(0), scope), at);
      case "sum" -> lowering.amounts.sumAsValue(call, scope);
      case "join" -> {
        Expr first = stack(arguments(call, 2).get(0), scope);
        yield apply(at, Op.STACK_JOIN, first, stack(call.arguments().get(1), scope));
      }
      case "rehome" -> {
        Expr stack = stack(arguments(call, 2).get(0), scope);
        yield apply(at, Op.STACK_REHOME, stack, operand(call, 1, scope));
      }
      case "draw" -> draw(call, scope);
      case "service" ->
          throw invalid(
              at, "a service is no value", "Call a view: `service(publisher, \"label\").price()`.");
      default ->
          throw invalid(
              at,
              "there is no function `" + call.name() + "`",
              "To send on a name, write `" + call.name() + "!(...)`.");
    };
  }

  /** With a third argument it draws that total once, and takes the amount from it each time. */
  private Expr draw(Call call, Scope scope) {
    int at = at(call);
    List<tollgate.syntax.Proc> operands = arguments(call, call.arguments().size() == 3 ? 3 : 2);
    int purse = lowering.inputs.purse(operands.getFirst(), scope);
    Header.Amount debit = lowering.amounts.lower(operands.getLast(), scope);
    if (operands.size() == 2 || scope.place() == Scope.Place.QUOTED) {
      return new Expr.Var(lowering.inputs.draw(purse, debit, at, scope));
    }
    return lowering.allowances.draw(
        at, operand(call, 1, scope), () -> lowering.inputs.draw(purse, debit, at, Scope.ROOT));
  }

  private Expr operand(Call call, int index, Scope scope) {
    return lowering.expressions.lower(call.arguments().get(index), scope);
  }

  private Expr count(Expr stack, int at) {
    if (!(stack instanceof Expr.Var variable)) {
      throw invalid(at, "`count` takes a variable", "Name the stack with `let` first.");
    }
    if (lowering.counts.isItem(stack)) {
      return apply(at, Op.STACK_COUNT, stack);
    }
    String name = "count(" + lowering.variables.name(variable.slot()) + ")";
    return lowering.hoist(variable.slot(), name, apply(at, Op.STACK_COUNT, stack));
  }

  /** An operand that must be a stack. If it is a message's field, that says the field's sort. */
  private Expr stack(tollgate.syntax.Proc operand, Scope scope) {
    Expr stack = lowering.expressions.lower(operand, scope);
    if (stack instanceof Expr.Var variable) {
      lowering.variables.declare(variable.slot(), Sort.Basic.STACK);
    }
    return stack;
  }

  /** {@code a :: a :: b :: rest} is a draw of two from {@code a} and one from {@code b}. */
  Expr stackLiteral(Binary literal, Scope scope) {
    Map<Integer, Long> counts = new LinkedHashMap<>();
    tollgate.syntax.Proc rest = literal;
    while (rest instanceof Binary cons && cons.operator() == Operator.CONS) {
      counts.merge(lowering.inputs.purse(cons.left(), scope), 1L, Long::sum);
      rest = cons.right();
    }
    Expr result = rest instanceof EmptyStack ? null : stack(rest, scope);
    for (Map.Entry<Integer, Long> count : counts.entrySet()) {
      Header.Amount amount = new Header.Amount.Money(Linear.of(count.getValue()));
      Expr drawn = new Expr.Var(lowering.inputs.draw(count.getKey(), amount, at(literal), scope));
      result = result == null ? drawn : apply(at(literal), Op.STACK_JOIN, result, drawn);
    }
    return Objects.requireNonNull(result);
  }

  Proc split(Split split, Scope scope) {
    int at = at(split);
    Expr stack = stack(split.stack(), scope);
    Expr amount = lowering.expressions.lower(split.amount(), scope);
    int part = lowering.variables.add(split.part().name(), at(split.part()));
    int rest = lowering.variables.add(split.rest().name(), at(split.rest()));
    Scope enough =
        scope
            .with(split.part().name(), Binding.of(part), at)
            .with(split.rest().name(), Binding.of(rest), at);
    Scope tooFew = scope.with(split.stack().name(), Binding.of(part), at);
    return new Proc.Split(
        at,
        stack,
        amount,
        part,
        lowering.withHoisted(part, rest + 1, lowering.processes.lower(split.then(), enough)),
        lowering.withHoisted(part, part + 1, lowering.processes.lower(split.otherwise(), tooFew)));
  }

  Proc signed(Signed signed, Scope scope) {
    int at = at(signed);
    Proc otherwise =
        signed.otherwise() == null ? Proc.NIL : lowering.processes.lower(signed.otherwise(), scope);
    Body body = new Body(List.of(), lowering.processes.lower(paidBody(signed), scope));
    if (lowering.inputs.isPurse(signed.payer(), scope)) {
      int purse = lowering.inputs.purse(signed.payer(), scope);
      int fuel = lowering.inputs.draw(purse, null, at, scope);
      return new Proc.Fund(at, fuel, Linear.ZERO, body, otherwise);
    }
    Expr stack = stack(signed.payer(), scope);
    if (stack instanceof Expr.Var variable) {
      return new Proc.Fund(at, variable.slot(), Linear.ZERO, body, otherwise);
    }
    int held = lowering.variables.add("the funding stack", at);
    return Terms.let(at, stack, held, new Proc.Fund(at, held, Linear.ZERO, body, otherwise));
  }

  /** Under {@code a -o b}, the receive's body is a signed term of its own. */
  private static tollgate.syntax.Proc paidBody(Signed signed) {
    if (signed.bodyPayer() == null) {
      return signed.body();
    }
    if (!(signed.body() instanceof Receive receive)) {
      throw invalid(at(signed), "`-o` signs a `for`", "Write `{% for (x <- c) { P } %}[a -o b]`.");
    }
    Signed inner = new Signed(receive.body().at(), receive.body(), signed.bodyPayer(), null, null);
    return new Receive(receive.at(), receive.binds(), inner, receive.deadline());
  }
}

package tollgate.machine;

import java.util.List;
import tollgate.codec.Hash;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Steps;
import tollgate.machine.flow.Flow;
import tollgate.machine.primitive.Operands;
import tollgate.machine.primitive.Patterns;
import tollgate.machine.state.Term;
import tollgate.machine.value.Author;
import tollgate.machine.value.Fault;
import tollgate.machine.value.Kind;
import tollgate.machine.value.Name;
import tollgate.machine.value.Quoted;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Stack;
import tollgate.machine.value.SystemName;
import tollgate.machine.value.Value;

/** Evaluates the expressions of one activation. The kernel's limit on nesting bounds recursion. */
final class Evaluator {
  private static final String REGISTRY_SCHEME = "rho:id:";

  private final Activation activation;
  private final Author author;
  private final Flow flow;
  private final Patterns patterns;

  Evaluator(Activation activation, Patterns patterns) {
    this.activation = activation;
    this.author = activation.author();
    this.flow = author.code().flow();
    this.patterns = patterns;
  }

  Value evaluate(Expr expr) {
    Value value =
        switch (expr) {
          case Expr.Var variable -> activation.take(variable.slot());
          case Expr.Const constant -> author.code().constant(constant.value());
          case Expr.Apply apply -> apply(apply);
          case Expr.Matches matches -> {
            Value target = evaluate(matches.target());
            activation.step(matches.at(), Steps.BRANCH);
            yield Value.of(patterns.test(matches.pattern(), target));
          }
          case Expr.Quote quote -> {
            activation.step(quote.at(), Steps.QUOTE);
            Rope captures = activation.capture(quote.body().captures());
            Quoted.Closure closure = new Quoted.Closure(author, quote, captures);
            yield Quoted.of(closure, activation.cut().meter()::charge).withinLimits();
          }
        };
    return flow.standsForOuterCaller(expr) ? activation.outerCaller(value) : value;
  }

  Value[] evaluateAll(List<Expr> exprs) {
    activation.cut().meter().charge(exprs.size());
    Value[] values = new Value[exprs.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = evaluate(exprs.get(i));
    }
    return values;
  }

  private Value apply(Expr.Apply apply) {
    Op op = apply.op();
    if (op == Op.AND || op == Op.OR) {
      return connective(apply);
    }
    Value[] operands =
        op == Op.STACK_COUNT
            ? new Value[] {activation.get(((Expr.Var) apply.operands().getFirst()).slot())}
            : evaluateAll(apply.operands());
    int firstChunkSteps = Steps.primitive(op, 0);
    activation.step(apply.at(), firstChunkSteps);
    Value result = perform(op, operands);
    if (result instanceof Stack) {
      return result;
    }
    result.withinLimits();
    if (op.isBulk()) {
      if (result instanceof Value.Text || result instanceof Value.Blob) {
        activation.made(result);
      }
      long heaviestBytes = result.bytes();
      for (Value operand : operands) {
        heaviestBytes = Math.max(heaviestBytes, operand.bytes());
      }
      activation.step(apply.at(), Steps.primitive(op, heaviestBytes) - firstChunkSteps);
    }
    return result;
  }

  private Value connective(Expr.Apply apply) {
    Value first = evaluate(apply.operands().getFirst());
    activation.step(apply.at(), Steps.primitive(apply.op(), 0));
    if (Operands.bool(first) == (apply.op() == Op.OR)) {
      return first;
    }
    Value second = evaluate(apply.operands().getLast());
    activation.step(apply.at(), 0);
    return Value.of(Operands.bool(second));
  }

  private Value perform(Op op, Value[] x) {
    return switch (op) {
      case STACK_EMPTY -> Stack.EMPTY;
      case STACK_COUNT -> new Value.Int(x[0].tokens());
      case STACK_JOIN -> join((Stack) x[0], (Stack) x[1]);
      case STACK_REHOME -> rehome((Stack) x[0], Operands.address(x[1]));
      case STDOUT -> SystemName.STDOUT;
      case STDERR -> SystemName.STDERR;
      case NOW -> new Value.Int(activation.nowMs());
      case HEIGHT -> new Value.Int(activation.height());
      case DEPLOYER -> Value.of(author.deployer());
      case DEPLOYER_ID -> new SystemName(author.deployer());
      case DEPLOYMENT_ID -> Value.of(author.id());
      case SIGNERS -> {
        Extras.charge(Extras.SIGNER_TICKS * (author.signers().size() - 1L), activation.cut());
        yield new Value.Items(
            Kind.LIST, Rope.of(author.signers().stream().map(Value::of).toList()));
      }
      case CALLER -> Value.of(activation.caller());
      case REGISTER -> register(x[0]);
      case LOOKUP -> lookUp(x[0]);
      case VIEW -> Views.read(x[0], x[1], x[2], activation);
      case GET, GET_OR_ELSE -> {
        Value found = activation.cut().primitives().apply(op, x);
        activation.lookUp(x[0], x[1], found);
        yield found;
      }
      default -> activation.cut().primitives().apply(op, x);
    };
  }

  private Stack join(Stack first, Stack second) {
    return flow.hasPools()
        ? Lots.join(first, second, activation.cut().meter())
        : first.join(second);
  }

  private Stack rehome(Stack stack, Hash home) {
    activation.add(new Effect.Rehome(stack, home));
    return stack.rehomed(home, activation.cut().books().tracing());
  }

  private Value register(Value value) {
    Extras.charge(Extras.REGISTER_TICKS, activation.cut());
    String uri = REGISTRY_SCHEME + Name.id(activation.run().origin(), activation.takeNameIndex());
    activation.add(new Effect.Register(uri, value));
    return new Value.Uri(new Value.Text(uri));
  }

  private Value lookUp(Value key) {
    if (!(key instanceof Value.Uri uri)) {
      throw Fault.expected("a Uri", key);
    }
    activation.cut().meter().chargeWalk(key.bytes());
    Term.Registered found = activation.cut().state().directory().registered(uri.text().value());
    return found == null ? Value.Nil.VALUE : found.value();
  }
}

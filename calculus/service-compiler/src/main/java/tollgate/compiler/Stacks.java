package tollgate.compiler;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tollgate.kernel.Formula;
import tollgate.kernel.service.Binder;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;
import tollgate.kernel.service.Type.Kind;
import tollgate.syntax.Position;
import tollgate.syntax.service.Node;
import tollgate.syntax.service.Node.Name;

/** One call of a function on stacks. The machine takes them from places, so others get a local. */
final class Stacks {
  private final Body body;
  private final Node.Call call;
  private final List<Node> arguments;
  private final Fallback fallback;
  private final List<Term> temporaries = new ArrayList<>();

  Stacks(Body body, Node.Call call, List<Node> arguments, Fallback fallback) {
    this.body = body;
    this.call = call;
    this.arguments = arguments;
    this.fallback = fallback;
  }

  Value compile() {
    if (!List.of("count", "home").contains(call.name())) {
      body.effects.change(call, "`" + call.name() + "`");
    }
    Value value = body.frame.scoped(this::operation);
    return new Value(Terms.sequence(temporaries, value.term()), value.type());
  }

  private Value operation() {
    return switch (call.name()) {
      case "count" -> new Value(apply(Primitive.COUNT, lookedAt()).with(null), SourceType.NAT);
      case "home" ->
          fallback.optional(
              call,
              "`home` of an empty stack",
              SourceType.ADDRESS,
              apply(Primitive.HOME, lookedAt()));
      case "split" -> split();
      case "upTo" -> upTo();
      case "refund" -> refund();
      case "join" -> join();
      case "rehome", "deposit" -> handOver();
      case "draw" -> draw();
      case "burn" -> burn();
      default -> collect();
    };
  }

  private Fallback.Operation apply(Primitive op, Term... operands) {
    return otherwise -> new Term.Apply(Terms.at(call), op, List.of(operands), otherwise);
  }

  private Variable.Single place(int index) {
    Node node = arguments.get(index);
    if (body.variables.find(node) instanceof Variable.Single stack && stack.type().is(Kind.STACK)) {
      body.variables.requireFilled(stack, node.at());
      return stack;
    }
    int takings = body.frame.moves.takings();
    Value value = body.expressions.value(node, SourceType.TOKENS);
    if (!value.type().is(Kind.STACK)) {
      Expressions.requireMatch(value.type(), SourceType.TOKENS, node.at());
    }
    Term.Local held = body.frame.newSlot(node.at());
    temporaries.add(new Term.Let(new Binder.Bind(held.slot()), value.term()));
    return body.frame.unnamed(value.type(), node.at(), held, takings);
  }

  /** The first argument, which keeps its tokens or the rest of them. */
  private Variable.Single named() {
    Variable.Single stack = place(0);
    if (stack.name().isEmpty()) {
      throw Rejected.stack(
          stack.at(),
          "this stack has no name, so it would be dropped after `" + call.name() + "`",
          "Name it first: `let pay = ...`.");
    }
    return stack;
  }

  private Term lookedAt() {
    Variable.Single stack = named();
    body.frame.moves.read(stack, arguments.getFirst().at());
    return stack.place();
  }

  private Term moved(Variable.Single stack, int index) {
    if (!stack.name().isEmpty()) {
      body.frame.moves.move(stack, arguments.get(index).at());
    }
    return stack.place();
  }

  private Value refund() {
    Variable.Single stack = place(0);
    return Value.statement(Terms.dropped(Terms.apply(call, Primitive.MOVE, moved(stack, 0))));
  }

  private Value split() {
    Variable.Single stack = named();
    Term amount = body.expressions.matching(arguments.getLast(), SourceType.NAT).term();
    body.frame.moves.takeFrom(stack, arguments.getFirst().at());
    return fallback.required(
        call, "the stack has too few", stack.type(), apply(Primitive.SPLIT, stack.place(), amount));
  }

  /** A split of no more than there is. Only a negative amount fails, and that takes nothing. */
  private Value upTo() {
    Variable.Single stack = named();
    Term most = body.expressions.matching(arguments.getLast(), SourceType.NAT).term();
    body.frame.moves.takeFrom(stack, arguments.getFirst().at());
    Term count = Terms.apply(call, Primitive.COUNT, stack.place());
    Term amount = Terms.apply(call, Primitive.MIN, most, count);
    Term nothing = new Term.Blank(stack.type().erased());
    return new Value(apply(Primitive.SPLIT, stack.place(), amount).with(nothing), stack.type());
  }

  private Value join() {
    Variable.Single first = place(0);
    Variable.Single second = place(1);
    SourceType type = Expressions.union(first.type(), second.type(), arguments.get(1).at());
    return unlessFrozen(Primitive.JOIN, type, List.of(first, second), recipient(type));
  }

  private Value handOver() {
    Variable.Single stack = place(0);
    Term address = recipient(stack.type());
    return call.name().equals("deposit")
        ? unlessFrozen(Primitive.DEPOSIT, SourceType.UNIT, List.of(stack), address)
        : unlessFrozen(Primitive.REHOME, stack.type(), List.of(stack), address);
  }

  private Term recipient(SourceType stack) {
    Term address = body.expect(arguments.getLast(), SourceType.ADDRESS);
    body.globals.wayOut.pay(arguments.getLast().at(), stack, address);
    return address;
  }

  /** Empties some places. If an issuer can stop that, an {@code else} still has their stacks. */
  private Value unlessFrozen(
      Primitive op, SourceType result, List<Variable.Single> stacks, Term... others) {
    Term[] operands =
        Stream.concat(stacks.stream().map(Variable.Single::place), Stream.of(others))
            .toArray(Term[]::new);
    Moves moves = body.frame.moves;
    Moves.Path before = moves.snapshot();
    for (int i = 0; i < stacks.size(); i++) {
      moved(stacks.get(i), i);
    }
    if (stacks.stream().noneMatch(it -> Assets.mayBeFrozen(it.type(), body.globals))) {
      return new Value(apply(op, operands).with(null), result);
    }
    moves.restore(before);
    String what = "`" + call.name() + "` of an asset with no `else`";
    if (!fallback.isPresent()) {
      body.effects.mayAbort(
          call,
          what,
          "A party may be frozen. In an `else` you still have the stack: keep it in a row to be claimed later, or `refund` it. A `return` there would skip the payments that follow.");
      if (op == Primitive.DEPOSIT
          && !body.mayDraw
          && !Terms.is(others[0], Primitive.CALLER)
          && !isIssuedHere(stacks.getFirst())) {
        body.globals.deadlines.mayBeFrozen(call);
      }
    }
    Value value = fallback.complete(result, apply(op, operands), stacks);
    for (int i = 0; i < stacks.size(); i++) {
      if (!stacks.get(i).name().isEmpty()) {
        moves.spend(stacks.get(i), arguments.get(i).at());
      }
    }
    return value;
  }

  private boolean isIssuedHere(Variable.Single stack) {
    return stack.type().bound() >= Type.FIRST_NAMED_ASSET + body.globals.parameters.size();
  }

  private Value burn() {
    Variable.Single stack = place(0);
    if (!isIssuedHere(stack)) {
      throw Assets.notIssued(arguments.getFirst());
    }
    return unlessFrozen(Primitive.BURN, SourceType.UNIT, List.of(stack));
  }

  private Value draw() {
    if (!body.mayDraw) {
      throw Rejected.of(
          "draw-repeats",
          call.at(),
          "a purse is drawn on only once, when the deployment is accepted",
          "A method takes its tokens as a `Stack` parameter. For a loop, draw the total before it and `split` that.");
    }
    if (!(arguments.getFirst() instanceof Name name)) {
      throw Rejected.invalid(
          call.at(),
          "`draw` takes the name of a purse",
          "Declare `purse wallet`, and write `draw(wallet, amount)`.");
    }
    int purse = body.globals.purse(name);
    Position at = arguments.getLast().at();
    Formula amount =
        body.expressions.of(arguments.getLast(), SourceType::isNumber, "an amount").formula();
    if (amount == null || (amount instanceof Formula.Literal(long tokens) && tokens < 0)) {
      throw Rejected.of(
          "draw-amount",
          at,
          "a draw's amount must be a natural number that is known before the code runs",
          "Build it from parameters and numbers with + - * / %, max, length and sum. Or draw the most that is needed: what is left goes home.");
    }
    SourceType type = body.globals.types.stack(call.asset());
    return new Value(
        Terms.apply(
            call, Primitive.MOVE, new Term.Local(body.globals.draws.add(purse, amount, type, at))),
        type);
  }

  private Value collect() {
    if (!body.globals.isService) {
      throw Rejected.invalid(
          call.at(), "only a service has `collect`", "In a block, `draw` on a purse.");
    }
    Term asset = body.globals.types.asset(call.asset()).term();
    SourceType type = body.globals.types.stack(call.asset());
    body.globals.wayOut.collect(call.at(), type, asset);
    body.effects.collects.add(type.bound());
    return new Value(Terms.apply(call, Primitive.COLLECT, asset), type);
  }
}

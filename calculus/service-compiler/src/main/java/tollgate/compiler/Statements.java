package tollgate.compiler;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type.Kind;
import tollgate.syntax.Position;
import tollgate.syntax.service.Node;
import tollgate.syntax.service.Node.Name;

/** Blocks, and the statements that end a routine. */
final class Statements {
  /** What is done with the value of a block or a branch. */
  record Use(boolean isWanted, @Nullable SourceType hint) {
    static final Use NONE = new Use(false, null);
  }

  private final Body body;

  /** After an error in the routine, some of its moves are unknown. */
  private int rejectionsBefore;

  Statements(Body body) {
    this.body = body;
  }

  /** A routine's last value is its result, as if {@code return} stood before it. */
  Term routine(Map<Name, SourceType> parameters, Node.Block block) {
    SourceType result = body.result;
    boolean hasResult = result != null && !result.isUnit();
    rejectionsBefore = body.errors.rejections();
    Moves.Origin origin = body.isPublic ? Moves.Origin.CALLER : Moves.Origin.ARGUMENT;
    Value value =
        body.frame.scoped(
            () -> {
              parameters.forEach(
                  (name, type) ->
                      body.frame.declare(
                          name,
                          body.frame.newLocal(
                              name.text(), type, name.at(), Variable.Access.CONSTANT)));
              body.frame.stacks().forEach(it -> body.frame.moves.enter(it, origin));
              return sequence(result == null || hasResult ? returning(block) : block, Use.NONE);
            });
    boolean givesValue = hasResult || body.returned.stream().anyMatch(it -> !it.isUnit());
    if (givesValue && !value.exits() && body.errors.rejections() == rejectionsBefore) {
      body.errors.report(
          Rejected.type(
              block.at(),
              "this block can end without giving its result",
              "End every path with `return value`."));
    }
    if (body.errors.rejections() == rejectionsBefore) {
      body.globals.payments.check(value.term(), parameters.size(), origin);
    }
    return value.term();
  }

  private static Node.Block returning(Node.Block block) {
    if (block.statements().isEmpty()) {
      return block;
    }
    List<Node> statements = new ArrayList<>(block.statements());
    Node last = statements.removeLast();
    statements.add(
        switch (last) {
          case Node.If it ->
              it.otherwise() == null
                  ? it
                  : new Node.If(
                      it.at(), it.condition(), returning(it.then()), returning(it.otherwise()));
          case Node.Return _,
              Node.Abort _,
              Node.Let _,
              Node.Assign _,
              Node.Require _,
              Node.Send _,
              Node.Timer _ ->
              last;
          default -> new Node.Return(last.at(), last);
        });
    return new Node.Block(block.at(), statements);
  }

  Value block(Node.Block block, Use use) {
    return body.frame.scoped(() -> sequence(block, use));
  }

  private Value sequence(Node.Block block, Use use) {
    List<Term> terms = new ArrayList<>();
    Value last = Value.UNIT;
    for (Node node : block.statements()) {
      if (last.exits() && !(node instanceof Node.Broken)) {
        body.errors.report(
            Rejected.invalid(
                node.at(),
                "this is never reached",
                "Remove it, or put the `return` or `abort` before it in an `if`. A result starts on the line of its `return`."));
      }
      last =
          use.isWanted() && terms.size() == block.statements().size() - 1
              ? body.expressions.compile(node, use)
              : body.errors.attempt(() -> statement(node)).orElse(Value.UNIT);
      terms.add(last.term());
    }
    boolean isBare = terms.size() == 1 && !(last.term() instanceof Term.Let);
    return new Value(isBare ? last.term() : new Term.Block(terms), last.type(), null, last.exits());
  }

  Value statement(Node node) {
    Value value = body.expressions.compile(node, Use.NONE);
    if (value.type().isUnit()) {
      return value;
    }
    if (value.type().has(Kind.STACK) && !goesToSpeaker(value)) {
      throw Rejected.stack(
          node.at(),
          "this gives a stack, which would be dropped and go to its home",
          "Keep it, as in `pot = join(pot, pay, owner)` or `let part = ...`, or pay it with `deposit`. To refund a row, `remove` it.");
    }
    if (!acts(value.term())) {
      throw Rejected.invalid(
          node.at(),
          "this value is not used",
          "To test it, write `require ...`. To keep it, `name = ...`. To give it, declare the result: `method name(...): Type`.");
    }
    return Value.statement(Terms.dropped(value.term()));
  }

  /** Whether a term is there for more than its value. */
  private boolean acts(Term term) {
    return switch (term) {
      case Term.Call it -> !body.globals.methods.at(it.method()).effects().isPure();
      case Term.Invoke it -> !body.globals.isView(it);
      case Term.Apply it when it.op() == Primitive.ESTATE -> true;
      default -> Rows.isTaking(term);
    };
  }

  private boolean goesToSpeaker(Value value) {
    return value.term() instanceof Term.Invoke && !body.globals.isService;
  }

  Value require(Node.Require require) {
    body.effects.mayAbort(require, "`require`");
    Term condition = body.expect(require.condition(), SourceType.BOOL);
    Term reason =
        require.reason() == null
            ? Value.of("the requirement in line " + require.at().line() + " is not met").term()
            : body.expect(require.reason(), SourceType.ANY_TEXT);
    int at = Terms.at(require);
    return Value.statement(new Term.If(at, condition, Term.UNIT, new Term.Abort(at, reason)));
  }

  Value abort(Node.Abort abort) {
    body.effects.mayAbort(abort, "`abort`");
    body.frame.moves.abort();
    return Value.exit(
        new Term.Abort(Terms.at(abort), body.expect(abort.reason(), SourceType.ANY_TEXT)));
  }

  Value exit(Node.Return exit) {
    Term result = body.errors.attempt(() -> result(exit)).orElse(Term.UNIT);
    if (body.errors.rejections() == rejectionsBefore) {
      body.frame
          .stacks()
          .forEach(it -> body.errors.passes(() -> body.frame.moves.requireSettled(it, exit.at())));
    }
    return Value.exit(new Term.Return(Terms.at(exit), result));
  }

  private Term result(Node.Return exit) {
    Node node = exit.value();
    SourceType wanted = body.result;
    if (wanted == null && node instanceof Node.Call) {
      // An answer that holds a stack is dropped, so its members need no test.
      Value answer = body.expressions.compile(node, Use.NONE);
      return output(
          answer.type().has(Kind.STACK) ? answer : body.expressions.tested(answer, node),
          exit.at());
    }
    if (wanted == null) {
      return output(node == null ? Value.UNIT : body.value(node), exit.at());
    }
    if (node == null && !wanted.isUnit()) {
      throw Rejected.type(
          exit.at(),
          "this method must return " + wanted,
          "Write the value after `return`, on the same line, or `abort \"why\"`.");
    }
    return node == null
        ? Term.UNIT
        : wanted.isUnit() ? statement(node).term() : body.expect(node, wanted);
  }

  private Term output(Value value, Position at) {
    if (value.type().has(Kind.STACK)) {
      if (goesToSpeaker(value)) {
        return output(Value.statement(Terms.dropped(value.term())), at);
      }
      throw Rejected.stack(
          at, "a block's result cannot hold a stack", "Pay it with `deposit(stack, address)`.");
    }
    if (!body.returned.isEmpty()) {
      Expressions.requireMatch(value.type(), body.returned.getFirst(), at);
    }
    body.returned.add(value.type());
    return value.term();
  }
}

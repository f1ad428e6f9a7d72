package tollgate.compiler;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tollgate.kernel.service.Binder;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type.Kind;
import tollgate.syntax.service.Node;

/** Conditionals, fallbacks and loops. */
final class Branches {
  private final Body body;

  Branches(Body body) {
    this.body = body;
  }

  Value conditional(Node.If node, Statements.Use wanted) {
    Moves moves = body.frame.moves;
    Node.Block other = node.otherwise();
    Statements.Use use = other == null ? Statements.Use.NONE : wanted;
    Term condition = body.expect(node.condition(), SourceType.BOOL);
    var before = moves.snapshot();
    moves.assume(condition);
    Optional<Value> first = body.errors.attempt(() -> body.statements.block(node.then(), use));
    var afterThen = moves.snapshot();
    moves.restore(before);
    SourceType hint = use.hint() != null ? use.hint() : first.map(Value::type).orElse(null);
    Value otherwise =
        other == null
            ? Value.UNIT
            : body.statements.block(other, new Statements.Use(use.isWanted(), hint));
    Value then = first.orElseThrow(Rejected::silently);
    SourceType type = otherwise.type();
    if (otherwise.exits()) {
      moves.restore(afterThen);
      type = then.type();
    } else if (!then.exits()) {
      moves.meet(afterThen);
      type = Expressions.union(then.type(), type, other == null ? node.at() : other.at());
    }
    Term term = new Term.If(Terms.at(node), condition, then.term(), otherwise.term());
    return new Value(term, type, null, then.exits() && otherwise.exits());
  }

  Value loop(Node.Each node, Statements.Use use) {
    Optional<Value> list =
        body.errors.attempt(() -> body.expressions.of(node.list(), Kind.LIST, "a list"));
    SourceType hint = use.hint() != null && use.hint().is(Kind.LIST) ? use.hint().item() : null;
    var before = body.frame.moves.snapshot();
    boolean mayDraw = body.mayDraw;
    body.mayDraw = false;
    List<Binder> binder = new ArrayList<>();
    Value turn;
    try {
      turn =
          body.frame.scoped(
              () -> {
                if (!body.errors.passes(
                    () ->
                        binder.add(
                            body.variables.bind(
                                node.pattern(),
                                list.orElseThrow(Rejected::silently).type().item(),
                                Variable.Access.CONSTANT)))) {
                  body.variables.excuse(node.pattern());
                }
                return body.statements.block(node.body(), new Statements.Use(use.isWanted(), hint));
              });
    } finally {
      body.mayDraw = mayDraw;
    }
    if (!turn.exits()) {
      body.frame.moves.requireNoneSince(before);
      body.frame.moves.snapshot().unsettled().forEach(before.unsettled()::putIfAbsent);
    }
    body.frame.moves.restore(before);
    body.frame.unread.clear(); // The next turn may read them.
    Value items = list.filter(_ -> !binder.isEmpty()).orElseThrow(Rejected::silently);
    int limit = items.type().bound();
    boolean collects = !turn.type().isUnit();
    return new Value(
        new Term.Each(
            Terms.at(node), items.term(), limit, binder.getFirst(), turn.term(), collects),
        collects ? TypeNames.list(turn.type(), limit, node.at()) : SourceType.UNIT);
  }

  Value attempt(Node.Else node) {
    Fallback fallback = new Fallback(body, node.fallback());
    int rejections = body.errors.rejections();
    Optional<Value> value =
        body.errors.attempt(
            () -> {
              Value tried =
                  body.expressions.tested(
                      body.expressions.fallible(node.attempt(), fallback), node);
              return tried.type().isOption() && !fallback.isTaken()
                  ? Optionals.orElse(tried, node, fallback)
                  : tried;
            });
    if (body.errors.rejections() == rejections && !fallback.isTaken()) {
      throw Rejected.invalid(
          node.at(),
          "what stands before this `else` cannot fail, so the `else` would never run",
          "Put brackets round the part that can: `(table.get(key) else 0) + 1`. To stop at 0, write `max(a - b, 0)`. To test, write `require ... else \"why\"`. Nothing catches a method's abort.");
    }
    return value.orElseThrow(Rejected::silently);
  }
}

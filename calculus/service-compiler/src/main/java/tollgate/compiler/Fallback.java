package tollgate.compiler;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.service.Term;
import tollgate.syntax.service.Node;

/**
 * The {@code else} that follows an operation, if one does. The operation takes it if it can fail.
 */
final class Fallback {
  /** Makes the operation's term. */
  interface Operation {
    Term with(@Nullable Term otherwise);
  }

  private final Body body;
  private final @Nullable Node node;
  private boolean isTaken;

  Fallback(Body body, @Nullable Node node) {
    this.body = body;
    this.node = node;
  }

  boolean isPresent() {
    return node != null;
  }

  boolean isTaken() {
    return isTaken;
  }

  /** For an operation that misses in the ordinary course of things. */
  Value required(Node.Call call, String when, SourceType type, Operation operation) {
    if (node == null) {
      body.errors.report(
          Rejected.of(
              "missing-else",
              call.at(),
              "`" + call.name() + "` needs an `else`, for when " + when,
              "Follow it with `else abort \"why\"`, `else return` or `else` and a value. Inside a larger expression, use brackets: `(... else 0)`."));
    }
    return complete(type, operation);
  }

  /** For one that aborts the call if it fails with no {@code else}. */
  Value optional(Node at, String what, SourceType type, Operation operation) {
    if (node == null) {
      body.effects.mayAbort(at, what);
    }
    return complete(type, operation);
  }

  Value complete(SourceType type, Operation operation) {
    return complete(type, operation, List.of());
  }

  /** For one that empties some places, unless it fails. */
  Value complete(SourceType type, Operation operation, List<Variable.Single> unpaid) {
    isTaken = true;
    if (node == null) {
      return new Value(operation.with(null), type);
    }
    Moves moves = body.frame.moves;
    var before = moves.snapshot();
    int rejections = body.errors.rejections();
    Value other =
        type.isUnit()
            ? body.statements.statement(node)
            : body.expressions.compile(node, new Statements.Use(true, type));
    if (other.exits()) {
      moves.restore(before);
      return new Value(operation.with(other.term()), type);
    }
    if (body.errors.rejections() == rejections) {
      unpaid.forEach(it -> body.errors.passes(() -> moves.requireKept(it, node.at())));
    }
    moves.meet(before);
    if (!other.type().matches(type)) {
      throw Rejected.type(
          node.at(),
          "this `else` gives " + other.type().described() + " in place of " + type.described(),
          "Give such a value, or leave with `return` or `abort \"why\"`.");
    }
    return new Value(
        operation.with(other.term()), Expressions.union(type, other.type(), node.at()));
  }
}

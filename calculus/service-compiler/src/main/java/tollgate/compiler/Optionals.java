package tollgate.compiler;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type.Kind;
import tollgate.syntax.Position;
import tollgate.syntax.service.Node;

/** Values that may be absent. A source's own {@code some} or {@code none} hides these. */
final class Optionals {
  static final String SOME = "some";
  static final String NONE = "none";

  private Optionals() {}

  static SourceType typeOf(SourceType item, Position at) {
    if (item.has(Kind.STACK)) {
      throw Rejected.stack(
          at, "an optional value cannot hold a stack", "A `Stack` may be empty as it is.");
    }
    return SourceType.option(item).computed(at);
  }

  static Value some(Body body, Node.Call call, @Nullable SourceType hint) {
    if (call.arguments().size() != 1) {
      throw Calls.wrongCount(call, "some(value)");
    }
    SourceType wanted = hint != null && hint.isOption() ? hint.item() : null;
    Value item = body.expressions.value(call.arguments().getFirst(), wanted);
    return new Value(
        Terms.apply(call, Primitive.LIST, item.term()), typeOf(item.type(), call.at()));
  }

  static Value none(Node at, @Nullable SourceType hint) {
    if (hint == null || !hint.isOption()) {
      throw Rejected.type(
          at.at(),
          hint == null ? "this `none` has no type" : "expected " + hint + ", but found `none`",
          "Declare an optional type, as in `var best: Option<Nat> = none`. To test, write `best == none`.");
    }
    return new Value(new Term.Blank(hint.erased()), hint);
  }

  /** {@code option else fallback} */
  static Value orElse(Value option, Node at, Fallback fallback) {
    List<Term> operands = List.of(option.term(), Value.of(0).term());
    return fallback.complete(
        option.type().item(),
        otherwise -> new Term.Apply(Terms.at(at), Primitive.NTH, operands, otherwise));
  }
}

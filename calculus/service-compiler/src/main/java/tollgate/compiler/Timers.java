package tollgate.compiler;

import java.util.List;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;
import tollgate.syntax.service.Declaration;
import tollgate.syntax.service.Node;

/** Compiles the setting of a timer. */
final class Timers {
  private final Body body;
  private final Methods methods;

  Timers(Body body) {
    this.body = body;
    this.methods = body.globals.methods;
  }

  Value compile(Node.Timer timer, Fallback fallback) {
    Node.Call call = timer.call();
    Declaration.Method declared = methods.declared.get(call.name());
    if (declared == null || call.receiver() != null || call.speaker() != null) {
      throw body.errors.unknown(
          call.at(),
          "method of this service called",
          call.name(),
          "A timer runs one of those: put this in a `private method`.");
    }
    int method =
        timer.fuel() == null
            ? methods.get(declared, call.at()).index()
            : methods.indexToBe(call.name());
    methods.timers.add(timer);
    body.effects.runs.add(call.name());
    body.effects.change(timer, "setting a timer");

    List<Term> arguments = body.calls.arguments(call, methods.typeOf(declared));
    Term time =
        body.globals.hasEnd || timer.fuel() != null
            ? body.expressions.matching(timer.time(), SourceType.INT).term()
            : body.expect(timer.time(), SourceType.INT);
    Term.Place fuel = timer.fuel() == null ? null : fuel(timer.fuel());
    Fallback.Operation operation =
        otherwise -> new Term.Schedule(Terms.at(timer), method, arguments, time, fuel, otherwise);
    if (fuel != null) {
      return fallback.required(
          call, "the stack cannot pay for its timer", SourceType.UNIT, operation);
    }
    return body.globals.hasEnd
        ? fallback.optional(
            timer, "a timer that is past the latest end", SourceType.UNIT, operation)
        : Value.statement(operation.with(null));
  }

  private Term.Place fuel(Node node) {
    if (!(body.variables.find(node) instanceof Variable.Single stack)
        || !stack.type().erased().equals(Type.TOKENS)) {
      throw Rejected.type(
          node.at(),
          "a timer is paid from a cell or a local that is a `Stack`",
          "Keep its fuel in `cell fuel: Stack`, and write `from fuel`.");
    }
    body.frame.moves.takeFrom(stack, node.at());
    return stack.place();
  }
}

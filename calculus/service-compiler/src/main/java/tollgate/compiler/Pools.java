package tollgate.compiler;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tollgate.kernel.Shape;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Term;
import tollgate.syntax.service.Node;

/**
 * A service's sends to plain programs that pool stacks. To those it is one party, so if it can also
 * take tokens out, all that it pays in must have one home.
 */
final class Pools {
  private record Message(String name, int arity) {}

  private final Set<Message> messages = new HashSet<>();
  private final List<Node.Send> ofAnyHome = new ArrayList<>();

  /** Whether a term gives a stack that is empty, or whose home is the service. */
  static boolean isOwn(Term stack) {
    return switch (stack) {
      case Term.Blank _ -> true;
      case Term.Block it -> !it.terms().isEmpty() && isOwn(it.terms().getLast());
      case Term.Apply it when it.op() == Primitive.REHOME || it.op() == Primitive.JOIN ->
          Terms.is(it.operands().getLast(), Primitive.SELF);
      default -> Terms.is(stack, Primitive.COLLECT);
    };
  }

  void add(Node.Send send, Shape shape, boolean hasOneHome) {
    messages.add(new Message(send.name().text(), shape.arity()));
    if (!hasOneHome) {
      ofAnyHome.add(send);
    }
  }

  /** Once all else is compiled. */
  void check(Diagnostics errors) {
    if (messages.size() > 1) {
      ofAnyHome.forEach(
          send ->
              errors.report(
                  Rejected.stack(
                      send.at(),
                      "`%s` pools all that this service sends as one party's, so it may pay one user in another's tokens"
                          .formatted(send.name().text()),
                      "Send `rehome(stack, self())`, and `collect` what comes back.")));
    }
  }
}

package tollgate.compiler;

import java.util.ArrayList;
import java.util.List;
import tollgate.syntax.service.Declaration;
import tollgate.syntax.service.Node;

/** Refuses code whose end or timers go ahead while a third party holds a payment up. */
final class Deadlines {
  private final Globals globals;
  private final List<Node.Call> freezable = new ArrayList<>();
  private final List<String> debtors = new ArrayList<>();

  Deadlines(Globals globals) {
    this.globals = globals;
  }

  /** Here a call aborts if another issuer has frozen a payee who is not its caller. */
  void mayBeFrozen(Node.Call payment) {
    freezable.add(payment);
  }

  /** The service calls a method of an import, which may then owe it money. */
  void dealWith(String service) {
    debtors.add(service);
  }

  /** Once all else is compiled. */
  void check(Declaration.Service service, Effects ofEnd) {
    List<Node.Name> onEnd = new ArrayList<>();
    for (Declaration member : service.members()) {
      if (member instanceof Declaration.Method it && it.kind() == Declaration.Kind.END) {
        onEnd.add(it.name());
      }
    }
    if (!onEnd.isEmpty() || !globals.methods.timers.isEmpty()) {
      freezable.forEach(this::requireElse);
    }
    if (!debtors.isEmpty() && !globals.methods.collectedBy(List.of(ofEnd)).isEmpty()) {
      globals.errors.report(
          Rejected.stack(
              onEnd.getFirst().at(),
              "`on end` collects, but what `%s` pays after the end goes to the heir"
                  .formatted(debtors.getFirst()),
              "Make the payee the heir, who needs no `collect`. Or say `ends never`, and collect in a method."));
    }
  }

  private void requireElse(Node.Call payment) {
    globals.errors.report(
        Rejected.of(
            "missing-else",
            payment.at(),
            "`%s` needs an `else` here, since a freeze would stop this call and not the service's deadline"
                .formatted(payment.name()),
            "Keep the stack there, to be claimed later. If no one loses by the delay, write `else abort \"why\"`."));
  }
}

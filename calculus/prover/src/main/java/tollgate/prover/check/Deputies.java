package tollgate.prover.check;

import java.util.List;
import java.util.function.IntFunction;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Objection;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Routes;
import tollgate.prover.flow.Triggers;
import tollgate.prover.flow.Value;

/**
 * Objects to a confused deputy: a send that a stranger can set off, on another program's name whose
 * receiver asks who is calling. It would hear that the deployer is.
 */
final class Deputies {
  private Deputies() {}

  static void check(
      Flow flow, Routes routes, IntFunction<ChannelType> imports, Publishers publishers) {
    List<Proc.Send> calls =
        flow.sends().stream()
            .filter(send -> flow.values(send.channel()).stream().anyMatch(it -> isChosen(flow, it)))
            .toList();
    if (calls.isEmpty()) {
      return;
    }
    Triggers unchecked = new Triggers(flow, routes, flow.trust::speaksForTheDeployer);
    for (Proc.Send send : calls) {
      if (unchecked.isForOthers(send)
          && flow.values(send.channel()).stream()
              .filter(it -> isChosen(flow, it))
              .anyMatch(
                  name ->
                      !(name instanceof Value.Name(int variable))
                          || publishers.mayBe(
                              variable, it -> it.asksWhoCalls(imports.apply(variable))))) {
        throw new Objection(
            "caller-lost",
            send.at(),
            "anyone can set this send off, and `%s` would take it for a call by the deployer"
                .formatted(routes.of(send).name()),
            "Let each user call that program itself, and pass on what it answers. Or send only under `if (caller() == who)`, where `who` is `deployer()`, a parameter or a literal. If strangers are meant to act in your name here, write `asDeployer(name!(...))`.");
      }
    }
  }

  /** A program that publishes nothing may be plain Rholang, which knows of no callers. */
  private static boolean isChosen(Flow flow, Value name) {
    return switch (name) {
      case Value.Name(int variable) -> flow.isImport(variable);
      case Value.Registered entry -> entry.uri() != null && flow.servesCallers();
      default -> false;
    };
  }
}

package tollgate.cli.user;

import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.cli.user.ContractReport.Standing;
import tollgate.client.RunningContract;
import tollgate.codec.Hash;
import tollgate.schema.Terms;

@Command(
    name = "terms",
    description = "Shows and verifies a running contract's source, arguments and signers.")
final class TermsCommand implements Action {
  @Parameters(paramLabel = "ID", description = "The deployment's id.")
  String id;

  @Option(names = "--min-height", paramLabel = "H", description = "Accept nothing older.")
  long minHeight;

  @Mixin Target target;

  @Override
  public int run(Console console) throws IOException {
    Hash wanted = References.id(id);
    try (var _ = target) {
      RunningContract contract =
          RunningContract.find(wanted, minHeight, target.session().lookups())
              .orElseThrow(
                  () ->
                      Failure.of(
                              "unknown",
                              "neither the terms nor the program of that deployment are kept")
                          .explained(
                              "It has not run, has ended, or began before rules 6. If it publishes a name, try: tollgate name"));
      ContractReport report =
          ContractReport.of(contract, namesOf(contract, target.session()), target.session());
      console.result(report.toJson(), report.text());
    }
    return OK;
  }

  /** Those whose code can be replaced. Only its terms tell under which names to look. */
  private List<Standing> namesOf(RunningContract contract, Session session) {
    if (contract.terms().isEmpty()) {
      return Terms.replaceableIn(contract.program()).stream()
          .map(it -> Standing.unchecked(it.label()))
          .toList();
    }
    return contract.terms().get().replaceableNames().stream()
        .map(
            name ->
                session
                    .ifPublished(name, minHeight)
                    .filter(it -> it.deployment().equals(contract.id()))
                    .map(it -> Standing.of(name, it, session))
                    .orElseGet(() -> Standing.unchecked(name.label())))
        .toList();
  }
}

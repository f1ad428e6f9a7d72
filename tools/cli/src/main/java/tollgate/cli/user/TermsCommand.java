package tollgate.cli.user;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.codec.Hash;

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
          RunningContract.find(wanted, minHeight, target.session())
              .orElseThrow(
                  () ->
                      Failure.of(
                              "unknown",
                              "neither the terms nor the program of that deployment are kept")
                          .explained(
                              "It has not run, has ended, or began before rules 6. If it publishes a name, try: tollgate name"));
      TermsReport report = TermsReport.of(contract, target.session());
      console.result(report.toJson(), report.rows() + report.source());
    }
    return OK;
  }
}

package tollgate.cli.user;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.language.Cautions;
import tollgate.client.Draft;
import tollgate.protocol.Call;
import tollgate.protocol.Deployment;
import tollgate.prover.Inspection;

@Command(
    name = "deploy",
    description = "Proves a program, signs it, sends it, and waits for its certified receipt.",
    footer = "Exits with 1 if it is refused or faults.")
final class DeployCommand implements Action {
  @Parameters(paramLabel = "FILE", description = "Source, or a .json file from: tollgate build.")
  Path file;

  @Option(
      names = "--purse",
      paramLabel = "NAME=PURSE",
      description = References.PURSE_HELP + " Default: the caller's main purse.")
  Map<String, String> purses = new LinkedHashMap<>();

  @Mixin Linking linking;

  @Mixin Signing signing;

  @Override
  public int run(Console console) throws IOException {
    try (Target target = signing.sending.open()) {
      Signing.Party party = signing.gather(purses);
      BuiltProgram built = linking.load(file, target, party.caller());
      Draft draft = signing.draft(built.program(), party);
      linking.addTo(draft, built, target, party.caller(), signing.recipients);
      Deployment deployment = draft.build();
      Call call = Call.of(deployment.intent(), built.program()).orThrow();
      linking.fuel.check(call, built.markup());
      if (signing.out == null) {
        if (!linking.proving.allowsFaults && !signing.sending.isDryRun) {
          TollProbe.check(deployment, built.program(), target.session());
        }
        Cautions.of(call.program(), Inspection.lockups(call.instance())).forEach(console::progress);
      }
      return signing.finish(deployment, console);
    }
  }
}

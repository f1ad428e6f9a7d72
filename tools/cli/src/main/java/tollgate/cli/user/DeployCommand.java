package tollgate.cli.user;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Pairs;
import tollgate.client.Draft;
import tollgate.protocol.Call;
import tollgate.protocol.Deployment;
import tollgate.protocol.Import;
import tollgate.schema.TextFile;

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
      description = References.PURSE_HELP + " Default: the caller's main purse.",
      parameterConsumer = Pairs.class)
  Map<String, String> purses = new LinkedHashMap<>();

  @Option(
      names = "--digest",
      paramLabel = "HEX",
      split = ",",
      description = "32 bytes in its arguments or source that are no address, such as a hash lock.")
  List<String> digests = List.of();

  @Mixin Linking linking;

  @Mixin Signing signing;

  @Override
  public int run(Console console) throws IOException {
    try (Target target = signing.sending.open()) {
      Party party = signing.gather(purses);
      BuiltProgram built = linking.load(file, target, party.caller());
      Draft draft = signing.draft(built.program(), party);
      linking.addTo(draft, built, target, party.caller(), signing.recipients);
      Deployment deployment = draft.build();
      Call call = Call.of(deployment.intent(), built.program()).orThrow();
      signing.recipients.add(linking.payableHex(call, file), digests, call);
      linking.fuel.check(call, built.markup());
      audit(call, target).require();
      if (signing.out == null && !linking.proving.allowsFaults) {
        TollProbe.check(deployment, built.program(), target.session());
      }
      for (Import wanted : deployment.intent().imports()) {
        linking.powersOver(wanted, signing.out == null, target).forEach(console::progress);
      }
      return signing.finish(deployment, party, console);
    }
  }

  private String sourceOf(Call call) throws IOException {
    String carried = call.program().program().source();
    return carried.isEmpty() ? TextFile.read(file) : carried;
  }

  private Audit audit(Call call, Target target) throws IOException {
    boolean isProved = !file.toString().endsWith(BuiltProgram.EXTENSION);
    Audit.Known known =
        new Audit.Known(
            isProved ? Optional.of(sourceOf(call)) : Optional.empty(),
            linking.lookedUp(),
            signing.out != null);
    Audit audit = Audit.of(call, known, linking.proving.allowsFaults, target, signing.out == null);
    if (audit.supplyDoubt().isPresent()) {
      // Its author can still mend the arithmetic, so no file is written in doubt.
      audit = Audit.of(call, known, false, target, true);
    }
    return audit;
  }
}

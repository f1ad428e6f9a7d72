package tollgate.cli.user;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.protocol.Admitted;
import tollgate.protocol.Call;
import tollgate.protocol.Deployment;
import tollgate.protocol.Verdict;

@Command(
    name = "submit",
    description = "Sends a signed deployment file. However often it is sent, it runs once.")
final class SubmitCommand implements Action {
  @Parameters(paramLabel = "FILE", description = "Written by deploy or transfer with --out.")
  Path file;

  @Mixin Flaws flaws;
  @Mixin Sending sending;

  @Override
  public int run(Console console) throws IOException {
    try (var _ = sending.open()) {
      Deployment deployment = DeploymentFile.read(file);
      requireSafe(deployment);
      if (!sending.isDryRun) {
        return sending.send(deployment, file, console);
      }
      console.progress(
          "A dry run is no receipt. If this file has been sent, make another only once submit, without --dry-run, says `refused` or `expired`.");
      return sending.dryRun(deployment, console);
    }
  }

  /** One that has run, or no longer can, is only being asked after. */
  private void requireSafe(Deployment deployment) throws IOException {
    if (flaws.areAllowed
        || (!sending.isDryRun && !deployment.awaitedSigners().isEmpty())
        || System.currentTimeMillis() > deployment.window().untilMs()
        || !(Admitted.program(deployment).then(code -> Call.of(deployment.intent(), code))
            instanceof Verdict.Valid(Call call))) {
      return;
    }
    Session session = sending.target.session();
    try {
      Audit audit = flaws.audit(call, sending.target, true);
      if (audit.refusal().isPresent()) {
        throw Flaws.failureOf(audit.refusal().get());
      }
      TollProbe.check(deployment, call.program(), session);
    } catch (Failure unsafe) {
      if (session.client().receipt(deployment.id(), 0).handle((it, _) -> it == null).join()) {
        throw unsafe.explained(Flaws.ADVICE);
      }
    }
  }
}

package tollgate.cli.user;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.protocol.Deployment;

@Command(
    name = "submit",
    description = "Sends a signed deployment file. However often it is sent, it runs once.")
final class SubmitCommand implements Action {
  @Parameters(paramLabel = "FILE", description = "Written by deploy or transfer with --out.")
  Path file;

  @Mixin Sending sending;

  @Override
  public int run(Console console) throws IOException {
    try (var _ = sending.open()) {
      Deployment deployment = DeploymentFile.read(file);
      if (!sending.isDryRun) {
        return sending.send(deployment, file, console);
      }
      console.progress(
          "A dry run is no receipt. If this file has been sent, make another only once submit, without --dry-run, says `refused` or `expired`.");
      return sending.dryRun(deployment, console);
    }
  }
}

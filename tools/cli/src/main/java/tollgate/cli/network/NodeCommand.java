package tollgate.cli.network;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.node.NodeMain;

@Command(name = "node", description = "Runs one validator in the foreground, until SIGTERM.")
final class NodeCommand implements Action {
  @Option(names = "--config", required = true, paramLabel = "F", description = "Its config file.")
  Path config;

  @Mixin LieOption lies;

  @Override
  public int run(Console console) throws IOException, InterruptedException {
    NodeMain.serve(config, lies.interposer(config));
    return OK;
  }
}

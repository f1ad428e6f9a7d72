package tollgate.cli.network;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.crypto.Committee;
import tollgate.node.config.NodeConfig;
import tollgate.node.config.NodeFiles;
import tollgate.node.genesis.FirstBalances;

@Command(name = "format", description = FormatCommand.DESCRIPTION)
final class FormatCommand implements Action {
  static final String DESCRIPTION =
      "Prepares data for a NEW validator's first start. Never use it after losing a disk.";

  @Option(names = "--config", required = true, paramLabel = "F", description = "A config file.")
  Path config;

  @Override
  public int run(Console console) throws IOException {
    NodeFiles files = NodeFiles.read(NodeConfig.read(config));
    // Whoever made the genesis could list a key that cancels the others, and then certify alone.
    Committee.checkKeys(files.network().members());
    FirstBalances.read(files.config().network(), files.network().funding());
    files.format();
    return report(console, List.of(files.config().data()));
  }

  static int report(Console console, List<Path> folders) {
    folders.forEach(folder -> console.say("Formatted " + folder));
    console.result(Map.of("formatted", folders), "");
    return OK;
  }
}

package tollgate.cli.network;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.node.config.NodeConfig;
import tollgate.node.host.ConsentSlip;
import tollgate.node.host.SetupException;

@Command(name = "resume", description = ResumeCommand.DESCRIPTION)
final class ResumeCommand implements Action {
  static final String DESCRIPTION =
      "Ends a restart's wait for silent validators. Never use it if a disk was restored.";

  @Option(
      names = "--config",
      required = true,
      arity = "1..*",
      paramLabel = "F",
      description = "The config file of each running validator.")
  List<Path> configs;

  @Override
  public int run(Console console) throws IOException, InterruptedException {
    return resume(console, configs);
  }

  static int resume(Console console, List<Path> configs) throws IOException, InterruptedException {
    List<Path> folders = new ArrayList<>();
    for (Path config : configs) {
      folders.add(NodeConfig.read(config).data());
    }
    List<Path> resumed = new ArrayList<>();
    for (Path data : folders) {
      switch (ConsentSlip.give(data)) {
        case RESUMED -> {
          resumed.add(data);
          console.say("Resumed " + data);
        }
        case NOT_WAITING -> console.progress("No validator is waiting on " + data);
        case IS_A_COPY ->
            throw new SetupException(
                "copied-data",
                data
                    + " is a copy, and waits for every validator. Only if it was copied after the"
                    + " original last ran, delete the file `copied` in it, restart it, and run this again");
      }
    }
    if (resumed.isEmpty()) {
      throw new SetupException(
          "not-waiting",
          "nothing was done. Only a running validator whose log says WAITING can be resumed, which"
              + " takes answers from over two-thirds that have their disks");
    }
    console.result(Map.of("resumed", resumed), "");
    return OK;
  }
}

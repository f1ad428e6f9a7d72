package tollgate.cli.network;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.launch.Cores;
import tollgate.launch.Fleet;
import tollgate.launch.Followers;
import tollgate.launch.HostFolder;
import tollgate.launch.ValidatorProcess;
import tollgate.node.config.Addresses;

@Command(
    name = "host",
    description = "Runs this machine's validators, from the folder that inventory made for it.",
    subcommands = {
      HostCommand.Format.class,
      HostCommand.Start.class,
      HostCommand.Status.class,
      HostCommand.Resume.class,
      HostCommand.Stop.class
    })
final class HostCommand {
  private static final String DATA = "Holds a data folder for each validator.";

  abstract static class InFolder implements Action {
    @Option(names = "--dir", required = true, paramLabel = "D", description = "This host's folder.")
    Path dir;
  }

  abstract static class WithLogs extends InFolder {
    @Option(
        names = "--logs",
        required = true,
        paramLabel = "D",
        description = "Holds each validator's log, config and process id.")
    Path logs;
  }

  @Command(name = "format", description = FormatCommand.DESCRIPTION)
  static final class Format extends InFolder {
    @Option(names = "--data", required = true, paramLabel = "D", description = DATA)
    Path data;

    @Option(
        names = "--only",
        paramLabel = "NAME",
        description = "Just the validator that has joined with the key NAME.key.")
    List<String> only = new ArrayList<>();

    @Override
    public int run(Console console) throws IOException {
      HostFolder host = new HostFolder(dir);
      return FormatCommand.report(
          console, host.format(data, only.isEmpty() ? host.members() : only));
    }
  }

  @Command(name = "start", description = "Starts the validators not running. It formats nothing.")
  static final class Start extends WithLogs {
    @Option(names = "--data", required = true, paramLabel = "D", description = DATA)
    Path data;

    @Option(
        names = "--listen",
        paramLabel = "ADDRESS",
        description = "Default: as before, or 0.0.0.0.")
    Optional<String> listen = Optional.empty();

    @Option(names = "--cores", paramLabel = "N", description = "Pin each to N cores of its own.")
    int cores;

    @Option(names = "--archive", description = "Keep all history, from now on.")
    boolean archive;

    @Option(names = "--prune-archive", description = "Delete old history, even an archive's.")
    boolean pruneArchive;

    @Option(names = "--region-delays", description = "For tests: imitate the reference delays.")
    boolean regionDelays;

    @Option(names = "--ready", description = "Wait until they are ready, not just listening.")
    boolean ready;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "Default: 180.")
    int timeoutSeconds = 180;

    @Option(names = "--followers", paramLabel = "N", description = "Run at least N followers too.")
    int followers;

    @Option(
        names = "--follower-port",
        paramLabel = "PORT",
        description = "Of the first new follower's API. Default: 8700.")
    int followerPort = 8700;

    @Mixin LieOption lies;

    @Override
    public int run(Console console) throws IOException, InterruptedException {
      Failure.checkRange("--cores", cores, 0, Runtime.getRuntime().availableProcessors());
      if (archive && pruneArchive) {
        throw Failure.usage("give --archive or --prune-archive, not both");
      }
      Failure.checkRange("--followers", followers, 0, Followers.COUNT_MAX);
      Failure.checkRange("--follower-port", followerPort, 1, Addresses.PORT_MAX - followers);
      HostFolder host = new HostFolder(dir);
      var options =
          new HostFolder.Options(
              data, listen, cores, archive, pruneArchive, regionDelays, followers, followerPort);
      Fleet fleet = host.start(logs, options, lies.main());
      Fleet following = host.followers(logs).start(Cores.NONE, fleet);
      Duration timeout = Duration.ofSeconds(timeoutSeconds);
      for (Fleet each : List.of(fleet, following)) {
        if (ready) {
          each.awaitReady(timeout, console::progress);
        } else {
          each.awaitListening(timeout, console::progress);
        }
      }
      return FleetReport.print(console, fleet, following);
    }
  }

  @Command(name = "status", description = "Lists the validators.")
  static final class Status extends WithLogs {
    @Override
    public int run(Console console) throws IOException {
      HostFolder host = new HostFolder(dir);
      return FleetReport.print(console, host.fleet(logs), host.followers(logs).fleet());
    }
  }

  @Command(name = "resume", description = ResumeCommand.DESCRIPTION)
  static final class Resume extends WithLogs {
    @Override
    public int run(Console console) throws IOException, InterruptedException {
      List<ValidatorProcess> validators = new HostFolder(dir).fleet(logs).validators();
      return ResumeCommand.resume(
          console, validators.stream().map(ValidatorProcess::configFile).toList());
    }
  }

  @Command(name = "stop", description = "Stops the validators, and keeps their data.")
  static final class Stop extends WithLogs {
    @Override
    public int run(Console console) throws IOException, InterruptedException {
      HostFolder host = new HostFolder(dir);
      Fleet fleet = host.fleet(logs);
      Fleet following = host.followers(logs).fleet();
      following.stop();
      fleet.stop();
      return FleetReport.print(console, fleet, following);
    }
  }
}

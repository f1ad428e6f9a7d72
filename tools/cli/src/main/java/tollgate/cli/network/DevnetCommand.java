package tollgate.cli.network;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.cli.TariffOptions;
import tollgate.kernel.Tariff;
import tollgate.launch.Cores;
import tollgate.launch.Devnet;
import tollgate.launch.Devnet.Shape;
import tollgate.launch.Fleet;
import tollgate.launch.Followers;
import tollgate.schema.Json;

@Command(
    name = "devnet",
    description = "Runs a development network on this machine's loopback.",
    subcommands = {
      DevnetCommand.Up.class,
      DevnetCommand.Status.class,
      DevnetCommand.Down.class,
      DevnetCommand.Partition.class,
      DevnetCommand.Heal.class
    })
final class DevnetCommand {
  abstract static class InFolder implements Action {
    @Option(names = "--dir", required = true, paramLabel = "D", description = "Its folder.")
    Path dir;
  }

  @Command(
      name = "up",
      description = "Creates a network if there is none, and starts the validators not running.")
  static final class Up extends InFolder {
    private static final int CORES_MAX = 1024;

    @Mixin ShapeOptions shape;
    @Mixin TariffOptions storage;
    @Mixin LieOption lies;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "How long to wait for them.")
    @Nullable Integer timeoutSeconds;

    @Option(
        names = "--cores",
        paramLabel = "N",
        description =
            "Pin each to N cores of its own, now and at later starts. 0 pins none."
                + " A new network sizes its cuts for N.")
    @Nullable Integer cores;

    @Option(names = "--followers", paramLabel = "N", description = "Run at least N followers too.")
    int followers;

    @Option(
        names = "--follower-cores",
        paramLabel = "N",
        description = "Pin each follower to N cores of its own, now and at later starts.")
    int followerCores;

    @Override
    public int run(Console console) throws IOException, InterruptedException {
      Tariff tariff = storage.orDevelopment(cores == null ? 1 : cores);
      Failure.checkRange("--followers", followers, 0, Followers.COUNT_MAX);
      Failure.checkRange("--follower-cores", followerCores, 0, CORES_MAX);
      if (cores != null) {
        Failure.checkRange("--cores", cores, 0, CORES_MAX);
        if (!Devnet.exists(dir)) {
          // Or the next try, with fewer validators, would find this shape and keep it.
          Cores.allowed().share(shape.or(Shape.SMALL).validators(), cores);
        }
      }
      Devnet devnet = Devnet.openOrCreate(dir, shape.or(Shape.SMALL), tariff);
      boolean hasOtherTariff =
          storage.isGiven() && !devnet.network().tariff().equals(Optional.of(tariff));
      if (hasOtherTariff || !shape.or(devnet.shape()).equals(devnet.shape())) {
        console.progress(dir + " already holds a network of another shape, which is kept");
      }
      if (cores != null) {
        devnet.pin(cores);
      }
      devnet.listFollowers(followers);
      devnet.startMissing(lies.main());
      Duration timeout =
          timeoutSeconds == null ? devnet.patience() : Duration.ofSeconds(timeoutSeconds);
      Fleet following = devnet.startFollowers(followers, followerCores);
      devnet.fleet().awaitReadyUnaided(timeout, console::progress);
      following.awaitReady(timeout, console::progress);
      return FleetReport.print(console, devnet.fleet(), following);
    }
  }

  @Command(name = "status", description = "Lists the validators.")
  static final class Status extends InFolder {
    @Override
    public int run(Console console) throws IOException {
      Devnet devnet = Devnet.open(dir);
      return FleetReport.print(console, devnet.fleet(), devnet.followers().fleet());
    }
  }

  @Command(name = "down", description = "Stops the validators, and keeps their data.")
  static final class Down extends InFolder {
    @Override
    public int run(Console console) throws IOException, InterruptedException {
      Devnet devnet = Devnet.open(dir);
      devnet.down();
      return FleetReport.print(console, devnet.fleet(), devnet.followers().fleet());
    }
  }

  @Command(name = "partition", description = "Cuts some validators off from the others.")
  static final class Partition extends InFolder {
    @Option(names = "--side", required = true, split = ",", paramLabel = "I", description = "Who.")
    Set<Integer> side;

    @Override
    public int run(Console console) throws IOException {
      Devnet devnet = Devnet.open(dir);
      int last = devnet.shape().validators() - 1;
      side.forEach(index -> Failure.checkRange("--side", index, 0, last));
      devnet.partition(side);
      console.result(Json.object("side", side), "Validators " + side + " are cut off.");
      return OK;
    }
  }

  @Command(name = "heal", description = "Ends a partition.")
  static final class Heal extends InFolder {
    @Override
    public int run(Console console) throws IOException {
      Devnet.open(dir).heal();
      console.result(Json.object("side", Set.of()), "No validator is cut off.");
      return OK;
    }
  }
}

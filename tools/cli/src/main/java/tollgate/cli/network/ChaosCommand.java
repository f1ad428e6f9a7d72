package tollgate.cli.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.cli.Main;
import tollgate.launch.Devnet;
import tollgate.launch.Devnet.Shape;
import tollgate.launch.Lease;
import tollgate.launch.chaos.Chaos;
import tollgate.launch.chaos.Fault;
import tollgate.node.host.SetupException;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;

@Command(
    name = "chaos",
    sortOptions = false,
    description = "Runs the freight load on a new local network under faults, and audits it.")
final class ChaosCommand implements Action {
  private static final int VALIDATORS_MIN = 4;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "A new folder, which keeps the logs and the record.")
  Path dir;

  @Option(names = "--seed", required = true, paramLabel = "N", description = "Fixes the faults.")
  long seed;

  @Option(names = "--seconds", paramLabel = "S", description = "For how long. Default: 60.")
  int seconds = 60;

  @Option(names = "--rate", paramLabel = "R", description = "Deployments a second. Default: 200.")
  int rate = 200;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      description =
          "Some of kill, pause, wipe, rollback, partition, blackout, split. Default: all.")
  List<Fault> kinds = List.of(Fault.values());

  @Mixin ShapeOptions shapeOptions;

  private final List<String> failures = new CopyOnWriteArrayList<>();

  @Override
  public int run(Console console) throws IOException, InterruptedException {
    Shape shape = shapeOptions.or(Shape.SMALL);
    Failure.checkRange("--validators", shape.validators(), VALIDATORS_MIN, Devnet.VALIDATORS_MAX);
    if (Devnet.exists(dir)) {
      throw Failure.of("exists", dir + " holds a network. Chaos wipes disks, so it makes its own.");
    }
    Devnet devnet = Devnet.openOrCreate(dir, shape);
    try (Lease _ = devnet.lease()) {
      devnet.up(console::progress);
      Chaos chaos = new Chaos(devnet, kinds, seed, console::progress);
      JsonValue load = loadUnder(chaos);
      JsonValue audit = call("audit");
      return report(console, chaos.outcomes(), load, audit);
    }
  }

  private JsonValue loadUnder(Chaos chaos) throws IOException, InterruptedException {
    CompletableFuture<JsonValue> load =
        CompletableFuture.supplyAsync(
            () -> call("load", "--rate", rate, "--seconds", seconds, "--seed", seed),
            Thread.ofPlatform().daemon()::start);
    // The record appears once the opening balances are read, which needs a quiet network.
    while (!load.isDone() && !Files.exists(history())) {
      Thread.sleep(50);
    }
    long endNanos = System.nanoTime() + seconds * 1_000_000_000L;
    try {
      chaos.run(() -> !load.isDone() && System.nanoTime() - endNanos < 0);
    } catch (SetupException e) {
      failures.add(String.valueOf(e.getMessage()));
    }
    return load.join();
  }

  private int report(Console console, List<Chaos.Outcome> rounds, JsonValue load, JsonValue audit) {
    List<JsonValue> violations = audit.get("violations").list(violation -> violation);
    violations.forEach(violation -> failures.add("violation: " + violation));
    audit.get("unreachable").list(one -> failures.add("unreachable at the end: " + one));
    long slowestMs = rounds.stream().mapToLong(Chaos.Outcome::recoveryMs).max().orElse(0);
    failures.forEach(console::say);
    console.result(
        Json.object(
            "ok", failures.isEmpty(),
            "failures", failures,
            "violations", violations,
            "unchecked", audit.get("unchecked"),
            "rounds", rounds,
            "load", load),
        "%d rounds of faults, the slowest recovery in %d ms. %s sent, %s unserved. %d failures."
            .formatted(
                rounds.size(), slowestMs, load.get("sent"), load.get("unserved"), failures.size()));
    return failures.isEmpty() ? OK : BAD_RESULT;
  }

  /** Runs another command on the network and its record, just as a user would. */
  private JsonValue call(Object... words) {
    String[] args =
        Stream.concat(Stream.of(words), Stream.of("--dir", dir, "--history", history(), "--json"))
            .map(Object::toString)
            .toArray(String[]::new);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Main.run(new PrintStream(out, true, UTF_8), System.err, args);
    JsonValue result = JsonValue.parse(out.toByteArray());
    if (result.find("error").isPresent()) {
      failures.add(args[0] + ": " + result.get("error").get("message").text());
      throw Failure.of("chaos-failed", String.join("\n", failures));
    }
    return result;
  }

  private Path history() {
    return dir.resolve("history.jsonl");
  }
}

package tollgate.cli.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Option;
import tollgate.cli.Failure;
import tollgate.load.flood.Abuse;
import tollgate.load.flood.FloodPlan;
import tollgate.load.plan.Schedule;
import tollgate.protocol.Deployment;
import tollgate.schema.Json;

/** The hostile traffic that goes with a run. */
final class FloodOptions {
  @Option(
      names = "--hostile",
      paramLabel = "R",
      description = "Hostile deployments a second, from this process.")
  int rate;

  @Option(
      names = "--hostile-kinds",
      split = ",",
      paramLabel = "KIND",
      description =
          "Some of junk, bad-signature, bad-proof, bloated, unfunded, duplicate and long-run,"
              + " which are the default, and of paid, refused, passed-balance, copies and orphan; or all.")
  List<String> kinds = new ArrayList<>();

  @Option(
      names = "--hostile-keys",
      paramLabel = "N",
      description = "How many keys sign them. Default: ${DEFAULT-VALUE}.")
  int keys = 1_000;

  @Option(
      names = "--hostile-connections",
      paramLabel = "N",
      description =
          "How many connections wait for answers, in all. What finds none free goes on a new one,"
              + " which hangs up after 0.1 s. Default: ${DEFAULT-VALUE}.")
  int connections = 2_048;

  @Option(
      names = "--hostile-at",
      split = ",",
      paramLabel = "I",
      description = "The validators to aim at. Default: all.")
  List<Integer> targets = new ArrayList<>();

  @Option(
      names = "--hostile-bytes-min",
      paramLabel = "N",
      description = "The least size. Default: ${DEFAULT-VALUE}.")
  int bytesMin = 2_048;

  @Option(
      names = "--hostile-bytes-max",
      paramLabel = "N",
      description = "The greatest size. Default: ${DEFAULT-VALUE}.")
  int bytesMax = Deployment.BYTES_MAX;

  @Option(
      names = "--hostile-patience",
      paramLabel = "MS",
      description =
          "How long to wait for an answer before connecting anew. Default: ${DEFAULT-VALUE}.")
  long patienceMs = 5_000;

  Optional<FloodPlan> plan(int seconds, int validators) {
    if (rate == 0) {
      return Optional.empty();
    }
    if (targets.stream().anyMatch(target -> target < 0 || target >= validators)) {
      throw Failure.usage("the network's validators are numbered from 0 to " + (validators - 1));
    }
    return Optional.of(
        new FloodPlan(
            new Schedule.Step(rate, seconds),
            kinds.isEmpty() ? Abuse.USUAL : abuses(),
            bytesMin,
            bytesMax,
            keys,
            connections,
            targets.isEmpty() ? IntStream.range(0, validators).boxed().toList() : targets,
            patienceMs));
  }

  private List<Abuse> abuses() {
    return kinds.equals(List.of("all"))
        ? List.of(Abuse.values())
        : kinds.stream().map(this::abuse).toList();
  }

  private Abuse abuse(String word) {
    return Stream.of(Abuse.values())
        .filter(abuse -> Json.word(abuse).equals(word))
        .findAny()
        .orElseThrow(() -> Failure.usage("there is no hostile kind \"" + word + "\": see --help"));
  }
}

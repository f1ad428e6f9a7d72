package tollgate.cli.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tollgate.cli.Failure;
import tollgate.load.drive.Regions;
import tollgate.load.plan.Contracts;
import tollgate.load.plan.Fill;
import tollgate.load.plan.Longevity;
import tollgate.load.plan.Plan;
import tollgate.load.plan.Population;
import tollgate.load.plan.Schedule;
import tollgate.load.plan.Shape;
import tollgate.load.record.Share;
import tollgate.load.workload.Workload;
import tollgate.schema.Json;
import tollgate.schema.NetworkFile;

/** What a run sends, and which share of that is this process's. */
final class PlanOptions {
  @Option(
      names = "--rate",
      required = true,
      paramLabel = "R",
      description = "Deployments a second, over all parts and regions together.")
  int rate;

  @Option(names = "--seconds", paramLabel = "S", description = "For how long.")
  @Nullable Integer seconds;

  @Option(names = "--seed", required = true, paramLabel = "N", description = "Fixes the workload.")
  long seed;

  @Option(
      names = "--contracts",
      paramLabel = "KIND",
      description = "plain, the default, or services: the same plan, sent to services.")
  Contracts contracts = Contracts.PLAIN;

  @Option(
      names = "--then",
      paramLabel = "RATE:SECONDS",
      description = "A further step, such as a burst. May be repeated.")
  List<String> laterSteps = new ArrayList<>();

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "Sends at the first rate for this long beforehand, and reports that apart.")
  int warmUpSeconds;

  @Option(
      names = "--ramp",
      paramLabel = "SECONDS",
      description = "Rises to the first rate over this long, as the start of the warm-up.")
  int rampSeconds;

  @Option(
      names = "--beside",
      split = ",",
      paramLabel = "SHAPE[:RATE]",
      description =
          "Also sends some of companies, backend, new-programs, payouts, merchant and payroll, or"
              + " mix for all six; or hot-purses or hot-service. Rates are over all parts and"
              + " regions.")
  List<String> beside = new ArrayList<>();

  @Option(names = "--part", paramLabel = "I/N", description = "Sends only part I of N, from 1.")
  String part = "1/1";

  @Option(names = "--region", paramLabel = "NAME", description = "Sends only for users there.")
  @Nullable String region;

  @Mixin LongevityOptions longevity;

  Schedule schedule() {
    if (longevity.fill != null) {
      if (seconds != null
          || warmUpSeconds != 0
          || rampSeconds != 0
          || !laterSteps.isEmpty()
          || !beside.isEmpty()) {
        throw Failure.usage(
            "--fill goes at one rate until it is done: leave out --seconds, --warm-up, --ramp,"
                + " --then and --beside");
      }
      return Fill.schedule(longevity.fill, rate);
    }
    if (seconds == null) {
      throw Failure.usage("say for how long: --seconds S");
    }
    List<Schedule.Step> steps = new ArrayList<>(Schedule.ramp(rate, rampSeconds));
    if (warmUpSeconds != 0) {
      steps.add(new Schedule.Step(rate, warmUpSeconds));
    }
    steps.add(new Schedule.Step(rate, seconds));
    for (String step : laterSteps) {
      int[] numbers = pair(step, ":", "--then takes RATE:SECONDS, such as 4165:10");
      steps.add(new Schedule.Step(numbers[0], numbers[1]));
    }
    return new Schedule(steps);
  }

  Plan plan(NetworkFile network, long startMs) throws IOException {
    int purses = network.funding().developmentPurses();
    if (purses == 0) {
      throw Failure.of("no-development-purses", "the workload needs a network that has some");
    }
    Schedule schedule = schedule();
    long endMs = startMs + 1000L * schedule.seconds() + Workload.LIFETIME_MS;
    Population population = new Population(purses, Regions.of(network).names().size());
    List<Shape.Extra> extras =
        beside.isEmpty() ? null : beside.stream().flatMap(PlanOptions::extras).toList();
    Longevity lasting = longevity.longevity(network, endMs);
    Longevity.Old old = lasting == null ? null : lasting.old();
    if (old != null && old.plan().contractsOrPlain() != contracts) {
      throw Failure.usage(
          "the fill of --old was sent with --contracts "
              + Json.word(old.plan().contractsOrPlain()));
    }
    return new Plan(seed, schedule, population, lasting, extras).sentTo(contracts);
  }

  private static Stream<Shape.Extra> extras(String text) {
    if (text.equals("mix")) {
      return Stream.of(Shape.values()).filter(it -> !it.isHot()).map(Shape::atUsualRate);
    }
    for (Shape shape : Shape.values()) {
      Matcher matcher = Pattern.compile(Json.word(shape) + "(?::([0-9]{1,9}))?").matcher(text);
      if (matcher.matches()) {
        String rate = matcher.group(1);
        return Stream.of(
            rate == null ? shape.atUsualRate() : new Shape.Extra(shape, Integer.parseInt(rate)));
      }
    }
    throw Failure.usage("--beside takes no \"" + text + "\": see --help");
  }

  Share share(NetworkFile network) {
    List<String> regions = Regions.of(network).names();
    if (region != null && !regions.contains(region)) {
      throw Failure.usage("the network's regions are " + String.join(", ", regions));
    }
    int[] numbers = pair(part, "/", "--part takes I/N, such as 1/4");
    return new Share(region == null ? null : regions.indexOf(region), numbers[0], numbers[1]);
  }

  private static int[] pair(String text, String separator, String usage) {
    Matcher matcher = Pattern.compile("([0-9]{1,9})" + separator + "([0-9]{1,9})").matcher(text);
    if (!matcher.matches()) {
      throw Failure.usage(usage);
    }
    return new int[] {Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2))};
  }
}

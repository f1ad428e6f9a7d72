package tollgate.cli.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.schema.Json;
import tollgate.sim.Outcome;
import tollgate.sim.Scenario;
import tollgate.sim.Simulation;
import tollgate.sim.Traffic;

@Command(
    name = "sim",
    sortOptions = false,
    description = "Runs the real validator code under simulated faults, and checks every promise.")
final class SimCommand implements Action {
  private static final Pattern RANGE = Pattern.compile("(\\d{1,18})(?:\\.\\.(\\d{1,18}))?");
  private static final int VALIDATORS_MAX = 1000;
  private static final int THREADS_MAX = 256;
  private static final int PROGRESS_SEEDS = 100;

  /** Held here, since the logging library forgets the level of a logger that no one holds. */
  private static final Logger VALIDATORS_LOG = Logger.getLogger("tollgate");

  @Option(
      names = "--seeds",
      required = true,
      paramLabel = "A..B",
      description = "The seeds to run, both included. One seed alone also tells its story.")
  String seeds;

  @Option(
      names = "--validators",
      paramLabel = "N",
      description = "The committee's size. Default: from 4 to 16, by the seed.")
  @Nullable Integer validators;

  @Option(
      names = "--contracts",
      paramLabel = "KIND",
      description =
          "plain, the default; services; both; followers; club: services that call one another; or upgrade: both, across a switch from rules 5.")
  Traffic traffic = Traffic.PLAIN;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Seeds run at once. Default: the cores, up to 8.")
  int threads = Math.min(8, Runtime.getRuntime().availableProcessors());

  private record Failed(long seed, String message, String scenario) {}

  private final List<Failed> failures = new ArrayList<>();
  private final Map<String, Long> exercised = new TreeMap<>();
  private long done;
  private long receipts;

  @Override
  public int run(Console console) {
    Matcher range = RANGE.matcher(seeds);
    if (!range.matches()) {
      throw Failure.usage("--seeds takes a range such as 1..100, or one seed");
    }
    long first = Long.parseLong(range.group(1));
    long last = range.group(2) == null ? first : Long.parseLong(range.group(2));
    checkOptions(first, last);
    VALIDATORS_LOG.setLevel(Level.OFF);
    LongStream.rangeClosed(first, last)
        .mapToObj(seed -> validators == null ? Scenario.of(seed) : Scenario.of(seed, validators))
        .map(scenario -> scenario.with(traffic))
        .gather(Gatherers.mapConcurrent(threads, Simulation::run))
        .forEach(outcome -> report(outcome, first == last, console));
    console.result(
        Json.object(
            "seeds", done, "receipts", receipts, "exercised", exercised, "failures", failures),
        "%d seeds, %d receipts, %d failures".formatted(done, receipts, failures.size()));
    return failures.isEmpty() ? OK : BAD_RESULT;
  }

  private void checkOptions(long first, long last) {
    if (last < first) {
      throw Failure.usage("--seeds must not end before it starts");
    }
    if (validators != null) {
      Failure.checkRange("--validators", validators, 1, VALIDATORS_MAX);
    }
    Failure.checkRange("--threads", threads, 1, THREADS_MAX);
  }

  private void report(Outcome outcome, boolean isAlone, Console console) {
    Scenario scenario = outcome.scenario();
    done++;
    receipts += outcome.receipts();
    outcome.counts().forEach((what, count) -> exercised.merge(Json.word(what), count, Long::sum));
    if (isAlone) {
      console.say(scenario.toString());
      outcome.story().forEach(console::say);
      console.say("trace " + Long.toHexString(outcome.trace()));
    }
    if (outcome.failure() != null) {
      failures.add(new Failed(scenario.seed(), outcome.failure(), scenario.toString()));
      console.say("seed " + scenario.seed() + " FAILED: " + outcome.failure());
    }
    if (done % PROGRESS_SEEDS == 0) {
      console.progress(done + " seeds run, " + failures.size() + " failed");
    }
  }
}

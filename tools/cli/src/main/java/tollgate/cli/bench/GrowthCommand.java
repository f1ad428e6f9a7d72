package tollgate.cli.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import tollgate.bench.dearest.Growth;
import tollgate.bench.dearest.GrowthTrial;
import tollgate.bench.dearest.Testbed;
import tollgate.bench.dearest.Trial.Bill;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.schema.Json;

@Command(
    name = "growth",
    description =
        "Time cuts whose programs grow tenfold in each way, alone and in pairs, beside a full"
            + " honest cut.")
final class GrowthCommand implements Action {
  /** A cut counts at the least of so many runs, since the first pay for compiling. */
  private static final int RUNS = 3;

  private static final int HONEST_RUNS = 30;

  /** An empty cut costs something too. */
  private static final long TICKS_MIN = 1_000_000;

  /** The slowest cut of one trial. */
  record Row(String name, double ms, double nanosPerTick) {
    @Override
    public String toString() {
      return String.format(Locale.ROOT, "%7.1f ms, %6.1f ns a tick: %s", ms, nanosPerTick, name);
    }
  }

  @Override
  public int run(Console console) throws IOException {
    List<Row> rows = new ArrayList<>();
    Row honest;
    try (Testbed testbed = new Testbed(false)) {
      honest = rowOf("honest", GrowthTrial.honest(testbed), HONEST_RUNS);
      for (Growth growth :
          Stream.concat(Growth.all(false).stream(), Growth.all(true).stream()).toList()) {
        rows.add(rowOf(growth.toString(), GrowthTrial.of(testbed, growth), RUNS));
        console.progress(rows.getLast().toString());
      }
    }
    Row slowest = rows.stream().max(Comparator.comparingDouble(Row::ms)).orElseThrow();
    Row dearest = rows.stream().max(Comparator.comparingDouble(Row::nanosPerTick)).orElseThrow();
    console.result(
        Json.object("honest", honest, "slowest", slowest, "dearestTick", dearest, "all", rows),
        "%s\nThe slowest cut:\n%s\nThe dearest tick:\n%s".formatted(honest, slowest, dearest));
    return OK;
  }

  private static Row rowOf(String name, GrowthTrial trial, int runs) {
    Bill least =
        Stream.generate(trial::run)
            .limit(runs)
            .min(Comparator.comparingLong(Bill::nanos))
            .orElseThrow();
    return new Row(
        name, least.nanos() / 1e6, (double) least.nanos() / Math.max(TICKS_MIN, least.ticks()));
  }
}

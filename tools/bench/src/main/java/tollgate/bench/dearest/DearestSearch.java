package tollgate.bench.dearest;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import tollgate.bench.dearest.Trial.Bill;

/** Climbs from the known dear programs: it mutates the record holder of each measure in turn. */
public final class DearestSearch {
  private static final int CUTS = 40;

  /** A record counts at the least of so many runs, since a first one pays for compiling. */
  private static final int RUNS = 3;

  /** A ratio over less work than this would only measure what an empty cut costs. */
  private static final long TICKS_MIN = 1_000_000;

  /** What is maximised. */
  public enum Measure {
    CUT_MICROS("µs in one cut", Bill::nanos, 1000),
    CUT_TICKS("ticks in one cut", Bill::ticks, 1),
    CUT_RECEIPT_BYTES("bytes of receipts in one cut", Bill::receiptBytes, 1),
    CUT_ALLOCATED_BYTES("bytes allocated in one cut", Bill::allocatedBytes, 1),
    NANOS_PER_TOKEN("ns a token", Bill::nanos, Bill::tokens),
    NANOS_PER_TICK("ns a tick", Bill::nanos, Bill::ticks),
    ALLOCATED_BYTES_PER_TOKEN("bytes allocated a token", Bill::allocatedBytes, Bill::tokens),
    ALLOCATED_BYTES_PER_TICK("bytes allocated a tick", Bill::allocatedBytes, Bill::ticks),
    RECEIPT_BYTES_PER_TOKEN("bytes of receipts a token", Bill::receiptBytes, Bill::tokens),
    RECEIPT_BYTES_PER_TICK("bytes of receipts a tick", Bill::receiptBytes, Bill::ticks);

    private interface Score {
      double of(List<Bill> bills);
    }

    private final String unit;

    @SuppressWarnings("ImmutableEnumChecker") // A pure function.
    private final Score score;

    Measure(String unit, ToLongFunction<Bill> part, long divisor) {
      this.unit = unit;
      this.score = bills -> (double) bills.stream().mapToLong(part).max().orElse(0) / divisor;
    }

    Measure(String unit, ToLongFunction<Bill> part, ToLongFunction<Bill> per) {
      this.unit = unit;
      this.score =
          bills -> {
            Bill all = bills.stream().reduce(Bill.NONE, Bill::plus);
            long divisor = Math.max(1, per.applyAsLong(all));
            return all.ticks() < TICKS_MIN ? 0 : (double) part.applyAsLong(all) / divisor;
          };
    }

    public String unit() {
      return unit;
    }

    public double of(List<Bill> bills) {
      return score.of(bills);
    }
  }

  public record Finding(Measure measure, double value, Specimen specimen) {}

  private final Map<Measure, Finding> records = new EnumMap<>(Measure.class);
  private final Testbed testbed;
  private final Consumer<String> progress;

  private DearestSearch(Testbed testbed, Consumer<String> progress) {
    this.testbed = testbed;
    this.progress = progress;
  }

  /** Tries every seed and then so many mutants, and returns the dearest for each measure. */
  public static List<Finding> run(
      Testbed testbed, int mutants, long seed, Consumer<String> progress) {
    DearestSearch search = new DearestSearch(testbed, progress);
    Specimen.SEEDS.forEach(specimen -> search.consider(specimen, RUNS));
    Random random = new Random(seed);
    for (int i = 0; i < mutants; i++) {
      List<Specimen> parents = search.records.values().stream().map(Finding::specimen).toList();
      // Half come from the seeds, so that one strong family does not hide the others.
      List<Specimen> pool = random.nextBoolean() ? parents : Specimen.SEEDS;
      search.consider(pool.get(random.nextInt(pool.size())).mutated(random), 1);
    }
    return List.copyOf(search.records.values());
  }

  private void consider(Specimen specimen, int runsMin) {
    List<Bill> least = Trial.run(testbed, specimen, CUTS);
    for (int run = 1; run < RUNS && !least.isEmpty() && (run < runsMin || beatsAny(least)); run++) {
      least = quicker(least, Trial.run(testbed, specimen, CUTS));
    }
    for (Measure measure : Measure.values()) {
      if (beats(measure, least)) {
        records.put(measure, new Finding(measure, measure.of(least), specimen));
      }
    }
    progress.accept(
        least.isEmpty()
            ? "cannot be deployed: " + specimen
            : String.format(
                Locale.ROOT,
                "%5.1f ms a cut, %5.1f ns a tick, %4d taken: %s",
                Measure.CUT_MICROS.of(least) / 1000,
                Measure.NANOS_PER_TICK.of(least),
                least.getFirst().taken(),
                specimen));
  }

  private boolean beatsAny(List<Bill> bills) {
    return List.of(Measure.values()).stream().anyMatch(measure -> beats(measure, bills));
  }

  private boolean beats(Measure measure, List<Bill> bills) {
    Finding best = records.get(measure);
    return best == null || measure.of(bills) > best.value();
  }

  /** Both runs did the same, so each cut counts at its better time. */
  private static List<Bill> quicker(List<Bill> first, List<Bill> second) {
    List<Bill> least = new ArrayList<>();
    for (int i = 0; i < first.size(); i++) {
      least.add(first.get(i).nanos() <= second.get(i).nanos() ? first.get(i) : second.get(i));
    }
    return least;
  }
}

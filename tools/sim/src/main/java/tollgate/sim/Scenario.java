package tollgate.sim;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tollgate.consensus.Tuning;
import tollgate.sim.faults.Fault;
import tollgate.sim.faults.Lie;
import tollgate.sim.faults.Nemesis;
import tollgate.state.Rulebook;
import tollgate.validator.Settings;
import tollgate.validator.history.Retention;
import tollgate.validator.snapshot.StateSizes;

/**
 * All that a seed decides before its run begins.
 *
 * @param faults a few kinds for each seed, so that each kind is sometimes dense
 */
public record Scenario(
    long seed,
    int size,
    boolean hasRegions,
    Settings settings,
    SortedMap<Integer, Lie> liars,
    List<Fault> faults,
    long faultGapMs,
    int seconds,
    int rate,
    Traffic traffic) {

  /** Small committees are the quickest to run, and the likeliest to hit a bare quorum. */
  private static final List<Integer> SIZES = List.of(4, 4, 4, 4, 5, 6, 7, 7, 7, 8, 10, 10, 13, 16);

  /** These ledgers are small, so most seeds cache little or nothing, and have short segments. */
  private static final List<StateSizes> STATE_SIZES =
      List.of(new StateSizes(0, 64 << 10), new StateSizes(50_000, 16 << 10), StateSizes.STANDARD);

  /** Keeps all of a run, in several volumes. */
  private static final Retention RETENTION = new Retention(3_600_000, 4 << 20);

  public static Scenario of(long seed) {
    return of(seed, SIZES.get(new SplittableRandom(~seed).nextInt(SIZES.size())));
  }

  public static Scenario of(long seed, int size) {
    SplittableRandom random = new SplittableRandom(seed ^ 0x5CE7A210L);
    Settings settings =
        new Settings(
            tuning(random),
            RETENTION,
            random.nextLong(2_000, 8_000),
            Rulebook.CURRENT,
            Settings.STANDARD.switchWaitMs(),
            STATE_SIZES.get(Math.floorMod(seed, STATE_SIZES.size())));
    List<Fault> faults = shuffled(List.of(Fault.values()), random);
    return new Scenario(
        seed,
        size,
        random.nextBoolean(),
        settings,
        liars(size, random),
        faults.subList(0, random.nextInt(2, 9)),
        random.nextLong(300, 3_000),
        random.nextInt(10, 25),
        random.nextInt(5, 25),
        Traffic.PLAIN);
  }

  public Scenario with(Traffic other) {
    return new Scenario(
        seed, size, hasRegions, settings, liars, faults, faultGapMs, seconds, rate, other);
  }

  @Override
  public String toString() {
    return "%d validators %s, liars %s, %s about every %d ms for %d s, %s"
        .formatted(
            size,
            hasRegions ? "in four regions" : "in one place",
            liars,
            faults,
            faultGapMs,
            seconds,
            settings.tuning());
  }

  private static Tuning tuning(SplittableRandom random) {
    if (random.nextInt(6) == 0) {
      return Tuning.STANDARD;
    }
    int termViews = List.of(2, 4, 8, 8, 16, 32, 128).get(random.nextInt(7));
    return new Tuning(
        termViews,
        random.nextInt(Math.min(termViews, 6)),
        Tuning.STANDARD.cutMicros(),
        random.nextInt(4) == 0 ? 0 : Tuning.STANDARD.bundleMicros(),
        random.nextInt(4, 13));
  }

  /** None, some or all that the limit allows, which leaves the rest of it to false disks. */
  private static SortedMap<Integer, Lie> liars(int size, SplittableRandom random) {
    int faultsMax = Nemesis.faultsMax(size);
    int count = List.of(0, random.nextInt(faultsMax + 1), faultsMax).get(random.nextInt(3));
    List<Lie> lies = shuffled(Arrays.asList(Lie.values()), random).subList(0, 2);
    SortedMap<Integer, Lie> liars = new TreeMap<>();
    for (int member :
        shuffled(IntStream.range(0, size).boxed().toList(), random).subList(0, count)) {
      liars.put(member, lies.get(random.nextInt(lies.size())));
    }
    return liars;
  }

  private static <T> List<T> shuffled(List<T> items, SplittableRandom random) {
    List<T> copy = new ArrayList<>(items);
    Collections.shuffle(copy, random);
    return copy;
  }
}

package tollgate.sim.world;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import tollgate.host.fake.FakeLinks;

/** The links' delays and losses. Member {@code i} is in region {@code i % 4}. */
public final class LinkConditions implements FakeLinks.LinkConditions {
  public static final List<String> REGIONS = List.of("us-east", "us-west", "europe", "asia");

  private static final int[][] ROUND_TRIP_MS = {
    {2, 78, 86, 237}, {78, 2, 147, 166}, {86, 147, 2, 171}, {237, 166, 171, 2}
  };

  private final RandomGenerator random;
  private final boolean hasRegions;
  private final List<FakeLinks.LinkConditions> storms = new ArrayList<>();

  public LinkConditions(RandomGenerator random, boolean hasRegions) {
    this.random = random;
    this.hasRegions = hasRegions;
  }

  /** Adds a storm's delays and losses to all others, and returns what ends it. */
  public Runnable add(FakeLinks.LinkConditions storm) {
    storms.add(storm);
    return () -> storms.remove(storm);
  }

  @Override
  public long delayMicros(int from, int to, byte[] frame) {
    long micros = random.nextLong(500, 1_500);
    if (hasRegions) {
      micros += ROUND_TRIP_MS[from % REGIONS.size()][to % REGIONS.size()] * 500L;
    }
    for (FakeLinks.LinkConditions storm : storms) {
      long more = storm.delayMicros(from, to, frame);
      if (more == LOST) {
        return LOST;
      }
      micros += more;
    }
    return micros;
  }
}

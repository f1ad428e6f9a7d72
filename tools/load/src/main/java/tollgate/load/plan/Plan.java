package tollgate.load.plan;

import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * The freight workload for one seed. Every iteration yields the same deployments, in time order.
 *
 * @param longevity absent for the workload as it usually is
 */
public record Plan(
    long seed, Schedule schedule, Population population, @Nullable Longevity longevity)
    implements Iterable<Planned> {
  /** The usual auctions and lanes have all retired this long after the run. */
  public static final long GRACE_MS = 2_000;

  public Plan(long seed, Schedule schedule, Population population) {
    this(seed, schedule, population, null);
  }

  public Longevity longevityOrNone() {
    return longevity == null ? Longevity.NONE : longevity;
  }

  @Override
  public Iterator<Planned> iterator() {
    return longevityOrNone().fills() ? new Fill(this).iterator() : new Planner(this);
  }
}

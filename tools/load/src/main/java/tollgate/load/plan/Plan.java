package tollgate.load.plan;

import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * The freight workload for one seed. Every iteration yields the same deployments, in time order.
 *
 * @param longevity absent for the workload as it usually is
 * @param beside what is sent beside the workload, if anything
 * @param contracts absent for plain ones
 */
public record Plan(
    long seed,
    Schedule schedule,
    Population population,
    @Nullable Longevity longevity,
    @Nullable List<Shape.Extra> beside,
    @Nullable Contracts contracts)
    implements Iterable<Planned> {
  /** The usual auctions and lanes have all retired this long after the run. */
  public static final long GRACE_MS = 2_000;

  public Plan(long seed, Schedule schedule, Population population) {
    this(seed, schedule, population, null);
  }

  public Plan(long seed, Schedule schedule, Population population, @Nullable Longevity longevity) {
    this(seed, schedule, population, longevity, null);
  }

  public Plan(
      long seed,
      Schedule schedule,
      Population population,
      @Nullable Longevity longevity,
      @Nullable List<Shape.Extra> beside) {
    this(seed, schedule, population, longevity, beside, null);
  }

  public Plan sentTo(Contracts kind) {
    return new Plan(
        seed, schedule, population, longevity, beside, kind == Contracts.PLAIN ? null : kind);
  }

  private Stream<Planned> stream() {
    return StreamSupport.stream(spliterator(), false);
  }

  public Contracts contractsOrPlain() {
    return contracts == null ? Contracts.PLAIN : contracts;
  }

  public List<Shape.Extra> extras() {
    return beside == null ? List.of() : beside;
  }

  public Longevity longevityOrNone() {
    return longevity == null ? Longevity.NONE : longevity;
  }

  /** The same in the order of their numbers: the workload, and then what is sent beside it. */
  public Iterable<Planned> bySequence() {
    if (extras().isEmpty()) {
      return this;
    }
    long workload = schedule.deployments();
    return () ->
        Stream.concat(
                stream().filter(it -> it.sequence() < workload),
                stream().filter(it -> it.sequence() >= workload))
            .iterator();
  }

  @Override
  public Iterator<Planned> iterator() {
    if (longevityOrNone().fills()) {
      return new Fill(this).iterator();
    }
    return extras().isEmpty() ? new Planner(this) : new Extras(this, new Planner(this));
  }
}

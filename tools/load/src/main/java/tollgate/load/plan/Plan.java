package tollgate.load.plan;

import java.util.Iterator;

/**
 * The freight workload for one seed. Every iteration yields the same deployments, in time order.
 */
public record Plan(long seed, Schedule schedule, Population population)
    implements Iterable<Planned> {
  @Override
  public Iterator<Planned> iterator() {
    return new Planner(this);
  }
}

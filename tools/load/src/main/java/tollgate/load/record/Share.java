package tollgate.load.record;

import org.jspecify.annotations.Nullable;
import tollgate.load.plan.Planned;

/**
 * The deployments that one process of a run sends: part {@code part} of {@code parts}, counted from
 * 1, of one region's deployments or, without a region, of all.
 */
public record Share(@Nullable Integer region, int part, int parts) {
  public static final Share ALL = new Share(null, 1, 1);

  public Share {
    if (part < 1 || part > parts) {
      throw new IllegalArgumentException("a part must be i/n, with i from 1 to n");
    }
  }

  public boolean holds(Planned planned) {
    return (region == null || region == planned.region()) && planned.sequence() % parts == part - 1;
  }
}

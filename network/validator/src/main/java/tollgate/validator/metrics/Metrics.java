package tollgate.validator.metrics;

import java.util.Arrays;
import java.util.List;

/** One validator's counts and stage times. */
public final class Metrics {
  private final long[] counts = new long[Count.values().length];
  private final List<Histogram> stages =
      Arrays.stream(Stage.values()).map(stage -> new Histogram()).toList();

  public void count(Count what) {
    count(what, 1);
  }

  public void count(Count what, long more) {
    counts[what.ordinal()] += more;
  }

  public void time(Stage stage, long micros) {
    of(stage).add(Math.max(0, micros));
  }

  public long of(Count what) {
    return counts[what.ordinal()];
  }

  public Histogram of(Stage stage) {
    return stages.get(stage.ordinal());
  }
}

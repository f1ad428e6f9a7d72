package tollgate.load.report;

import java.util.Collection;
import tollgate.load.record.Line;

/** What became of some deployments. A percentile among the unserved is infinite. */
public record Waits(
    long sent,
    long executed,
    long refused,
    long unserved,
    double p50Ms,
    double p90Ms,
    double p99Ms,
    double maxMs) {
  public static Waits of(Collection<Line.Sent> sent) {
    double[] waitsMs = sent.stream().mapToDouble(Waits::waitMs).sorted().toArray();
    long unserved = sent.stream().filter(one -> one.answer() == null).count();
    long refused =
        sent.stream().filter(one -> one.answer() != null && one.answer().refused()).count();
    return new Waits(
        sent.size(),
        sent.size() - refused - unserved,
        refused,
        unserved,
        percentile(waitsMs, 50),
        percentile(waitsMs, 90),
        percentile(waitsMs, 99),
        percentile(waitsMs, 100));
  }

  /** The smallest value that at least {@code percent} in a hundred do not exceed; 0 of none. */
  public static double percentile(double[] sorted, int percent) {
    return sorted.length == 0
        ? 0
        : sorted[(int) Math.ceilDiv((long) sorted.length * percent, 100) - 1];
  }

  private static double waitMs(Line.Sent sent) {
    return sent.answer() != null ? sent.answer().waitMs() : Double.POSITIVE_INFINITY;
  }
}

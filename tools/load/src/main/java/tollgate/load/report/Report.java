package tollgate.load.report;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import tollgate.load.record.Run;

/**
 * A run's figures. Only {@code warmUp} and {@code perSecond} include the warm-up.
 *
 * @param unservedBecause how many deployments went unanswered for each reason
 * @param failedOver how many took more than one request
 * @param shortReceipts how many were answered in the short form
 * @param longestSilence the longest time for which something was waiting and no receipt came
 * @param worstSecond by the p99 of what was scheduled in it
 */
public record Report(
    Waits measured,
    Optional<Waits> warmUp,
    Map<String, Waits> byRegion,
    Map<String, Waits> byKind,
    Map<String, Long> unservedBecause,
    long failedOver,
    long shortReceipts,
    Lateness generatorLateness,
    Silence longestSilence,
    List<Second> perSecond,
    Worst worstSecond,
    Map<String, Worst> worstSecondByRegion,
    Optional<Slowest> slowest) {

  /** How far the generator itself fell behind its schedule. The waits include this. */
  public record Lateness(double p50Ms, double p99Ms, double maxMs) {
    /** A fiftieth of the longest p99 that passes. */
    private static final long HARMLESS_MS = 20;

    public static Lateness of(Durations lateMs) {
      return new Lateness(lateMs.percentile(50), lateMs.percentile(99), lateMs.percentile(100));
    }

    /** Whether the network would have shown markedly shorter waits to a better generator. */
    public boolean matters() {
      return p99Ms > HARMLESS_MS;
    }
  }

  public record Worst(long second, double p99Ms) {}

  public record Silence(long fromMs, long lengthMs) {}

  /**
   * One second of the run: the waits of what was scheduled in it, and how many receipts came in it.
   */
  public record Second(
      long second, long sent, long unserved, double p50Ms, double p99Ms, long receipts) {}

  public static Report of(Run run) {
    Tally tally = new Tally(run.header());
    run.sent().forEach(tally::add);
    return tally.report(run.sent());
  }
}

package tollgate.load.report;

import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;
import tollgate.load.record.Line;
import tollgate.load.record.Run;

/**
 * A run's figures. Only {@code warmUp} and {@code perSecond} include the warm-up.
 *
 * @param unservedBecause how many deployments went unanswered for each reason
 * @param failedOver how many took more than one request
 * @param shortReceipts how many were answered in the short form
 * @param longestSilence the longest time for which something was waiting and no receipt came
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
    List<Second> perSecond) {

  /** How far the generator itself fell behind its schedule. The waits include this. */
  public record Lateness(double p50Ms, double p99Ms, double maxMs) {}

  public record Silence(long fromMs, long lengthMs) {}

  /**
   * One second of the run: the waits of what was scheduled in it, and how many receipts came in it.
   */
  public record Second(
      long second, long sent, long unserved, double p50Ms, double p99Ms, long receipts) {}

  public static Report of(Run run) {
    long warmUpMs = run.header().warmUpSeconds() * 1000L;
    List<Line.Sent> warmUp = run.sent().stream().filter(s -> atMs(s) < warmUpMs).toList();
    List<Line.Sent> measured = run.sent().stream().filter(s -> atMs(s) >= warmUpMs).toList();
    return new Report(
        Waits.of(measured),
        warmUpMs == 0 ? Optional.empty() : Optional.of(Waits.of(warmUp)),
        waitsBy(measured, sent -> run.header().regions().get(sent.planned().region())),
        waitsBy(measured, sent -> sent.planned().action().kind()),
        measured.stream()
            .map(Line.Sent::unserved)
            .filter(Objects::nonNull)
            .collect(groupingBy(reason -> reason, TreeMap::new, counting())),
        measured.stream().filter(s -> s.answer() != null && s.answer().attempts() > 1).count(),
        measured.stream().filter(s -> s.answer() != null && s.answer().isShort()).count(),
        lateness(measured),
        longestSilence(measured),
        perSecond(run.sent()));
  }

  private static <K> Map<K, Waits> waitsBy(List<Line.Sent> sent, Function<Line.Sent, K> key) {
    return sent.stream()
        .collect(groupingBy(key, TreeMap::new, collectingAndThen(toList(), Waits::of)));
  }

  private static Lateness lateness(List<Line.Sent> sent) {
    double[] lateMs = sent.stream().mapToDouble(Line.Sent::lateMs).sorted().toArray();
    return new Lateness(
        Waits.percentile(lateMs, 50), Waits.percentile(lateMs, 99), Waits.percentile(lateMs, 100));
  }

  /**
   * A silence starts at a receipt or, if nothing was waiting then, at the next deployment. One that
   * never ends is counted up to the last deployment.
   */
  private static Silence longestSilence(List<Line.Sent> sent) {
    long[] receiptsMs = receiptsMs(sent).sorted().toArray();
    long[] sendsMs = sent.stream().mapToLong(Report::atMs).sorted().toArray();
    Silence longest = new Silence(0, 0);
    for (int i = 0; i <= receiptsMs.length && i < sendsMs.length; i++) {
      long fromMs = i == 0 ? sendsMs[0] : Math.max(receiptsMs[i - 1], sendsMs[i]);
      long untilMs = i < receiptsMs.length ? receiptsMs[i] : sendsMs[sendsMs.length - 1];
      if (untilMs - fromMs > longest.lengthMs()) {
        longest = new Silence(fromMs, untilMs - fromMs);
      }
    }
    return longest;
  }

  private static List<Second> perSecond(List<Line.Sent> sent) {
    Map<Long, Waits> scheduled = waitsBy(sent, one -> atMs(one) / 1000);
    Map<Long, Long> received =
        receiptsMs(sent).boxed().collect(groupingBy(atMs -> atMs / 1000, counting()));
    long lastMs =
        LongStream.concat(sent.stream().mapToLong(Report::atMs), receiptsMs(sent)).max().orElse(0);
    return LongStream.rangeClosed(0, lastMs / 1000)
        .mapToObj(
            second -> {
              Waits waits = scheduled.getOrDefault(second, Waits.of(List.of()));
              long receipts = received.getOrDefault(second, 0L);
              return new Second(
                  second, waits.sent(), waits.unserved(), waits.p50Ms(), waits.p99Ms(), receipts);
            })
        .toList();
  }

  private static LongStream receiptsMs(List<Line.Sent> sent) {
    return sent.stream()
        .mapMultiToLong(
            (one, times) -> {
              if (one.answer() != null) {
                times.accept(atMs(one) + one.answer().waitMs());
              }
            });
  }

  private static long atMs(Line.Sent sent) {
    return sent.planned().atMs();
  }
}

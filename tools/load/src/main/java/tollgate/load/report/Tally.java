package tollgate.load.report;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import tollgate.load.record.Answer;
import tollgate.load.record.Line;

/** Makes a run's report and keeps none of its lines. */
final class Tally {
  private final Line.Header header;
  private final Group measured = new Group();
  private final Group warmUp = new Group();
  private final Map<String, Group> byRegion = new HashMap<>();
  private final Map<String, Group> byKind = new HashMap<>();
  private final Map<Long, Group> bySecond = new HashMap<>();
  private final Map<String, Map<Long, Group>> byRegionAndSecond = new TreeMap<>();
  private final SlowestTally slowest;
  private final Map<Long, Long> receiptsBySecond = new HashMap<>();
  private final Map<String, Long> unservedBecause = new TreeMap<>();
  private final Durations lateMs = new Durations();
  private final LongStream.Builder sends = LongStream.builder();
  private final LongStream.Builder receipts = LongStream.builder();
  private long failedOver;
  private long shortReceipts;
  private long lastMs;

  private static final class Group {
    private final Durations waitsMs = new Durations();
    private long sent;
    private long refused;
    private long unserved;

    void add(Line.Sent one) {
      Answer answer = one.answer();
      sent++;
      if (answer == null) {
        unserved++;
        waitsMs.addInfinity();
      } else {
        refused += answer.refused() ? 1 : 0;
        waitsMs.add(answer.waitMs());
      }
    }

    Waits waits() {
      return new Waits(
          sent,
          sent - refused - unserved,
          refused,
          unserved,
          waitsMs.percentile(50),
          waitsMs.percentile(90),
          waitsMs.percentile(99),
          waitsMs.percentile(100));
    }
  }

  Tally(Line.Header header) {
    this.header = header;
    slowest = new SlowestTally(header);
  }

  void add(Line.Sent sent) {
    long atMs = sent.planned().atMs();
    Answer answer = sent.answer();
    long endMs = answer == null ? atMs : atMs + answer.waitMs();
    lastMs = Math.max(lastMs, endMs);
    group(bySecond, atMs / 1000).add(sent);
    if (answer != null) {
      receiptsBySecond.merge(endMs / 1000, 1L, Long::sum);
    }
    if (atMs < header.warmUpSeconds() * 1000L) {
      warmUp.add(sent);
      return;
    }
    measured.add(sent);
    slowest.add(sent);
    String region = header.regions().get(sent.planned().region());
    group(byRegion, region).add(sent);
    group(byRegionAndSecond.computeIfAbsent(region, _ -> new HashMap<>()), atMs / 1000).add(sent);
    group(byKind, sent.planned().action().kind()).add(sent);
    lateMs.add(sent.lateMs());
    sends.add(atMs);
    if (sent.unserved() != null) {
      unservedBecause.merge(sent.unserved(), 1L, Long::sum);
    }
    if (answer != null) {
      receipts.add(endMs);
      failedOver += answer.attempts() > 1 ? 1 : 0;
      shortReceipts += answer.isShort() ? 1 : 0;
    }
  }

  /** Call it once, after the last line, with the lines again. */
  Report report(List<Line.Sent> again) {
    Map<String, Report.Worst> worstByRegion = new TreeMap<>();
    byRegionAndSecond.forEach((region, seconds) -> worstByRegion.put(region, worstOf(seconds)));
    return new Report(
        measured.waits(),
        header.warmUpSeconds() == 0 ? Optional.empty() : Optional.of(warmUp.waits()),
        waitsOf(byRegion),
        waitsOf(byKind),
        unservedBecause,
        failedOver,
        shortReceipts,
        Report.Lateness.of(lateMs),
        longestSilence(),
        perSecond(),
        worstOf(bySecond),
        worstByRegion,
        slowest.report(again));
  }

  private Report.Worst worstOf(Map<Long, Group> seconds) {
    return seconds.entrySet().stream()
        .filter(second -> second.getKey() >= header.warmUpSeconds())
        .map(second -> new Report.Worst(second.getKey(), second.getValue().waits().p99Ms()))
        .max(Comparator.comparingDouble(Report.Worst::p99Ms))
        .orElse(new Report.Worst(0, 0));
  }

  private static <K> Group group(Map<K, Group> groups, K key) {
    return groups.computeIfAbsent(key, _ -> new Group());
  }

  private static Map<String, Waits> waitsOf(Map<String, Group> groups) {
    Map<String, Waits> waits = new TreeMap<>();
    groups.forEach((name, group) -> waits.put(name, group.waits()));
    return waits;
  }

  /**
   * A silence starts at a receipt or, if nothing was waiting then, at the next deployment. One that
   * never ends is counted up to the last deployment.
   */
  private Report.Silence longestSilence() {
    long[] receiptsMs = receipts.build().sorted().toArray();
    long[] sendsMs = sends.build().sorted().toArray();
    Report.Silence longest = new Report.Silence(0, 0);
    for (int i = 0; i <= receiptsMs.length && i < sendsMs.length; i++) {
      long fromMs = i == 0 ? sendsMs[0] : Math.max(receiptsMs[i - 1], sendsMs[i]);
      long untilMs = i < receiptsMs.length ? receiptsMs[i] : sendsMs[sendsMs.length - 1];
      if (untilMs - fromMs > longest.lengthMs()) {
        longest = new Report.Silence(fromMs, untilMs - fromMs);
      }
    }
    return longest;
  }

  private List<Report.Second> perSecond() {
    return LongStream.rangeClosed(0, lastMs / 1000)
        .mapToObj(
            second -> {
              Waits waits = group(bySecond, second).waits();
              long received = receiptsBySecond.getOrDefault(second, 0L);
              return new Report.Second(
                  second, waits.sent(), waits.unserved(), waits.p50Ms(), waits.p99Ms(), received);
            })
        .toList();
  }
}

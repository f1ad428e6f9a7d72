package tollgate.load.report;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import tollgate.load.record.Answer;
import tollgate.load.record.Line;
import tollgate.load.record.Trip;

/** Finds the {@link Slowest} in two passes over the measured answers that tell of their trips. */
final class SlowestTally {
  private static final int FROM_PERCENTILE = 98;
  private static final int GROUPS_MAX = 10;
  private static final int STAGES = 5;

  private final Line.Header header;
  private final Durations waitsMs = new Durations();
  private final Map<Arrival, Long> firstReceiptsMs = new HashMap<>();

  private record Arrival(int region, long height) {}

  /** The stages of some answers, added up by region. */
  private final class Sum {
    final long[][] stagesMs = new long[header.regions().size()][STAGES];
    final long[] counts = new long[stagesMs.length];
    long among;
    long fromHeight = Long.MAX_VALUE;

    void add(Arrival arrival, long[] ownMs, boolean isCounted) {
      among++;
      if (isCounted) {
        counts[arrival.region()]++;
        fromHeight = Math.min(fromHeight, arrival.height());
        for (int stage = 0; stage < STAGES; stage++) {
          stagesMs[arrival.region()][stage] += ownMs[stage];
        }
      }
    }

    long count() {
      return (long) overRegions(region -> counts[region]);
    }

    double mean(int stage) {
      return overRegions(region -> stagesMs[region][stage]) / count();
    }

    Slowest.Group against(Sum usual, String name) {
      IntToDoubleFunction expected =
          stage ->
              overRegions(
                  region ->
                      (double) counts[region]
                          * usual.stagesMs[region][stage]
                          / usual.counts[region]);
      Slowest.Stages excess =
          stagesOf(stage -> mean(stage) - expected.applyAsDouble(stage) / count());
      return new Slowest.Group(name, count(), among, fromHeight, excess);
    }

    private double overRegions(IntToDoubleFunction of) {
      return IntStream.range(0, counts.length).filter(it -> counts[it] > 0).mapToDouble(of).sum();
    }
  }

  SlowestTally(Line.Header header) {
    this.header = header;
  }

  /** The first pass. */
  void add(Line.Sent sent) {
    Answer answer = sent.answer();
    if (answer != null && isCounted(sent, answer)) {
      waitsMs.add(answer.waitMs());
      firstReceiptsMs.merge(
          arrivalOf(sent, answer), sent.planned().atMs() + answer.waitMs(), Math::min);
    }
  }

  /** The second. */
  Optional<Slowest> report(Iterable<Line.Sent> again) {
    double overMs = waitsMs.percentile(FROM_PERCENTILE);
    if (overMs == waitsMs.percentile(100)) {
      return Optional.empty();
    }
    Sum usual = new Sum();
    Sum all = new Sum();
    Map<String, Sum> byRegion = new TreeMap<>();
    Map<Integer, Sum> byDoor = new TreeMap<>();
    Map<Integer, Sum> byLeader = new TreeMap<>();
    Map<Long, Sum> bySecond = new TreeMap<>();
    for (Line.Sent sent : again) {
      Answer answer = sent.answer();
      if (answer != null && isCounted(sent, answer)) {
        Trip trip = Objects.requireNonNull(answer.trip());
        Arrival arrival = arrivalOf(sent, answer);
        long[] stagesMs = stagesMs(sent, answer, trip);
        boolean isSlow = answer.waitMs() > overMs;
        usual.add(arrival, stagesMs, true);
        all.add(arrival, stagesMs, isSlow);
        sum(byRegion, header.regions().get(arrival.region())).add(arrival, stagesMs, isSlow);
        sum(byDoor, trip.door()).add(arrival, stagesMs, isSlow);
        sum(bySecond, sent.planned().atMs() / 1000).add(arrival, stagesMs, isSlow);
        if (trip.leader() != null) {
          sum(byLeader, trip.leader()).add(arrival, stagesMs, isSlow);
        }
      }
    }
    return Optional.of(
        new Slowest(
            overMs,
            stagesOf(usual::mean),
            all.against(usual, "all"),
            fullest(byRegion, usual),
            fullest(byDoor, usual),
            fullest(byLeader, usual),
            fullest(bySecond, usual)));
  }

  private boolean isCounted(Line.Sent sent, Answer answer) {
    return answer.trip() != null && sent.planned().atMs() >= 1000L * header.warmUpSeconds();
  }

  private long[] stagesMs(Line.Sent sent, Answer answer, Trip trip) {
    long firstMs =
        Objects.requireNonNull(firstReceiptsMs.get(arrivalOf(sent, answer)))
            - sent.planned().atMs();
    return new long[] {
      sent.lateMs(),
      trip.admittedMs() - sent.lateMs(),
      trip.cutMs() - trip.admittedMs(),
      firstMs - trip.cutMs(),
      answer.waitMs() - firstMs
    };
  }

  private static Arrival arrivalOf(Line.Sent sent, Answer answer) {
    return new Arrival(sent.planned().region(), answer.height());
  }

  private <K> Sum sum(Map<K, Sum> sums, K key) {
    return sums.computeIfAbsent(key, _ -> new Sum());
  }

  private static List<Slowest.Group> fullest(Map<?, Sum> sums, Sum usual) {
    return sums.entrySet().stream()
        .filter(entry -> entry.getValue().count() > 0)
        .map(entry -> entry.getValue().against(usual, String.valueOf(entry.getKey())))
        .sorted(Comparator.comparingLong(Slowest.Group::slow).reversed())
        .limit(GROUPS_MAX)
        .toList();
  }

  private static Slowest.Stages stagesOf(IntToDoubleFunction ms) {
    long[] each =
        IntStream.range(0, STAGES).mapToLong(it -> Math.round(ms.applyAsDouble(it))).toArray();
    return new Slowest.Stages(each[0], each[1], each[2], each[3], each[4]);
  }
}

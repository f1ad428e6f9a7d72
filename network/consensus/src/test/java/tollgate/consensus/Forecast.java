package tollgate.consensus;

import static tollgate.consensus.Cluster.SECOND;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.logging.LogManager;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * Forecasts the wait on networks too large to run: the real consensus code on simulated one-core
 * machines, with execution as a cost alone. Run it with {@code tools/forecast}.
 */
final class Forecast {
  private static final Map<String, Tuning> DESIGNS =
      Map.of(
          "standard", Tuning.STANDARD,
          "unnamed", Tuning.STANDARD,
          "rotating", new Tuning(1, 0, 50_000, 20_000, 12),
          "direct-blocks", new Tuning(1024, 5, 50_000, 0, 12),
          "direct-votes", new Tuning(1024, 5, 50_000, 0, Integer.MAX_VALUE));

  /** Takes validators, rate, seconds, the scale of costs, a design, a fault, a seed and Mbit/s. */
  @Test
  void print() {
    main(System.getProperty("forecast").split(" ", -1));
  }

  public static void main(String[] args) {
    LogManager.getLogManager().reset();
    int size = Integer.parseInt(args[0]);
    int rate = Integer.parseInt(args[1]);
    int seconds = Integer.parseInt(args[2]);
    Costs costs = new Costs(Double.parseDouble(args[3]));
    Tuning tuning =
        DESIGNS.get(args[4]).withRemoteRegions(args[4].equals("unnamed") ? Set.of() : Set.of("a"));
    Cluster cluster = new Cluster(Long.parseLong(args[6]), size, tuning, costs);
    if (args.length > 7) {
      cluster.uplinkBytes = Long.parseLong(args[7]) * 1_000_000 / Byte.SIZE;
    }
    cluster.awaitReady();
    cluster.load(rate, 3);
    new Outage(cluster, rate).begin(args[5].split(":", -1));
    cluster.measureFromNow();
    long frames = cluster.links.framesSent();
    long height = cluster.height();
    long startMicros = cluster.world.nowMicros();
    cluster.load(rate, seconds);
    List<Cluster.Member> live = cluster.live();
    long framesEach = (cluster.links.framesSent() - frames) / live.size() / seconds;
    long cuts = (cluster.height() - height) / seconds;
    long[] busy = live.stream().mapToLong(each -> each.core.busyMicros).sorted().toArray();
    cluster.assertAllServed();
    System.out.printf(
        Locale.ROOT,
        "p50 %d ms, p99 %d, by second %s, longest %d; a second: %d cuts, %d frames each; core used: median %d%%, most %d%%%n",
        cluster.waitMs(0.5),
        cluster.waitMs(0.99),
        cluster.p99MsBySecond(),
        cluster.waitMs(1),
        cuts,
        framesEach,
        100 * busy[busy.length / 2] / (seconds * SECOND),
        100 * busy[busy.length - 1] / (seconds * SECOND));
    long firstMicros =
        cluster.waits.stream().mapToLong(it -> it.sentMicros() + it.micros()).min().orElseThrow();
    System.out.println(
        "first receipt after "
            + (firstMicros - startMicros) / 1000
            + " ms; p50/p99 in us-east, us-west, europe and asia "
            + byRegion(cluster));
  }

  static List<String> byRegion(Cluster cluster) {
    return cluster.waits.stream()
        .collect(Collectors.groupingBy(it -> it.member() % 4, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(waits -> Cluster.waitMs(0.5, waits) + "/" + Cluster.waitMs(0.99, waits))
        .toList();
  }
}

package tollgate.consensus;

import static tollgate.consensus.Cluster.SECOND;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.logging.LogManager;
import org.junit.jupiter.api.Test;

/**
 * Forecasts the wait on networks too large to run: the real consensus code on simulated one-core
 * machines, with execution as a cost alone. Run it with {@code tools/forecast}.
 */
final class Forecast {
  private static final Map<String, Tuning> DESIGNS =
      Map.of(
          "standard", Tuning.STANDARD,
          "rotating", new Tuning(1, 0, 50_000, 20_000, 12),
          "direct-blocks", new Tuning(1024, 5, 50_000, 0, 12),
          "direct-votes", new Tuning(1024, 5, 50_000, 0, Integer.MAX_VALUE));

  /** Takes validators, rate, seconds, the scale of costs, a design, a fault and a seed. */
  @Test
  void print() {
    String[] args = System.getProperty("forecast").split(" ", -1);
    LogManager.getLogManager().reset();
    int size = Integer.parseInt(args[0]);
    int rate = Integer.parseInt(args[1]);
    int seconds = Integer.parseInt(args[2]);
    Costs costs = new Costs(Double.parseDouble(args[3]));
    Cluster cluster = new Cluster(Long.parseLong(args[6]), size, DESIGNS.get(args[4]), costs);
    cluster.awaitReady();
    cluster.load(rate, 2);
    if (!args[5].equals("none")) {
      double resumedSeconds =
          (double) loseAThird(cluster, rate, args[5].equals("silence")) / SECOND;
      System.out.printf(Locale.ROOT, "finality resumed after %.2f s; then ", resumedSeconds);
    }
    cluster.measureFromNow();
    long frames = cluster.links.framesSent();
    cluster.load(rate, seconds);
    List<Cluster.Member> live = cluster.live();
    long framesEach = (cluster.links.framesSent() - frames) / live.size() / seconds;
    long[] busy = live.stream().mapToLong(each -> each.core.busyMicros).sorted().toArray();
    cluster.assertAllServed();
    System.out.printf(
        Locale.ROOT,
        "p50 %d ms, p99 %d ms, %d frames a second each, core used: median %d%%, most %d%%%n",
        cluster.waitMs(0.5),
        cluster.waitMs(0.99),
        framesEach,
        100 * busy[busy.length / 2] / (seconds * SECOND),
        100 * busy[busy.length - 1] / (seconds * SECOND));
  }

  /** Ends the leader's region and others up to the limit, and times the next new final cut. */
  private static long loseAThird(Cluster cluster, int rate, boolean isSilent) {
    int region = cluster.leader().index % 4;
    int size = cluster.members.size();
    cluster.members.stream()
        .filter(each -> each.index % 4 == region)
        .forEach(Cluster.Member::losePower);
    while (cluster.live().size() > 2 * size / 3 + 1) {
      cluster.live().get(cluster.world.random().nextInt(cluster.live().size())).losePower();
    }
    cluster.seemAllLinked = isSilent;
    long startMicros = cluster.world.nowMicros();
    while (cluster.newestCutMicros() <= startMicros) {
      cluster.load(rate, 0.01);
    }
    return cluster.world.nowMicros() - startMicros;
  }
}

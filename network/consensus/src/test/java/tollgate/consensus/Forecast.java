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
  private static final int FAULT_SECONDS = 10;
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
      strike(new Outage(cluster, rate), args[5].split(":", -1));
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

  /** Takes kill or silence, for the leader's region, or either with a count of leaders. */
  private static void strike(Outage outage, String[] fault) {
    if (fault.length == 1) {
      outage.takeRegion();
    } else {
      outage.takeLeaders(Integer.parseInt(fault[1]));
    }
    outage.cluster().seemAllLinked = fault[0].equals("silence");
    Outage.Silences silences = outage.watch(FAULT_SECONDS);
    System.out.printf(
        Locale.ROOT,
        "first receipt after %d ms, longest silence after it %d ms; then ",
        silences.firstMicros() / 1000,
        silences.laterMicros() / 1000);
  }
}

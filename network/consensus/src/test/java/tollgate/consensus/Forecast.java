package tollgate.consensus;

import static tollgate.consensus.Cluster.SECOND;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.logging.LogManager;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * Forecasts the wait on networks too large to run: the real consensus code on simulated machines,
 * with execution as a cost alone. Run it with {@code tools/forecast}.
 */
final class Forecast {
  private static final Map<String, Tuning> DESIGNS =
      Map.of(
          "standard", Tuning.STANDARD,
          "unnamed", Tuning.STANDARD,
          "rotating", new Tuning(1, 0, 50_000, 20_000, 12),
          "direct-blocks", new Tuning(1024, 5, 50_000, 0, 12),
          "direct-votes", new Tuning(1024, 5, 50_000, 0, Integer.MAX_VALUE));

  private static final Map<String, Double> OPTIONS =
      Map.of(
          "cores",
          0.0,
          "spread",
          1.5,
          "stolen",
          4.0,
          "stolen-max",
          30.0,
          "paused",
          4.0,
          "mtu",
          0.0,
          "lost",
          0.0,
          "mbit",
          0.0,
          "skip",
          0.0);

  /** Takes validators, rate, seconds, the scale of costs, a design, a fault, a seed and options. */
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
    Map<String, Double> options = optionsIn(args);
    if (options.get("cores") > 0) {
      costs.machines =
          new Machine.Kind(
              options.get("cores").intValue(),
              options.get("spread"),
              options.get("stolen") / 100,
              options.get("stolen-max") / 100,
              options.get("paused") / 100);
    }
    if (options.get("mtu") > 0) {
      costs.packets = new Tcp.Packets(options.get("mtu").intValue(), options.get("lost") / 100);
    }
    Set<String> remote = costs.machines == null ? Set.of("a") : Set.of("a", "e");
    Tuning tuning =
        DESIGNS.get(args[4]).withRemoteRegions(args[4].equals("unnamed") ? Set.of() : remote);
    Cluster cluster = new Cluster(Long.parseLong(args[6]), size, tuning, costs);
    if (options.get("mbit") > 0) {
      cluster.uplinkBytes = options.get("mbit").longValue() * 1_000_000 / Byte.SIZE;
    }
    cluster.capacity = Math.max(1, options.get("cores").intValue());
    cluster.doorAmong = doors -> freightDoor(doors, cluster.world.random());
    cluster.awaitReady();
    cluster.load(rate, 3);
    new Outage(cluster, rate).begin(args[5].split(":", -1));
    cluster.load(rate, options.get("skip"));
    cluster.measureFromNow();
    List<Map<String, Long>> before = countersOf(cluster.live());
    long bytes = cluster.bytesSent;
    long served = cluster.served;
    long frames = cluster.links.framesSent();
    long height = cluster.height();
    long startMicros = cluster.world.nowMicros();
    cluster.load(rate, seconds);
    List<Cluster.Member> live = cluster.live();
    long framesEach = (cluster.links.framesSent() - frames) / live.size() / seconds;
    long cuts = (cluster.height() - height) / seconds;
    long[] busy = live.stream().mapToLong(each -> each.core.busyMicros).sorted().toArray();
    long receipts = (cluster.served - served) / seconds;
    String stages = stagesBetween(before, countersOf(live));
    long mbitEach = (cluster.bytesSent - bytes) * Byte.SIZE / live.size() / seconds / 1_000_000;
    cluster.assertAllServed();
    System.out.printf(
        Locale.ROOT,
        "p50 %d ms, p99 %d, by second %s, longest %d; a second: %d receipts, %d cuts, %d frames and %d Mbit each; loop used: median %d%%, most %d%%%n",
        cluster.waitMs(0.5),
        cluster.waitMs(0.99),
        cluster.p99MsBySecond(),
        cluster.waitMs(1),
        receipts,
        cuts,
        framesEach,
        mbitEach,
        100 * busy[busy.length / 2] / (seconds * SECOND),
        100 * busy[busy.length - 1] / (seconds * SECOND));
    long firstMicros =
        cluster.waits.stream().mapToLong(it -> it.sentMicros() + it.micros()).min().orElseThrow();
    System.out.println(
        "first receipt after "
            + (firstMicros - startMicros) / 1000
            + " ms; p50/p99 in us-east, us-west, europe and asia "
            + byRegion(cluster));
    System.out.println(stages);
  }

  /** As in the freight workload, the door of rank r in each region has a share of about 1/r. */
  private static int freightDoor(int doors, RandomGenerator random) {
    int rank = (int) (0.6 * Math.pow((doors / 4.0 + 0.6) / 0.6, random.nextDouble()) - 0.6);
    return (4 * rank + random.nextInt(4)) % doors;
  }

  private static Map<String, Double> optionsIn(String[] args) {
    Map<String, Double> options = new TreeMap<>(OPTIONS);
    for (int i = 7; i < args.length; i++) {
      String[] pair = args[i].split("=", -1);
      if (pair.length != 2 || options.put(pair[0], Double.valueOf(pair[1])) == null) {
        throw new IllegalArgumentException(args[i] + " sets none of " + OPTIONS.keySet());
      }
    }
    return options;
  }

  private static List<Map<String, Long>> countersOf(List<Cluster.Member> members) {
    return members.stream().map(it -> it.consensus.status().counters()).toList();
  }

  /** Each stage's mean in ms, and each event's count, over all members. */
  private static String stagesBetween(
      List<Map<String, Long>> before, List<Map<String, Long>> after) {
    Map<String, Long> gains = new TreeMap<>();
    after.forEach(each -> each.forEach((name, total) -> gains.merge(name, total, Long::sum)));
    before.forEach(each -> each.forEach((name, total) -> gains.merge(name, -total, Long::sum)));
    StringJoiner line = new StringJoiner(", ");
    gains.forEach(
        (name, gain) -> {
          if (gain > 0 && name.endsWith("_micros")) {
            String stage = name.replace("_micros", "");
            line.add(stage + " " + gain / 1000 / gains.get(stage + "_count") + " ms");
          } else if (gain > 0 && !name.endsWith("_count")) {
            line.add(name + " " + gain);
          }
        });
    return line.toString();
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

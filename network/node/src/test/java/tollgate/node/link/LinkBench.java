package tollgate.node.link;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Measures what a frame costs the loop's thread: a relay sends one frame to all its peers, and each
 * of them answers. Arguments: peers, frame bytes, seconds. It is run by hand, and is not a test.
 */
final class LinkBench {
  private static final int ROUNDS_PER_SECOND = 100;

  private LinkBench() {}

  public static void main(String[] args) throws Exception {
    int peers = Integer.parseInt(args[0]);
    byte[] frame = new byte[Integer.parseInt(args[1])];
    int rounds = Integer.parseInt(args[2]) * ROUNDS_PER_SECOND;
    Roster roster = Station.roster(peers + 1);
    List<Station> all =
        IntStream.rangeClosed(0, peers)
            .mapToObj(i -> new Station(roster, Station.key(i), roster.addresses().get(i)))
            .toList();
    LongAdder received = new LongAdder();
    long start = System.nanoTime();
    all.forEach(station -> station.start((_, _) -> received.increment()));
    Station relay = all.getFirst();
    for (int peer = 1; peer <= peers; peer++) {
      relay.awaitLinked(peer, true);
    }
    System.out.printf(
        "linked in %d ms, with %d ms of the relay's CPU%n",
        (System.nanoTime() - start) / 1_000_000, cpuNanos(relay) / 1_000_000);
    for (int pass = 0; pass < 3; pass++) {
      Runnable broadcast =
          () -> IntStream.rangeClosed(1, peers).forEach(peer -> relay.mesh.send(peer, frame));
      long sending = measure(relay, rounds, () -> relay.loop.after(0, broadcast));
      long gathering =
          measure(relay, rounds, () -> all.stream().skip(1).forEach(s -> s.send(0, frame)));
      long lone = measure(relay, rounds, () -> all.get(1).send(0, frame));
      System.out.printf(
          "microseconds a frame: send %.1f, receive in a burst %.1f, receive alone %.1f (%d came)%n",
          sending / 1e3 / peers, gathering / 1e3 / peers, lone / 1e3, received.sumThenReset());
    }
    all.forEach(Station::close);
  }

  /** The relay's CPU time for one round, in nanoseconds. */
  private static long measure(Station relay, int rounds, Runnable round) throws Exception {
    long before = cpuNanos(relay);
    for (int i = 0; i < rounds; i++) {
      round.run();
      Thread.sleep(1_000 / ROUNDS_PER_SECOND);
    }
    return (cpuNanos(relay) - before) / rounds;
  }

  private static long cpuNanos(Station station) throws Exception {
    return station.onLoop(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
  }
}

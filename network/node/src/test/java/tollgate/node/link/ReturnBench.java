package tollgate.node.link;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import tollgate.node.host.ThreadLoop;

/**
 * Shows how long a validator's loop is held up when 99 of 300 link to it at once, and how long they
 * take. It is run by hand, and is not a test.
 */
final class ReturnBench {
  private static final Logger LINKS = Logger.getLogger("tollgate.links");
  private static final int SIZE = 300;
  private static final int STAYING = 201;

  private ReturnBench() {}

  public static void main(String[] args) throws Exception {
    LINKS.setLevel(Level.OFF);
    Roster roster = Station.roster(SIZE);
    List<ThreadLoop> loops =
        IntStream.range(0, 3).mapToObj(_ -> new ThreadLoop(Throwable::printStackTrace)).toList();
    List<Mesh> peers =
        IntStream.range(1, SIZE)
            .mapToObj(it -> new Mesh(loops.get(it % 3), roster, Station.key(it), new KeptLinks()))
            .toList();
    try (Station ours = new Station(roster, Station.key(0), roster.addresses().getFirst())) {
      ours.loop.after(0, () -> ours.mesh.startAccepting((_, _) -> {}));
      link(ours, loops, peers, 1, STAYING);
      Thread.sleep(6_000);
      AtomicLong latestMicros = new AtomicLong();
      watch(ours.loop, latestMicros);
      long startMicros = ours.loop.nowMicros();
      link(ours, loops, peers, STAYING, SIZE);
      System.out.printf(
          "linked in %d ms, and a timer was at most %d ms late%n",
          (ours.loop.nowMicros() - startMicros) / 1000, latestMicros.get() / 1000);
    }
  }

  private static void link(Station ours, List<ThreadLoop> loops, List<Mesh> peers, int from, int to)
      throws Exception {
    for (int member = from; member < to; member++) {
      Mesh mesh = peers.get(member - 1);
      loops.get(member % 3).after(0, () -> mesh.startDialing(IntStream.of(0)));
    }
    Station.await(() -> ours.onLoop(() -> IntStream.range(1, to).allMatch(ours.mesh::isLinked)));
  }

  private static void watch(ThreadLoop loop, AtomicLong latestMicros) {
    long dueMicros = loop.nowMicros() + 1_000;
    loop.after(
        1_000,
        () -> {
          latestMicros.accumulateAndGet(loop.nowMicros() - dueMicros, Math::max);
          watch(loop, latestMicros);
        });
  }
}

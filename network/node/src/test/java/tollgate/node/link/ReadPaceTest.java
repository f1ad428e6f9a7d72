package tollgate.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import tollgate.validator.peers.Message;

class ReadPaceTest {
  private static final int SLICES = 8;
  private static final int SLICE_BYTES = 448 << 10;
  private static final int READS = SLICES * SLICE_BYTES / (32 << 10);

  private final AtomicInteger turns = new AtomicInteger();

  @Test
  void aBusyLoopReadsWhatItAskedForInFewTurnsAndAllElseInMany() throws Exception {
    Roster roster = Station.roster(2);
    try (Station asker = new Station(roster, Station.key(0), roster.addresses().get(0)).start();
        Station server = new Station(roster, Station.key(1), roster.addresses().get(1)).start()) {
      asker.awaitLinked(1, true);
      server.awaitLinked(0, true);
      keepBusy(asker);
      int unasked = turnsToTakeSlices(asker, server);

      for (int slice = 0; slice < SLICES; slice++) {
        asker.send(1, new Message.ChangesRequest(1, 2, slice * SLICE_BYTES).toFrame());
      }
      Station.await(() -> server.arrivals.size() == SLICES);

      assertThat(unasked).isGreaterThan(READS / 2);
      assertThat(turnsToTakeSlices(asker, server)).isLessThan(unasked / 2);
    }
  }

  private int turnsToTakeSlices(Station asker, Station server) throws Exception {
    asker.arrivals.clear();
    int before = turns.get();
    for (int slice = 0; slice < SLICES; slice++) {
      server.send(0, new byte[SLICE_BYTES]);
    }
    Station.await(() -> asker.arrivals.size() == SLICES);
    return turns.get() - before;
  }

  private void keepBusy(Station station) {
    station.loop.after(
        1,
        () -> {
          turns.incrementAndGet();
          LockSupport.parkNanos(40_000_000);
          keepBusy(station);
        });
  }
}

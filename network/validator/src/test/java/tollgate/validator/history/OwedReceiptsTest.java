package tollgate.validator.history;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.host.Host;
import tollgate.host.fake.FakeLinks;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.MemoryDisk;
import tollgate.host.fake.World;

class OwedReceiptsTest {
  /** It is linked to a quorum, and nothing comes. */
  @ParameterizedTest
  @CsvSource({"1, 300", "61, 5"})
  void silenceSoonEndsOnlyTheWaitForReceiptsThatMayBePruned(long ageMinutes, int waitSeconds) {
    World world = new World(1);
    FakeLoop loop = new FakeLoop(world);
    var network = new FakeLinks(world, 4).networkOf(0);
    Host host = new Host(loop, network, new MemoryDisk(), world.random());
    OwedReceipts owed = new OwedReceipts(loop, new History(host, Retention.STANDARD));
    long executedTimeMs = loop.wallMicros() / 1000 - ageMinutes * 60_000;
    owed.owe(5);

    int ticks = 0;
    for (; !owed.allowSkipTo(100) && ticks < 10_000; ticks++) {
      world.runFor(100_000);
      owed.tick(0, executedTimeMs, () -> false);
    }

    assertThat(ticks / 10).isEqualTo(waitSeconds);
  }
}

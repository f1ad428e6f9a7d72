package tollgate.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.host.Loop.Worker;
import tollgate.node.host.ThreadLoop;

class WorkersWithSlackTest {
  @ParameterizedTest
  @CsvSource({
    "CHECK, 2, true",
    "BULK, 2, true",
    "SERVE, 2, true",
    "EXECUTE, 2, false",
    "SYNC, 2, false",
    "DOOR, 2, false",
    "CHECK, 1, false"
  })
  void onlyThoseThatNoReceiptWaitsForGiveWay(Worker worker, int cores, boolean givesWay) {
    var niceness = new CompletableFuture<Integer>();
    try (ThreadLoop loop = new ThreadLoop(niceness::completeExceptionally)) {
      WorkersWithSlack.lower(loop, cores);
      loop.work(worker, WorkersWithSlackTest::ownNiceness, niceness::complete);

      int own = ownNiceness();
      assertThat(niceness.join())
          .isEqualTo(givesWay ? Math.max(own, BackgroundPriority.NICENESS) : own);
    }
  }

  private static int ownNiceness() {
    try {
      return BackgroundPriorityTest.nicenessOf(Path.of("/proc/thread-self"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

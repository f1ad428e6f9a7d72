package tollgate.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SideJobTest {
  private final AtomicInteger runs = new AtomicInteger();
  private final SideJob<Integer> job = new SideJob<>(runs::incrementAndGet);

  @Test
  void aJobThatAWorkerTookIsNotDoneAgain() {
    job.run();
    assertThat(job.get()).isOne();
    assertThat(runs).hasValue(1);
  }

  @Test
  void aJobThatNoWorkerHasBegunIsDoneByTheAskerAlone() {
    assertThat(job.get()).isOne();
    job.run();
    assertThat(runs).hasValue(1);
  }
}

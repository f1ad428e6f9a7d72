package tollgate.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CrossingTest {
  @Test
  void theLoopGetsATurnAfterEachMillisecondOfClientsTasks() {
    MockTicker clock = Ticker.newMockTicker();
    EmbeddedChannel loop = EmbeddedChannel.builder().ticker(clock).build();
    Crossing crossing = new Crossing(loop.eventLoop());
    List<Integer> ran = new ArrayList<>();
    List<Runnable> tasks = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      int number = i;
      tasks.add(
          () -> {
            ran.add(number);
            clock.advance(500, TimeUnit.MICROSECONDS);
          });
    }
    tasks.forEach(crossing::add);
    crossing.remove(tasks.get(2));

    loop.runPendingTasks();
    assertThat(ran).containsExactly(0, 1);
    clock.advance(1, TimeUnit.MILLISECONDS);
    loop.runPendingTasks();
    assertThat(ran).containsExactly(0, 1, 3, 4);
  }
}

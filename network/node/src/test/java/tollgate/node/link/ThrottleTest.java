package tollgate.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ThrottleTest {
  @Test
  void manyChannelsShareOneAllowance() {
    MockTicker clock = Ticker.newMockTicker();
    AtomicLong usedMicros = new AtomicLong();
    Allowance shared =
        new Allowance(
            Allowance.STRANGERS_PERCENT,
            0,
            () -> clock.nanoTime() / 1_000,
            () -> usedMicros.addAndGet(1_000));
    List<EmbeddedChannel> strangers =
        Stream.generate(
                () ->
                    EmbeddedChannel.builder()
                        .ticker(clock)
                        .handlers(new Throttle(() -> shared))
                        .build())
            .limit(20)
            .toList();
    for (int ms = 0; ms < 10_000; ms++) {
      for (EmbeddedChannel each : strangers) {
        each.runPendingTasks();
        if (each.config().isAutoRead()) {
          each.writeInbound("a millisecond's work");
        }
      }
      clock.advance(1, TimeUnit.MILLISECONDS);
    }
    assertThat(strangers.stream().mapToInt(each -> each.inboundMessages().size()).sum())
        .isBetween(950, 1_050);
  }
}

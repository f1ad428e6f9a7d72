package tollgate.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.node.link.Allowances.Allowance;
import tollgate.node.link.Allowances.Limit;

class ThrottleTest {
  @Test
  void manyChannelsShareOneAllowance() {
    MockTicker clock = Ticker.newMockTicker();
    AtomicLong usedMicros = new AtomicLong();
    Limit limit = new Limit(Allowances.STRANGERS.percent(), 0);
    Allowance shared =
        new Allowances(
                1, limit, limit, () -> clock.nanoTime() / 1_000, () -> usedMicros.addAndGet(1_000))
            .of(0);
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

  /**
   * Each read takes a millisecond of one loop. Liars always have more to read, and each honest
   * member has something in turn. Times here are simulated.
   */
  @ParameterizedTest
  @CsvSource({"7, 2, 4", "300, 2, 3", "300, 99, 3"})
  void liarsTogetherLeaveTheLoopItsRestAndHonestMembersAllTheirs(int size, int liars, int gapMs) {
    MockTicker clock = Ticker.newMockTicker();
    AtomicLong usedMicros = new AtomicLong();
    Allowances allowances =
        new Allowances(
            size,
            Allowances.MEMBER,
            Allowances.ALL_MEMBERS,
            () -> clock.nanoTime() / 1_000,
            () -> usedMicros.addAndGet(1_000));
    List<EmbeddedChannel> members =
        IntStream.range(0, size)
            .mapToObj(
                it ->
                    EmbeddedChannel.builder()
                        .ticker(clock)
                        .handlers(new Throttle(() -> allowances.of(it)))
                        .build())
            .toList();
    int idleMs = 0;
    int nextLiar = 0;
    for (int ms = -30_000; ms < 10_000; ms++) {
      int first = nextLiar;
      int reader =
          ms % gapMs == 0
              ? liars + Math.floorMod(ms / gapMs, size - liars)
              : IntStream.range(first, first + liars)
                  .map(it -> it % liars)
                  .filter(it -> isReading(members.get(it)))
                  .findFirst()
                  .orElse(-1);
      if (reader >= 0) {
        assertThat(isReading(members.get(reader))).as("member %d at %d ms", reader, ms).isTrue();
        members.get(reader).writeInbound("a millisecond's work");
        nextLiar = reader < liars ? reader + 1 : nextLiar;
      } else if (ms >= 0) {
        idleMs++;
      }
      clock.advance(1, TimeUnit.MILLISECONDS);
    }

    assertThat(idleMs).isBetween(2_700, 3_300);
  }

  private static boolean isReading(EmbeddedChannel channel) {
    channel.runPendingTasks();
    return channel.config().isAutoRead();
  }
}

package tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.ImmediateEventExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdleClockTest {
  @ParameterizedTest
  @ValueSource(strings = {"worker", "C2 CompilerThre"})
  void itStandsStillWhileAnyThreadWorks(String name) {
    var passedNanos =
        CompletableFuture.supplyAsync(
            IdleClockTest::nanosOfWork, work -> Thread.ofPlatform().name(name).start(work));
    assertThat(passedNanos.join()).isZero();
  }

  private static long nanosOfWork() {
    try (IdleClock clock = new IdleClock()) {
      var _ = clock.schedule(ImmediateEventExecutor.INSTANCE, () -> {}, 1, TimeUnit.DAYS);
      long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(1);
      while (System.nanoTime() < endNanos) {
        Thread.onSpinWait();
      }
      return clock.nanos();
    }
  }
}

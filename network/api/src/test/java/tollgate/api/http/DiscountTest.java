package tollgate.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Readers who always wait, and a budget of 2.5 s a second. */
class DiscountTest {
  private static final long PRICE_MICROS = 215;

  private long nowMicros;
  private long threadMicros;
  private long coreMicros;
  private final Discount discount = new Discount(() -> new Discount.Used(threadMicros, coreMicros));

  @Test
  void cheapReadsRiseUntilTheThreadIsNearlyFull() {
    assertThat(readsPerSecond(36, 20)).isBetween(21_000L, 23_000L);
  }

  @Test
  void orUntilTheCoresAre() {
    assertThat(readsPerSecond(36, 60)).isBetween(15_000L, 16_500L);
  }

  @Test
  void dearReadsAfterThemGetNoMoreThanTheirPriceAllows() {
    readsPerSecond(36, 20);
    assertThat(readsPerSecond(200, 100)).isBetween(11_000L, 12_000L);
  }

  @Test
  void aQuietSpellEndsIt() {
    readsPerSecond(36, 20);
    assertThat(discount.on(PRICE_MICROS, false, nowMicros + 2_000_000)).isEqualTo(PRICE_MICROS);
  }

  /** In the third second, if each takes so long of the thread, and of each core. */
  private long readsPerSecond(long ofThread, long ofCore) {
    long reads = 0;
    for (long end = nowMicros + 3_000_000; nowMicros < end; ) {
      nowMicros += Math.round(discount.on(PRICE_MICROS, true, nowMicros) / 2.5);
      threadMicros += ofThread;
      coreMicros += ofCore;
      reads += end - nowMicros < 1_000_000 ? 1 : 0;
    }
    return reads;
  }
}

package tollgate.validator.door;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.validator.door.Doors.QUIET_WAIT_MICROS;
import static tollgate.validator.door.Doors.SECOND;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.validator.door.Traffic.Flow;

/** Sudden changes of load, before a network that gets through about 12,000 a second. */
class SurgeTest {
  private static final long LIMIT_COST = 1_970_000;

  @ParameterizedTest
  @CsvSource({"4, 0", "4, 60", "24, 60"})
  void aSurgeWithinTheLimitWaitsAsUsual(int size, long voteDelayMs) {
    Traffic traffic = new Traffic(1, size, LIMIT_COST);
    traffic.doors.voteDelayMicros = 1_000 * voteDelayMs;
    Flow before = traffic.freight(3_000);
    traffic.run(6);
    before.stop();
    Flow surge = traffic.freight(10_000);
    traffic.run(3);
    traffic.finish();

    assertThat(surge.waitMicros(1)).isLessThanOrEqualTo(QUIET_WAIT_MICROS + 3_000 * voteDelayMs);
  }

  @Test
  void thoseWhoAreTurnedAwayInAStallDoNotGoLast() {
    Traffic traffic = new Traffic(1, 4, LIMIT_COST / 4);
    Flow freight = traffic.freight(2_600);
    traffic.run(6);
    traffic.doors.stall(3 * SECOND / 2);
    traffic.run(20);
    traffic.finish();

    assertThat(freight.waitMicros(0.99)).isLessThan(4 * SECOND);
  }

  @ParameterizedTest
  @CsvSource({"0, 4500", "200, 4500", "200, 6000", "0, 15000"})
  void inALastingOverloadThoseWhoGetInWaitLittleMoreThanUsual(long voteDelayMs, int offered) {
    Traffic traffic = new Traffic(1, 4, LIMIT_COST / 4);
    traffic.doors.voteDelayMicros = 1_000 * voteDelayMs;
    Flow excess = traffic.freight(offered);
    traffic.run(20);
    traffic.doors.longestQueueMicros = 0;
    traffic.run(8);

    assertThat(excess.costPerSecond(20, 28)).isGreaterThan(LIMIT_COST / 4 * 95 / 100);
    assertThat(traffic.doors.longestQueueMicros - 3_000 * voteDelayMs).isLessThan(SECOND * 2 / 3);
  }
}

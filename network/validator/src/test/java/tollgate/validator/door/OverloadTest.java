package tollgate.validator.door;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.validator.door.Doors.SECOND;
import static tollgate.validator.door.Traffic.PEAK;

import org.junit.jupiter.api.Test;
import tollgate.validator.door.Traffic.Flow;

/** Who goes first when four doors are offered far more than their 2,500 a second. */
class OverloadTest {
  private static final int LIMIT = 2_500;
  private final Traffic traffic = new Traffic(1, 4, 410_000);

  @Test
  void whatOthersWillCallIsNotShed() {
    traffic.freight(3 * LIMIT);
    Flow openings = traffic.openings(LIMIT / 5, 40_000);
    traffic.run(8);
    traffic.finish();

    assertThat(openings.waitMicros(1)).isLessThan(2 * SECOND);
  }

  @Test
  void aFloodThatPublishesSlowsQuietPayersButDoesNotShutThemOut() {
    Flow quiet = traffic.occasionalPayments(200);
    traffic.openings(2 * LIMIT, 100);
    traffic.run(8);
    traffic.finish();

    assertThat(quiet.waitMicros(0.99)).isLessThan(3 * Backlog.WAIT_MICROS + SECOND / 2);
  }

  @Test
  void thoseWhoMarkRetriesAreAllServedBesideABurstThatDoesNot() {
    traffic.freight(2 * LIMIT).neverMarkingRetries();
    Flow marking = traffic.freight(PEAK);
    traffic.run(10);
    traffic.finish();

    assertThat(marking.waitMicros(1)).isLessThan(30 * SECOND);
  }

  @Test
  void waitsAreAsUsualFiveSecondsAfterABurstThatMarksNoRetries() {
    Flow burst = traffic.freight(2 * LIMIT).neverMarkingRetries();
    traffic.run(10);
    burst.stop();
    traffic.run(5);
    Flow later = traffic.freight(PEAK);
    traffic.run(5);
    traffic.finish();

    assertThat(later.waitMicros(0.99)).isLessThan((long) (1.2 * Doors.QUIET_WAIT_MICROS));
  }
}

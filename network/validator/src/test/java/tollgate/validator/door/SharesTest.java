package tollgate.validator.door;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;

/** The door's limits, each at its edge. */
class SharesTest {
  private static final Hash BUSY = Hash.ofText("a busy payer");

  @Test
  void aStandingForgivesARunOfRefusalsAndRecoversFromAnyDebt() {
    Credits<Long> standings = new Credits<>();
    standings.charge(1L, Credits.CREDIT - 1, 0);
    assertThat(standings.isGood(1L, 0)).isTrue();
    standings.charge(1L, 1, 0);
    assertThat(standings.isGood(1L, 0)).isFalse();
    assertThat(standings.isGood(2L, 0)).isTrue();

    standings.charge(1L, Long.MAX_VALUE, 0);
    assertThat(standings.isGood(1L, 60_000_000)).isTrue();
  }

  @Test
  void oneRefusalInFourNeverLowersAStanding() {
    Credits<Long> standings = new Credits<>();
    for (int i = 0; i < 100_000; i++) {
      if (i % 4 == 0) {
        standings.chargeRefusal(1L, Cost.TYPICAL, 0);
      } else {
        standings.reward(1L, 0);
      }
    }
    assertThat(standings.isGood(1L, 0)).isTrue();
  }

  @Test
  void savingsHaveACeilingAndPayOnlyForRefusals() {
    Credits<Long> standings = new Credits<>();
    for (int i = 0; i < 100_000; i++) {
      standings.reward(1L, 0);
      standings.reward(2L, 0);
    }
    standings.chargeRefusal(1L, Credits.SAVED_MAX + Credits.CREDIT - 1, 0);
    assertThat(standings.isGood(1L, 0)).isTrue();
    standings.chargeRefusal(1L, 1, 0);
    assertThat(standings.isGood(1L, 0)).isFalse();

    standings.charge(2L, Credits.CREDIT, 0);
    assertThat(standings.isGood(2L, 0)).isFalse();
  }

  @Test
  void aCrowdOfGoodSendersDoesNotPushOutADebt() {
    Credits<Long> standings = new Credits<>();
    standings.chargeRefusal(0L, Credits.CREDIT, 0);
    for (long other = 1; other < 100_000; other++) {
      standings.reward(other, 0);
    }
    assertThat(standings.isGood(0L, 0)).isFalse();
  }

  @Test
  void aNewcomersFirstOffenceTellsUntilItIsPardonedAndAProvenSourceHasSomeToSpare() {
    Manners manners = new Manners();
    manners.add(1, -1, 0);
    assertThat(manners.of(1, Manners.PARDON_MICROS - 1)).isEqualTo(Standing.DOUBTED);
    assertThat(manners.of(1, Manners.PARDON_MICROS)).isEqualTo(Standing.NEW);

    manners.add(2, Manners.PROVEN_SCORE - 1, 0);
    assertThat(manners.of(2, 0)).isEqualTo(Standing.NEW);
    manners.add(2, 1, 0);
    assertThat(manners.of(2, 0)).isEqualTo(Standing.PROVEN);

    manners.add(3, 1_000, 0);
    manners.add(3, -Manners.SCORE_MAX, 0);
    assertThat(manners.of(3, 0)).isEqualTo(Standing.NEW);
    manners.add(3, -1_000, 0);
    assertThat(manners.of(3, -Manners.SCORE_MIN * Manners.PARDON_MICROS - 1))
        .isEqualTo(Standing.DOUBTED);
    assertThat(manners.of(3, -Manners.SCORE_MIN * Manners.PARDON_MICROS)).isEqualTo(Standing.NEW);
  }

  @Test
  void theCommonsClosesToTheWorstStandingFirstAndItsDebtIsCapped() {
    Commons commons = new Commons(300, 0);
    commons.spend(Commons.BURST_SECONDS * Commons.costPerSecond(Standing.DOUBTED) - 1, 0);
    assertThat(commons.isOpenTo(Standing.DOUBTED, 0)).isTrue();
    commons.spend(1, 0);
    assertThat(commons.isOpenTo(Standing.DOUBTED, 0)).isFalse();
    assertThat(commons.isOpenTo(Standing.NEW, 0)).isTrue();

    commons.spend(Long.MAX_VALUE, 0);
    long paidUpMicros = 1_000_000 * Commons.DEBT_MAX / Commons.costPerSecond(Standing.NEW);
    assertThat(commons.isOpenTo(Standing.NEW, paidUpMicros)).isFalse();
    assertThat(commons.isOpenTo(Standing.NEW, paidUpMicros + 1)).isTrue();
  }

  @Test
  void aPayerMayHaveAQuietNetworkToItselfAndAThirdOfABusyOne() {
    assertThat(fractionAfter(PayerShares.QUIET_ENTRIES, 0)).isEqualTo(1);
    assertThat(fractionAfter(PayerShares.QUIET_ENTRIES + 1, 0)).isLessThan(1);
    assertThat(fractionAfter(2_000, 4_000)).isEqualTo(1);
    assertThat(fractionAfter(4_000, 4_000)).isEqualTo(0.5);
  }

  @Test
  void aPayerThatStopsIsForgotten() {
    PayerShares shares = sharesAfter(100_000, 0);
    for (int period = 2; period < 20; period++) {
      shares.onCutEnd(period * PayerShares.PERIOD_MS);
    }
    assertThat(shares.fractionFor(BUSY)).isEqualTo(1);
  }

  private static double fractionAfter(int own, int others) {
    return sharesAfter(own, others).fractionFor(BUSY);
  }

  private static PayerShares sharesAfter(int own, int others) {
    PayerShares shares = new PayerShares();
    for (int i = 0; i < own + others; i++) {
      shares.count(i < own ? BUSY : new Hash(i, 0, 0, 0));
    }
    shares.onCutEnd(PayerShares.PERIOD_MS);
    return shares;
  }
}

package tollgate.validator.door;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.validator.door.Doors.AVERAGE_BALANCE;
import static tollgate.validator.door.Shares.FIRST_RANK_PAST_SHARE;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.host.Host;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.World;
import tollgate.validator.metrics.Metrics;

class SharesTest {
  private static final long PAYMENT = 125;
  private static final Hash ANN = Hash.ofText("Ann");
  private static final Hash BOB = Hash.ofText("Bob");
  private static final int LANES = 16;

  private final World world = new World(1);
  private final Gate gate =
      new Gate(
          new Host(new FakeLoop(world), null, null, world.random()),
          0,
          LANES,
          () -> 0,
          new Metrics());
  private final Shares shares = gate.shares;
  private long ids;

  @BeforeEach
  void knowTheAverage() {
    shares.setAverageBalance(AVERAGE_BALANCE);
  }

  @Test
  void aRunCoversEightRefusalsAndNotNine() {
    judge(ANN, 100, true);
    judge(ANN, 800, false);
    assertThat(rankOf(ANN)).isLessThan(FIRST_RANK_PAST_SHARE);
    judge(ANN, 100, false);
    assertThat(rankOf(ANN)).isGreaterThanOrEqualTo(FIRST_RANK_PAST_SHARE);
  }

  @Test
  void aLongPayoutCountsAgainstItsPayersDearDeploymentsAndNotItsPayments() {
    shares.onJudged(new Claim(Hash.ofText("payout"), ANN, 3_400), true);
    assertThat(dearRankOf(ANN)).isGreaterThanOrEqualTo(FIRST_RANK_PAST_SHARE);
    assertThat(rankOf(ANN)).isLessThan(FIRST_RANK_PAST_SHARE);
  }

  @Test
  void aSlowNetworkDoesNotTakeABackendPastItsShare() {
    judge(ANN, 100, true);
    for (int i = 0; i < 3_000; i++) {
      gate.onEntered(payment(ANN), 1);
      world.runFor(1_200);
    }
    assertThat(rankOf(ANN)).isLessThan(FIRST_RANK_PAST_SHARE);
  }

  @Test
  void aBusyPayerComesAfterAQuietOneAndIsForgottenWhenItStops() {
    judge(ANN, 100, true);
    assertThat(rankOf(ANN)).isGreaterThan(rankOf(BOB));
    judge(ANN, 10_000, false);
    world.runFor(15 * Shares.MEMORY_MICROS);
    assertThat(rankOf(ANN)).isEqualTo(rankOf(BOB));
  }

  @Test
  void aSixteenthOfABalanceBearsASixteenthOfTheLoad() {
    shares.onBalance(ANN, 160 * AVERAGE_BALANCE);
    shares.onBalance(BOB, 10 * AVERAGE_BALANCE);
    judge(ANN, 1_600, false);
    judge(BOB, 100, false);
    assertThat(rankOf(BOB)).isEqualTo(rankOf(ANN)).isEqualTo(FIRST_RANK_PAST_SHARE);
  }

  @Test
  void aBalanceThatHasJustArrivedWeighsNothing() {
    shares.onBalance(BOB, 0);
    shares.onReceived(ANN, 1_000 * AVERAGE_BALANCE);
    world.runFor(Shares.MEMORY_MICROS - 1_000);
    shares.onBalance(ANN, 1_000 * AVERAGE_BALANCE);
    assertThat(rankOf(ANN)).isEqualTo(rankOf(BOB)).isLessThan(FIRST_RANK_PAST_SHARE);

    world.runFor(Shares.MEMORY_MICROS);
    shares.onBalance(ANN, 1_000 * AVERAGE_BALANCE);
    assertThat(rankOf(ANN)).isZero();
  }

  @Test
  void liarsThatCopyAndReplayAPayersDeploymentsChangeNeitherItsRankNorItsPause() {
    Claim copied = new Claim(Hash.ofText("copied"), ANN, 5_000);
    gate.onEntered(copied, 1);
    int rank = dearRankOf(ANN);
    for (int i = 0; i < 1_000; i++) {
      gate.onEntered(copied, 2 + i % (LANES / 3));
    }
    assertThat(dearRankOf(ANN)).isEqualTo(rank).isGreaterThan(dearRankOf(BOB));
    assertThat(shares.sendsCopies(ANN)).isFalse();

    assertThat(gate.onExecuted(copied.id(), 1, 0)).contains(copied);
    gate.onEntered(copied, 2);
    world.runFor(5 * Doors.SECOND);
    assertThat(dearRankOf(ANN)).isEqualTo(dearRankOf(BOB));
  }

  @Test
  void askingInAPayersNameChargesItNothing() {
    for (int i = 0; i < 1_000; i++) {
      assertThat(gate.denialOf(new Claim(new Hash(i, 0, 0, 0), ANN, 50_000), 0, 0)).isEmpty();
    }
    assertThat(dearRankOf(ANN)).isEqualTo(dearRankOf(BOB));
  }

  @Test
  void whatNeverBecomesFinalIsForgotten() {
    gate.onEntered(new Claim(Hash.ofText("lost"), ANN, 5_000), 1);
    world.runFor(Gate.LOST_MICROS + 1);
    gate.onCertified(1);
    assertThat(dearRankOf(ANN)).isEqualTo(dearRankOf(BOB));
  }

  @Test
  void whatIsUnderWayKeepsItsRoomHoweverMuchOvertakesIt() {
    Claim slow = new Claim(Hash.ofText("slow"), ANN, 5_000);
    gate.onEntered(slow, 1);
    for (int i = 0; i < 100_000; i++) {
      Claim other = payment(BOB);
      gate.onEntered(other, 2);
      gate.onExecuted(other.id(), 1, 0);
    }
    assertThat(gate.onExecuted(slow.id(), 2, 0)).contains(slow);
  }

  private void judge(Hash payer, int count, boolean hasRun) {
    for (int i = 0; i < count; i++) {
      Claim claim = payment(payer);
      shares.countPending(claim, 1);
      shares.countPending(claim, -1);
      shares.onJudged(claim, hasRun);
    }
  }

  private int rankOf(Hash payer) {
    return shares.rankOf(payment(payer));
  }

  private int dearRankOf(Hash payer) {
    return shares.rankOf(new Claim(new Hash(++ids, 0, 0, 0), payer, Cost.ORDINARY + 1));
  }

  private Claim payment(Hash payer) {
    return new Claim(new Hash(++ids, 0, 0, 0), payer, PAYMENT);
  }
}

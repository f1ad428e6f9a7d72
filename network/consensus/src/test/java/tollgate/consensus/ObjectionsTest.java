package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;
import tollgate.crypto.FakeSignatures;

/** What a validator's word against its leader can do. Times here are simulated. */
final class ObjectionsTest {
  private static final int SIZE = 7;
  private static final int LIAR = 6;

  private final Cluster cluster = new Cluster(1, SIZE, Tuning.STANDARD);

  @Test
  void aLiarEndsOneTermOfARoundAtOnceAndTheNextOnlyLateWhomeverItTells() {
    cluster.awaitReady();
    long first = term();
    List<Long> terms = new ArrayList<>();
    for (int second = 0; second < 25; second++) {
      tell(second % LIAR, objection(LIAR, LIAR));
      cluster.load(20, 1);
      terms.add(term());
    }

    assertThat(terms.subList(3, 20)).containsOnly(first + 1);
    assertThat(terms.getLast()).isGreaterThan(first + 1);
    assertThat(cluster.waitMs(1)).isLessThan(1_200);
  }

  /** No leader can help them, so they must not end one term after another. */
  @Test
  void thoseWhoseOwnLinksAreAtFaultEndNoTerm() {
    Cluster large = new Cluster(1, 16, Tuning.STANDARD);
    large.awaitReady();
    large.load(100, 2);
    long first = large.terms().termOf(large.get(0).consensus.status().view());
    large.isDropped = (from, message) -> from >= 12 && message instanceof Message.Blocks;
    large.load(100, 12);

    assertThat(large.terms().termOf(large.get(0).consensus.status().view())).isEqualTo(first);
  }

  @Test
  void oneWhoseLinksLoseItsBlocksEndsNoTerm() {
    cluster.awaitReady();
    cluster.load(50, 2);
    long first = term();
    int lossy = (cluster.leader().index + 3) % SIZE;

    cluster.isDropped = (from, message) -> from == lossy && message instanceof Message.Blocks;
    cluster.get(lossy).submit();
    cluster.load(50, 5);

    assertThat(term()).isEqualTo(first);
  }

  /** Its blocks are long final when it comes to the cuts that hold them. */
  @Test
  void oneThatRunsCutsLateEndsNoTerm() {
    assertNoTermEndsBeside(
        slow -> slow.executableHeight = Math.max(0, cluster.height() - 95), /* perSecond= */ 10);
  }

  /** Its blocks reach the leader late, and it hears late that they are final. */
  @ParameterizedTest
  @ValueSource(longs = {900, 1_300, 2_500})
  void norDoesOneWhoseFramesQueue(long eachWayMs) {
    assertNoTermEndsBeside(
        slow -> cluster.distanceMicros = member -> member == slow.index ? eachWayMs * 1000 : 0, 50);
  }

  @Test
  void norDoesOneThatTrailsAndHasLostABlock() {
    long[] steps = {0};
    assertNoTermEndsBeside(
        slow -> {
          slow.executableHeight = Math.max(0, cluster.height() - 40);
          boolean isLosing = ++steps[0] % 250 == 100;
          cluster.isCut = (from, _) -> isLosing && from == slow.index;
          cluster.isDoor = member -> !member.equals(slow);
          if (isLosing) {
            slow.submit();
          }
        },
        50);
  }

  @Test
  void norDoesOneThatStandsStillAgainAndAgain() {
    assertNoTermEndsBeside(
        slow -> {
          if (cluster.world.random().nextInt(25) == 0) {
            double micros = cluster.world.random().nextDouble(900_000);
            slow.loop.run(() -> slow.core.submit(() -> slow.core.charge(micros)));
          }
        },
        50);
  }

  /** It cannot tell whether the cuts that it never sees have held its blocks. */
  @Test
  void norDoesOneThatLeapsAgainAndAgain() {
    long[] steps = {0};
    assertNoTermEndsBeside(
        slow -> {
          if (steps[0]++ % 60 == 0) {
            slow.onHistoryGone();
            slow.executableHeight = slow.executedHeight - 63;
          }
        },
        50);
  }

  @Test
  void aLeaderCannotIgnoreOneThatTrails() {
    cluster.awaitReady();
    cluster.load(50, 3);
    Cluster.Member leader = cluster.leader();
    Cluster.Member victim = cluster.get((leader.index + 1) % SIZE);
    long first = term();
    cluster.isCut = (from, to) -> from == victim.index && to == leader.index;
    for (int step = 0; step < 200; step++) {
      victim.executableHeight = cluster.height() - 40;
      victim.submit();
      cluster.load(50, 0.02);
    }

    assertThat(term()).isEqualTo(first + 1);
  }

  private void assertNoTermEndsBeside(Consumer<Cluster.Member> slowDown, int perSecond) {
    cluster.awaitReady();
    cluster.load(perSecond, 12);
    long first = term();
    Cluster.Member slow = cluster.get((cluster.leader().index + 3) % SIZE);
    for (int step = 0; step < 20 * perSecond; step++) {
      slowDown.accept(slow);
      if (step % 5 == 0 && cluster.isDoor.test(slow)) {
        slow.submit();
      }
      cluster.load(perSecond, 1.0 / perSecond);
    }

    assertThat(term()).isEqualTo(first);
    slow.executableHeight = Long.MAX_VALUE;
    cluster.assertAllServed();
  }

  @Test
  void noOneObjectsForAnother() {
    cluster.awaitReady();
    long first = term();
    for (int member = 0; member < LIAR; member++) {
      tell(member, objection(1, LIAR));
    }
    tell(0, objection(SIZE, LIAR));
    cluster.load(20, 4);

    assertThat(term()).isEqualTo(first);
  }

  @Test
  void aLeaderIgnoresAValidatorForUnderFiveSeconds() {
    assertThat(longestWaitMsOfOneThatIsIgnored(0)).isLessThan(5_000);
  }

  @Test
  void soDoesOneThatFillsItsOwnCuts() {
    assertThat(longestWaitMsOfOneThatIsIgnored(128 << 10)).isLessThan(5_000);
  }

  @Test
  void oneWhoseAccomplicesFillThemAddsUnderFiveSecondsToAWait() {
    Cluster large = new Cluster(1, 10, Tuning.STANDARD);
    large.awaitReady();
    large.signingDelayMicros = Cluster.SECOND;
    int leader = large.leader().index;
    int victim = (leader + 3) % 10;
    large.isCut = (from, to) -> from == victim && to == leader;
    for (int step = 0; step < 400; step++) {
      large.get((leader + step % 3) % 10).submit(64 << 10);
      large.get(victim).submit();
      large.world.runFor(Cluster.SECOND / 50);
    }
    large.isCut = (_, _) -> false;
    large.assertAllServed();

    assertThat(large.waitMs(1) - large.waitMs(0.5)).isLessThan(5_000);
  }

  /** The first uses up everyone's objection. */
  @Test
  void aSecondWhoFillsItsCutsAndIgnoresEveryoneAddsUnderFiveSeconds() {
    cluster.awaitReady();
    cluster.signingDelayMicros = Cluster.SECOND / 2;
    List<Integer> liars = List.of(cluster.leader().index, cluster.terms().leaderOfTerm(term() + 1));
    cluster.isDropped = (from, said) -> !liars.contains(from) && said instanceof Message.Blocks;
    long first = term();
    int secondTermSteps = 0;
    for (int step = 0; step < 400 && term() < first + 2; step++) {
      for (Cluster.Member member : cluster.members) {
        member.submit(member.equals(cluster.leader()) ? 128 << 10 : 0);
      }
      cluster.world.runFor(Cluster.SECOND / 25);
      secondTermSteps += term() == first + 1 ? 1 : 0;
    }

    assertThat(secondTermSteps).isBetween(1, 5 * 25);
  }

  /** They can carry about 4,500 a second, and no door holds the rest back. */
  @ParameterizedTest
  @CsvSource({"1, 7000", "4, 5500"})
  void noOneEndsAnHonestTermWhenAllCoresAreFull(int cutCores, int perSecond) {
    Cluster full = new Cluster(1, 16, Tuning.STANDARD, new Costs(1.5));
    full.capacity = cutCores;
    full.awaitReady();
    long first = full.terms().termOf(full.get(0).consensus.status().view());
    full.load(perSecond, 16);

    assertThat(full.terms().termOf(full.get(0).consensus.status().view())).isEqualTo(first);
  }

  /** Four lanes offer twice what can be run, in blocks of four sizes. */
  @Test
  void aLeaderWithTooLittleRoomGivesEachLaneItsShareAndNoOneObjects() {
    cluster.awaitReady();
    cluster.signingDelayMicros = Cluster.SECOND;
    long first = term();
    int[] kibibytes = {32, 100, 300, 600};
    for (int step = 0; step < 600; step++) {
      for (int lane = 0; lane < kibibytes.length; lane++) {
        if (step % (kibibytes[lane] / 32) == 0) {
          cluster.get(lane).submit(kibibytes[lane] << 10);
        }
      }
      cluster.get(4).submit(200);
      cluster.world.runFor(Cluster.SECOND / 50);
    }
    assertThat(term()).isEqualTo(first);
    cluster.assertAllServed();

    assertThat(Cluster.waitMs(1, cluster.waits.stream().filter(it -> it.member() == 4).toList()))
        .isLessThan(3_000);
  }

  private long longestWaitMsOfOneThatIsIgnored(int leadersPayloadBytes) {
    cluster.awaitReady();
    cluster.signingDelayMicros = Cluster.SECOND / 2;
    Cluster.Member leader = cluster.leader();
    int victim = (leader.index + 1) % SIZE;
    cluster.isCut = (from, to) -> from == victim && to == leader.index;
    for (int step = 0; step < 200; step++) {
      leader.submit(leadersPayloadBytes);
      if (step % 5 == 0) {
        cluster.get(victim).submit();
      }
      cluster.world.runFor(Cluster.SECOND / 25);
    }
    cluster.isCut = (_, _) -> false;
    cluster.assertAllServed();
    return Cluster.waitMs(1, cluster.waits.stream().filter(it -> it.member() == victim).toList());
  }

  private long term() {
    return cluster.terms().termOf(cluster.get(0).consensus.status().view());
  }

  private Message objection(int member, int signer) {
    Hash statement = Message.Objection.statement(term(), cluster.committee.domain());
    return new Message.Objection(member, term(), FakeSignatures.signer(signer).sign(statement));
  }

  private void tell(int member, Message message) {
    Block shown =
        Block.sign(
            LIAR, 1L << 40, new byte[1], cluster.committee.domain(), FakeSignatures.signer(LIAR));
    Cluster.Member told = cluster.get(member);
    if (told != cluster.leader()) {
      told.consensus.onFrame(LIAR, new Message.Blocks(Message.Hop.LAST, List.of(shown)).toFrame());
    }
    told.consensus.onFrame(LIAR, message.toFrame());
  }
}

package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;
import tollgate.consensus.Message;
import tollgate.crypto.FakeSignatures;
import tollgate.crypto.Votes;
import tollgate.host.fake.FakeLinks;
import tollgate.protocol.Deployment;
import tollgate.sim.faults.Liar;
import tollgate.sim.faults.Lie;
import tollgate.validator.metrics.Count;

/**
 * A region is too small to have a leader replaced, so it must be served without that leader's help.
 * Member {@code i} is in region {@code i % 4}, and times are simulated.
 */
class LyingLeaderTest {
  private static final int PAYMENTS = 100;

  private Rig rig = Rig.worldwide(2, 24);
  private int leader = rig.leader();

  /** Only its own region is sent its votes, and so only that region ignores it. */
  @Test
  void aRegionThatIgnoresTheLeaderIsServedAsUsual() {
    rig.member(leader).corrupt((_, frame) -> List.of(withAFalseVote(frame)));
    assertThat(waitsMsIn(leader % 4)).hasSize(PAYMENTS).allMatch(ms -> ms < 600);
    assertThat(rig.leader()).isEqualTo(leader);
  }

  @Test
  void aRegionThatTheLeaderShunsIsServed() {
    Liar.turn(rig.cluster, rig.member(leader), Lie.SHUN_A_REGION);
    assertThat(waitsMsIn((leader + 1) % 4)).hasSize(PAYMENTS).allMatch(ms -> ms < 1_200);
  }

  /** It cuts on time, and would otherwise be waited for as if the votes were late. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void aLeaderThatKeepsBlocksFromItsVotersIsSoonReplaced(long seed) {
    rig = Rig.worldwide(seed, 24);
    leader = rig.leader();
    assertSoonReplaced(Lie.WITHHOLD_BLOCKS, 1_600);
  }

  /** Its later cuts come on time, and none can be voted for. */
  @Test
  void soIsOneThatLeavesOutSomeCuts() {
    rig.member(leader)
        .corrupt(
            (_, frame) ->
                switch (read(frame)) {
                  case Message.Proposal it when it.cut().view() % 10 == 0 -> List.of();
                  case Message.Cuts _ -> List.of();
                  default -> List.of(frame);
                });
    assertReplacedWithWaitsUnder(1_600);
  }

  @Test
  void soIsOneWhoseCutsAreInvalid() {
    assertSoonReplaced(Lie.FUTURE_TIME, 1_200);
  }

  @Test
  void soIsOneThatSignsRivalCuts() {
    assertSoonReplaced(Lie.EQUIVOCATE, 1_200);
  }

  @Test
  void soIsOneThatTakesNoBlocks() {
    rig.payFor(3);
    loseBlocksTo(leader);
    assertReplacedWithWaitsUnder(3_500);
  }

  @Test
  void aCensorGetsNoGraceForBeingNew() {
    Liar.turn(rig.cluster, rig.member(leader), Lie.SILENCE);
    int before;
    do {
      before = rig.leader();
      rig.world.runFor(SECOND / 2);
    } while (before == leader || before != rig.leader());
    int censor = before;
    loseBlocksTo(censor);
    List<Long> waitsMs = waitsMsAt(rig.members().filter(it -> it != leader && it != censor));
    assertThat(waitsMs).hasSize(PAYMENTS).allMatch(ms -> ms < 3_500);
  }

  /** It learns of newer finalizations faster than it can fetch any one cut. */
  @BothWays
  void aRegionThatIsShownNoCutsAtAllFetchesThem(boolean leaps) {
    assertFetchesCuts(leaps, () -> rig.payFor(6));
  }

  /** With no users it has no objection, so no change of leader gives it a pause to catch up in. */
  @BothWays
  void soDoesOneThatHasNoUsers(boolean leaps) {
    IntStream others = rig.members().filter(member -> member % 4 != (leader + 1) % 4);
    assertFetchesCuts(leaps, () -> new Payers(rig, others).payFor(12));
  }

  /** Leaps would keep them near though they fetched no cut. */
  private void assertFetchesCuts(boolean leaps, Runnable load) {
    rig.withLeaps(leaps);
    int region = (leader + 1) % 4;
    rig.cluster
        .conditions()
        .add(
            (from, to, frame) ->
                to % 4 == region && (from == leader || read(frame) instanceof Message.Proposal)
                    ? FakeLinks.LinkConditions.LOST
                    : 0);
    long height = rig.at(leader).executedHeight();
    load.run();
    long reached = rig.at(leader).executedHeight();
    assertThat(reached).isGreaterThan(height + 80);
    assertThat(membersOf(region)).allMatch(it -> rig.at(it).executedHeight() > reached - 50);
    assertThat(membersOf(region)).as("by cuts").allMatch(it -> rig.count(it, Count.LEAPS) == 0);
  }

  private void loseBlocksTo(int member) {
    rig.cluster
        .conditions()
        .add(
            (_, to, frame) ->
                to == member && read(frame) instanceof Message.Blocks
                    ? FakeLinks.LinkConditions.LOST
                    : 0);
  }

  private void assertSoonReplaced(Lie lie, long waitMsMax) {
    Liar.turn(rig.cluster, rig.member(leader), lie);
    assertReplacedWithWaitsUnder(waitMsMax);
  }

  private void assertReplacedWithWaitsUnder(long waitMsMax) {
    assertThat(waitsMsAt(rig.members().filter(member -> member != leader)))
        .hasSize(PAYMENTS)
        .allMatch(ms -> ms < waitMsMax);
    assertThat(rig.leader()).isNotEqualTo(leader);
  }

  private byte[] withAFalseVote(byte[] frame) {
    return read(frame) instanceof Message.Vote(Votes votes) && votes.count() == 1
        ? new Message.Vote(
                Votes.single(votes.ballot(), leader, FakeSignatures.signer(leader).vote(Hash.ZERO)))
            .toFrame()
        : frame;
  }

  static Object read(byte[] frame) {
    return frame[0] < Message.TAG_END ? Message.fromFrame(frame) : frame;
  }

  private IntStream membersOf(int region) {
    return rig.members().filter(member -> member % 4 == region && member != leader);
  }

  private List<Long> waitsMsIn(int region) {
    return waitsMsAt(membersOf(region));
  }

  private List<Long> waitsMsAt(IntStream members) {
    int[] doors = members.toArray();
    List<Long> waitsMs = new ArrayList<>();
    for (int i = 0; i < PAYMENTS; i++) {
      Deployment payment = rig.payment();
      long sentMs = rig.cluster.nowMs();
      rig.member(doors[i % doors.length])
          .call(
              door -> {
                door.submit(0, payment.toBytes(), _ -> {});
                door.receipts().await(payment.id(), _ -> waitsMs.add(rig.cluster.nowMs() - sentMs));
              });
      rig.world.runFor(SECOND / 20);
    }
    rig.world.runFor(2 * SECOND);
    return waitsMs;
  }
}

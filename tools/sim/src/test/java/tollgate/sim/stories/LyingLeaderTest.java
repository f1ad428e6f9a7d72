package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.consensus.Message;
import tollgate.crypto.FakeSignatures;
import tollgate.crypto.Votes;
import tollgate.host.fake.FakeLinks;
import tollgate.protocol.Deployment;
import tollgate.sim.faults.Liar;
import tollgate.sim.faults.Lie;

/**
 * A region is too small to have a leader replaced, so it must be served without that leader's help.
 * Member {@code i} is in region {@code i % 4}, and times are simulated.
 */
class LyingLeaderTest {
  private static final int PAYMENTS = 100;

  private final Rig rig = Rig.worldwide(2, 24);
  private final int leader = rig.leader();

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

  /** It learns of newer finalizations faster than it can fetch any one cut. */
  @Test
  void aRegionThatIsShownNoCutsAtAllFetchesThem() {
    int region = (leader + 1) % 4;
    rig.cluster
        .weather()
        .add(
            (from, to, frame) ->
                to % 4 == region && (from == leader || read(frame) instanceof Message.Proposal)
                    ? FakeLinks.Weather.LOST
                    : 0);
    long height = rig.at(leader).executedHeight();
    rig.payFor(6);
    long reached = rig.at(leader).executedHeight();
    assertThat(reached).isGreaterThan(height + 80);
    assertThat(membersOf(region)).allMatch(it -> rig.at(it).executedHeight() > reached - 50);
  }

  private byte[] withAFalseVote(byte[] frame) {
    return read(frame) instanceof Message.Vote(Votes votes) && votes.count() == 1
        ? new Message.Vote(
                Votes.single(votes.ballot(), leader, FakeSignatures.signer(leader).vote(Hash.ZERO)))
            .toFrame()
        : frame;
  }

  private static Object read(byte[] frame) {
    return frame[0] < Message.TAG_END ? Message.fromFrame(frame) : frame;
  }

  private IntStream membersOf(int region) {
    return rig.members().filter(member -> member % 4 == region && member != leader);
  }

  private List<Long> waitsMsIn(int region) {
    int[] doors = membersOf(region).toArray();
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

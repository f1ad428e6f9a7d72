package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.stories.EpochRig.SECOND;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.consensus.Consensus;
import tollgate.consensus.EpochDisk;
import tollgate.consensus.Standing;
import tollgate.consensus.Status;
import tollgate.host.Disk;
import tollgate.protocol.CommitteeChange;
import tollgate.sim.stories.EpochRig.Machine;
import tollgate.validator.Phase;
import tollgate.validator.metrics.Count;

/** Followers that join the committee. */
class PromotionTest {
  private final EpochRig rig = new EpochRig(38, 4);

  @Test
  void twoJoinAtOnceThoughThoseWhoStayAreNoQuorum() {
    follow(4, 5);
    rig.propose(0, rig.change(List.of(0, 1, 2, 3, 4, 5)));

    rig.awaitEpoch(1);
    assertThat(rig.at(4).validator().metrics().of(Count.SNAPSHOTS_FETCHED)).isZero();
    assertThat(rig.longestSilenceMicros).isLessThan(5 * SECOND);
    rig.audit();
  }

  @Test
  void oneGrowsToFourWithAJoinerDown() {
    EpochRig one = new EpochRig(38, 1);
    one.machines.subList(1, 3).forEach(Machine::follow);
    one.world.runFor(10 * SECOND);
    one.propose(0, one.change(List.of(0, 1, 2, 3)));

    one.awaitEpoch(1);
    assertThat(one.longestSilenceMicros).isLessThan(5 * SECOND);
    one.audit();
  }

  @Test
  void oneThatIsDownAtTheHandoverStillCompletesTheQuorum() {
    follow(4, 5);
    rig.at(4).losePower();
    rig.at(5).losePower();
    rig.propose(0, rig.change(List.of(0, 1, 2, 3, 4, 5)));
    rig.world.runFor(20 * SECOND);
    rig.at(4).start();
    rig.at(5).start();

    rig.awaitEpoch(1);
    rig.audit();
  }

  @Test
  void oneThatIsWipedAfterItHasVotedArrivesLostTheSecondTime() {
    follow(4);
    rig.propose(0, rig.change(List.of(0, 1, 2, 3, 4)));
    rig.awaitEpoch(1);
    Machine joiner = rig.at(4);

    joiner.wipe(0);
    joiner.start();

    assertArrivesLost(rig, joiner);
  }

  @Test
  void twoThatFirstCatchUpAfterTheHandoverCompleteTheQuorum() {
    rig.propose(0, rig.change(List.of(0, 1, 2, 3, 4, 5)));
    rig.world.runFor(30 * SECOND);
    rig.at(4).follow();
    rig.at(5).follow();

    rig.awaitEpoch(1);
    rig.audit();
  }

  @Test
  void aSlowClockAndStaleSourcesDoNotMakeAWipedOneNew() {
    EpochRig seven = new EpochRig(38, 7);
    Machine joiner = seven.at(7);
    joiner.follow();
    seven.await("it is ready", () -> joiner.validator().isReady());
    seven.cutOff.set(0, 2);
    long cutOffMicros = seven.world.nowMicros();
    seven.world.runFor(SECOND);
    seven.propose(2, seven.change(IntStream.range(0, 8).boxed().toList()));
    seven.await("it votes", () -> joiner.epoch() == 1 && joiner.validator().isReady());

    joiner.wipe(0);
    joiner.setClockSkewMicros(cutOffMicros - seven.world.nowMicros() - 8 * SECOND);
    seven.untold.set(7);
    joiner.start();
    seven.world.runFor(7 * SECOND);
    seven.untold.clear();

    seven.await("it has seen the end", joiner::hasSeenTheEnd);
    seven.cutOff.clear();
    assertArrivesLost(seven, joiner);
  }

  @Test
  void oneFollowsARecoveryFromADisasterAndJoinsWithIt() {
    follow(4);
    Machine follower = rig.at(4);
    rig.members().forEach(Machine::losePower);
    rig.machines.subList(2, 4).forEach(machine -> machine.wipe(0));
    rig.await("it says so", () -> follower.validator().phase() == Phase.STALE);
    CommitteeChange recovery = rig.change(List.of(0, 1, 2, 3, 4), 0, 1);
    rig.members().forEach(machine -> machine.start(recovery));

    rig.awaitEpoch(1);
    assertThat(follower.validator().metrics().of(Count.SNAPSHOTS_FETCHED)).isZero();
    rig.audit();
  }

  private static void assertArrivesLost(EpochRig rig, Machine joiner) {
    rig.await("it joins again", () -> joiner.epoch() == 1);
    Disk votes = EpochDisk.of(joiner.disk().copy(), rig.committee());
    assertThat(Consensus.remembersVotes(votes, 0)).isFalse();
    rig.audit();
  }

  /** As from an image of its machine, which brings back the mark of a new key. */
  @Test
  void oneThatIsFormattedAgainIsFoundOutAsAnOldDisk() {
    EpochRig seven = new EpochRig(38, 7);
    Machine joiner = seven.at(7);
    joiner.setClockSkewMicros(-9 * SECOND);
    joiner.follow();
    seven.await("it follows", () -> joiner.validator().isReady());
    seven.world.runFor(SECOND);
    seven.cutOff.set(0, 2);
    seven.propose(3, seven.change(IntStream.range(0, 8).boxed().toList()));
    seven.await("it votes", () -> isRunning(joiner) && statusOf(joiner).votedView() > 0);
    seven.world.runFor(SECOND / 2);

    joiner.wipe(0);
    seven.untold.set(7);
    joiner.follow();
    seven.world.runFor(2 * SECOND);
    seven.untold.clear();
    seven.await("it joins again", () -> isRunning(joiner));
    assertThat(statusOf(joiner).standing()).isEqualTo(Standing.INTACT);

    seven.await("a peer shows it its vote", () -> statusOf(joiner).standing() == Standing.LOST);
    assertThat(statusOf(joiner).votedView()).isZero();
    seven.cutOff.clear();
    seven.audit();
  }

  private static boolean isRunning(Machine member) {
    return member.epoch() == 1 && member.validator().status().consensus() != null;
  }

  private static Status statusOf(Machine member) {
    return Objects.requireNonNull(member.validator().status().consensus());
  }

  private void follow(int... keys) {
    IntStream.of(keys).forEach(key -> rig.at(key).follow());
    for (int key : keys) {
      rig.await("follower " + key + " is ready", () -> rig.at(key).validator().isReady());
    }
    rig.world.runFor(SECOND);
  }
}

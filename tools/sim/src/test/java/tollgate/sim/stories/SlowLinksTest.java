package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.consensus.Message;
import tollgate.host.Loop;
import tollgate.host.fake.FakeLinks;

/** Messages may take up to 10 s, and timeouts must follow them both ways. Times are simulated. */
class SlowLinksTest {
  private static final long LIFETIME_MS = 500_000;

  @ParameterizedTest
  @CsvSource({"4, 2", "4, 10", "13, 1", "13, 4"})
  void receiptsComeWithinTwentyJourneysAndKeepComing(int size, int journeySeconds) {
    Rig rig = Rig.worldwide(1, size);
    rig.payFor(2);
    rig.cluster.conditions().add((_, _, _) -> journeySeconds * 1_000_000L);
    Payers first = new Payers(rig, rig.members(), LIFETIME_MS).payFor(20 * journeySeconds);
    Payers later = new Payers(rig, rig.members(), LIFETIME_MS).payFor(20 * journeySeconds);
    assertThat(first.waitsMs()).isNotEmpty();
    assertThat(later.waitsMs()).isNotEmpty();
  }

  @Test
  void oneSlowValidatorWhoseVoteIsNeededIsWaitedFor() {
    Rig rig = Rig.worldwide(1, 4);
    rig.kill(0);
    rig.cluster.conditions().add((from, to, _) -> from == 1 || to == 1 ? 5_000_000 : 0);
    assertThat(new Payers(rig, rig.members().skip(2), LIFETIME_MS).payFor(100).waitsMs())
        .isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 2_000})
  void soIsOneWhoseDiskIsSlow(int syncMs) {
    Rig rig = new Rig(1);
    rig.kill(3);
    rig.member(2).loop().setJobMicros(it -> it == Loop.Worker.SYNC ? syncMs * 1_000L : 500);
    rig.payFor(30);
    long longestSeconds = 0;
    for (int second = 0, stillSeconds = 0; second < 60; second++) {
      long height = rig.at(0).executedHeight();
      rig.payFor(1);
      stillSeconds = rig.at(0).executedHeight() > height ? 0 : stillSeconds + 1;
      longestSeconds = Math.max(longestSeconds, stillSeconds);
    }
    assertThat(longestSeconds * 1_000).isLessThanOrEqualTo(2L * syncMs);
  }

  @Test
  void onceItIsQuickAgainAPausedLeaderIsReplacedWithinTwoSeconds() {
    Rig rig = new Rig(1);
    rig.cluster.members().forEach(it -> it.loop().setJobMicros(_ -> 1_000_000));
    rig.payFor(30);
    rig.cluster.members().forEach(it -> it.loop().setJobMicros(_ -> 500));
    rig.payFor(6);
    assertAPausedLeaderIsSoonReplaced(rig);
  }

  @ParameterizedTest
  @CsvSource({"4, 3", "4, 10", "13, 3"})
  void onceLinksAreQuickAgainAPausedLeaderIsReplacedWithinTwoSeconds(int size, int journeySeconds) {
    Rig rig = Rig.worldwide(1, size);
    Runnable end = rig.cluster.conditions().add((_, _, _) -> journeySeconds * 1_000_000L);
    rig.payFor(75);
    end.run();
    rig.payFor(journeySeconds + 4);
    assertAPausedLeaderIsSoonReplaced(rig);
  }

  /** No round trip is slow here, so only failed terms have stretched the timeouts. */
  @Test
  void soItIsOnceCutsAreNoLongerLost() {
    Rig rig = Rig.worldwide(1, 4);
    Runnable end =
        rig.cluster
            .conditions()
            .add((_, _, frame) -> isProposal(frame) ? FakeLinks.LinkConditions.LOST : 0);
    rig.payFor(200);
    end.run();
    int receipts = rig.saved.size();
    while (rig.saved.size() == receipts) {
      rig.payFor(1);
    }
    rig.payFor(3);
    assertAPausedLeaderIsSoonReplaced(rig);
  }

  @Test
  void slowValidatorsWhomAQuorumCanSpareStretchNothing() {
    Rig rig = Rig.worldwide(1, 13);
    int leader = rig.leader();
    var slow = rig.members().filter(it -> it != leader && it != 0).limit(3).boxed().toList();
    rig.cluster.conditions().add((from, _, _) -> slow.contains(from) ? 5_000_000 : 0);
    rig.members().forEach(it -> rig.member(it).loop().pause());
    rig.world.runFor(3_000_000);
    rig.members().forEach(it -> rig.member(it).loop().resume());
    rig.payFor(12);
    assertAPausedLeaderIsSoonReplaced(rig);
  }

  private static void assertAPausedLeaderIsSoonReplaced(Rig rig) {
    int leader = rig.leader();
    rig.member(leader).loop().pause();
    Payers payers = new Payers(rig, rig.members().filter(it -> it != leader)).payFor(8);
    assertThat(payers.silenceMs()).isLessThan(2_000);
  }

  private static boolean isProposal(byte[] frame) {
    return frame[0] < Message.TAG_END && Message.fromFrame(frame) instanceof Message.Proposal;
  }
}

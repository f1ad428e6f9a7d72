package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.consensus.Message;
import tollgate.consensus.Standing;
import tollgate.consensus.Status;
import tollgate.validator.Phase;

/** Wrong clocks while every vote is needed. Times here are simulated. */
class SlowClockTest {
  private static final long HOUR = 3_600 * SECOND;

  @ParameterizedTest
  @CsvSource({"4, 1, true", "4, 1, false", "13, 4, true", "13, 4, false"})
  void aSlowClockWhoseVoteIsNeededHoldsNothingBack(int size, int dead, boolean isSlowFirst) {
    Rig rig = Rig.worldwide(1, size);
    int slow = size - dead - 1;
    rig.payFor(2);
    if (isSlowFirst) {
      rig.member(slow).setClockSkewMicros(-HOUR);
      rig.payFor(10);
    }
    IntStream.range(size - dead, size).forEach(rig::kill);
    rig.payFor(2);
    rig.member(slow).setClockSkewMicros(-HOUR);
    rig.payFor(30);

    assertTimeGoesOn(rig);
    assertThat(Objects.requireNonNull(rig.at(rig.leader()).status().consensus()).warnings())
        .matches(it -> rig.leader() == slow || it.differingClocks().contains(slow));
  }

  /** To a validator that looks only at the clocks of the moment, this is the same case. */
  @Test
  void twoFastClocksOfThreeStillMoveNoTime() {
    Rig rig = Rig.worldwide(1, 4);
    rig.payFor(2);
    rig.kill(3);
    rig.member(1).setClockSkewMicros(HOUR);
    rig.member(2).setClockSkewMicros(HOUR);
    rig.payFor(60);
    assertThat(rig.at(0).status().ageMs()).isBetween(0L, 2_000L);
  }

  /** A clock that is slow by less than the stop is not even behind the last cut. */
  @ParameterizedTest
  @CsvSource({"4, 1, 3600", "4, 1, 15", "13, 4, 3600"})
  void norDoesOneThatRestartsMeanwhile(int size, int dead, int slowSeconds) {
    Rig rig = Rig.worldwide(1, size);
    int slow = size - dead - 1;
    rig.payFor(2);
    IntStream.range(slow, size).forEach(rig::kill);
    rig.payFor(20);
    rig.member(slow).setClockSkewMicros(-slowSeconds * SECOND);
    rig.start(slow);
    rig.payFor(30);
    assertTimeGoesOn(rig);
  }

  @Test
  void norDoAllRestartingInTurn() {
    Rig rig = Rig.worldwide(1, 4);
    rig.payFor(2);
    rig.kill(3);
    rig.member(2).setClockSkewMicros(-HOUR);
    for (int turn = 0; turn < 6; turn++) {
      rig.kill(turn % 3);
      rig.payFor(5);
      rig.start(turn % 3);
      rig.awaitReady(turn % 3);
    }
    assertTimeGoesOn(rig);
  }

  /** Its clock makes a quorum of right ones, but it may not vote until cuts have run on a while. */
  @Test
  void oneThatLostItsDiskInAPowerCutEverywhereGetsReadyBesideASlowClock() {
    Rig rig = stoppedWithASlowClock();
    rig.wipe(3);
    rig.payFor(15);

    assertTimeGoesOn(rig);
  }

  /** Their machines stay up, so their uptimes show how long the stop was. */
  @Test
  void aSlowClockHoldsNothingBackIfOnlyTheProcessesHaveStopped() {
    Rig rig = stoppedWithASlowClock();
    rig.payFor(20);

    assertTimeGoesOn(rig);
  }

  /** To pass this is to fail {@link #norDoTwoFastClocksAfterAllHaveStopped}. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/slow-clock-after-a-blackout.md",
      withExceptions = AssertionError.class)
  void aSlowClockHoldsNothingBackAfterAPowerCutEverywhere() {
    Rig rig = new Rig(1, 4, Rig.SETTINGS.outwaitingSilence());
    rig.payFor(2);
    rig.members().forEach(it -> rig.member(it).losePower());
    rig.world.runFor(HOUR);
    rig.member(2).setClockSkewMicros(-HOUR);
    IntStream.range(0, 3).forEach(rig::start);
    rig.payFor(30);

    assertThat(lagMs(rig, 0)).isBetween(0L, 2_500L);
  }

  @Test
  void allGetReadyThoughALiarShowsARightClockAndNeverVotes() {
    Rig rig = stoppedWithASlowClock();
    rig.start(3);
    rig.member(3).corrupt((_, frame) -> isAnswer(frame) ? List.of(frame) : List.of());
    rig.payFor(15);

    assertThat(IntStream.range(0, 3).mapToObj(it -> rig.at(it).status().consensus()))
        .extracting(Status::standing)
        .containsOnly(Standing.READY);
  }

  /** The clocks in its peers' answers are old when they come, and must not pass for slow ones. */
  @ParameterizedTest
  @ValueSource(ints = {8, 30})
  void norDoesOneWhoseLinksStall(int seconds) {
    Rig rig = Rig.worldwide(1, 4);
    rig.payFor(2);
    rig.kill(3);
    rig.member(2).setClockSkewMicros(-HOUR);
    rig.payFor(10);
    long startMicros = rig.world.nowMicros();
    // What was held comes a hundred times as fast as it was sent.
    rig.cluster
        .conditions()
        .add(
            (_, to, _) -> {
              long heldMicros = seconds * SECOND - (rig.world.nowMicros() - startMicros) * 99 / 100;
              return to == 2 ? Math.max(0, heldMicros) : 0;
            });
    rig.payFor(seconds + 20);

    assertTimeGoesOn(rig);
  }

  @Test
  void norDoTwoThatAreSlowInTurn() {
    Rig rig = Rig.worldwide(1, 4);
    rig.payFor(2);
    rig.kill(3);
    for (int turn = 0; turn < 4; turn++) {
      rig.member(2 - turn % 2).setClockSkewMicros(0);
      rig.member(1 + turn % 2).setClockSkewMicros(-HOUR);
      rig.payFor(9);
    }

    assertTimeGoesOn(rig);
  }

  @Test
  void norDoHandovers() {
    EpochRig rig = new EpochRig(1, 4);
    rig.at(3).wipe(0);
    rig.at(2).setClockSkewMicros(-HOUR);
    for (int epoch = 1; epoch <= 6; epoch++) {
      rig.world.runFor(5 * SECOND);
      rig.propose(0, rig.change(List.of(0, 1, 2, 3 + epoch)));
      rig.awaitEpoch(epoch);
    }
    rig.world.runFor(5 * SECOND);

    assertThat(rig.at(0).validator().status().ageMs()).isBetween(0L, 2_500L);
  }

  /** It cannot tell that the epoch is new, and moves on before its peers are ready there. */
  @Test
  void aWrongClockWhoseVoteIsNeededStopsNoHandoverForLong() {
    EpochRig rig = new EpochRig(1, 4);
    rig.at(3).wipe(0);
    rig.at(2).setClockSkewMicros(20 * SECOND);
    for (int epoch = 1; epoch <= 4; epoch++) {
      rig.world.runFor(3 * SECOND);
      rig.propose(0, rig.change(List.of(0, 1, 2, 3 + epoch)));
      rig.awaitEpoch(epoch);
    }

    assertThat(rig.longestSilenceMicros).isLessThan(5 * SECOND);
  }

  @Test
  void twoFastClocksMoveNoTimeThroughASlowOneThatRestarts() {
    Rig rig = Rig.worldwide(1, 4);
    rig.payFor(2);
    rig.kill(3);
    rig.kill(2);
    rig.member(0).setClockSkewMicros(HOUR);
    rig.member(1).setClockSkewMicros(HOUR);
    rig.member(2).setClockSkewMicros(-HOUR);
    rig.payFor(20);
    rig.start(2);
    rig.payFor(30);
    assertThat(lagMs(rig, 0)).isBetween(0L, 2_500L);
  }

  /** The liar says that an hour has passed, and the fast clock seems to bear it out. */
  @Test
  void norDoALiarAndAFastClock() {
    Rig rig = Rig.worldwide(1, 4);
    rig.payFor(2);
    rig.kill(3);
    rig.kill(2);
    rig.member(0).setClockSkewMicros(HOUR);
    rig.member(1).setClockSkewMicros(HOUR);
    rig.member(1)
        .corrupt(
            (_, frame) ->
                List.of(
                    frame[0] < Message.TAG_END
                            && Message.fromFrame(frame) instanceof Message.Answer it
                        ? new Message.Answer(
                                it.nonce(),
                                it.standing(),
                                it.certificates(),
                                rig.cluster.nowMs() + HOUR / 1_000)
                            .toFrame()
                        : frame));
    rig.start(2);
    rig.payFor(30);
    assertThat(lagMs(rig, 2)).isBetween(0L, 2_500L);
  }

  /** To every validator, this is a stop of an hour after which one clock is slow. */
  @Test
  void norDoTwoFastClocksAfterAllHaveStopped() {
    Rig rig = Rig.worldwide(1, 4, Rig.SETTINGS.outwaitingSilence());
    rig.payFor(2);
    rig.members().forEach(rig::kill);
    rig.member(0).setClockSkewMicros(HOUR);
    rig.member(1).setClockSkewMicros(HOUR);
    IntStream.range(0, 3).forEach(rig::start);
    rig.payFor(30);

    assertThat(lagMs(rig, 2)).isBetween(0L, 2_500L);
  }

  /** In one place, where a cut is final before the next is made. All but the last start again. */
  private static Rig stoppedWithASlowClock() {
    Rig rig = new Rig(1, 4, Rig.SETTINGS.outwaitingSilence());
    rig.payFor(2);
    rig.members().forEach(rig::kill);
    rig.world.runFor(20 * SECOND);
    rig.member(2).setClockSkewMicros(-HOUR);
    IntStream.range(0, 3).forEach(rig::start);
    return rig;
  }

  private static boolean isAnswer(byte[] frame) {
    return frame[0] < Message.TAG_END && Message.fromFrame(frame) instanceof Message.Answer;
  }

  private static long lagMs(Rig rig, int member) {
    long wallMs = rig.member(member).loop().wallMicros() / 1_000;
    return rig.cluster.nowMs() - (wallMs - rig.at(member).status().ageMs());
  }

  private static void assertTimeGoesOn(Rig rig) {
    Payers payers = new Payers(rig, IntStream.of(0, 1)).payFor(10);
    rig.world.runFor(2 * SECOND);
    assertThat(rig.at(0).status().ageMs()).isBetween(0L, 2_500L);
    assertThat(rig.at(0).status().phase()).isEqualTo(Phase.READY);
    assertThat(payers.waitsMs()).hasSize(100).allMatch(ms -> ms < 2_000);
  }
}

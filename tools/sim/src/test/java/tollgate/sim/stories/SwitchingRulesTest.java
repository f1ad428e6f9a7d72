package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Bytes;
import tollgate.crypto.FakeSignatures;
import tollgate.crypto.Signer;
import tollgate.kernel.Header;
import tollgate.kernel.Linear;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.machine.edition.Edition;
import tollgate.protocol.CommitteeChange;
import tollgate.protocol.Deployment;
import tollgate.protocol.Handover;
import tollgate.protocol.Lineup;
import tollgate.protocol.Receipt;
import tollgate.rules3.Rules3;
import tollgate.sim.world.Cluster;
import tollgate.state.GatedRules;
import tollgate.state.Rulebook;
import tollgate.validator.Settings;
import tollgate.validator.door.Admission;
import tollgate.validator.metrics.Count;
import tollgate.validator.rules.Announcement;

/** A network of rules 3 whose validators take up a release with rules 4, one at a time. */
class SwitchingRulesTest {
  private static final int WAIT_SECONDS = 60;
  private static final Settings OLD =
      Rig.SETTINGS
          .outwaitingSilence()
          .withRulebook(Rulebook.of(Rules3.STANDARD))
          .withSwitchWaitMs(WAIT_SECONDS * 1000);
  private static final Settings NEW =
      OLD.withRulebook(Rulebook.of(Rules3.STANDARD, GatedRules.standard(Edition.RULES_4)));

  private Rig rig;

  @ParameterizedTest
  @ValueSource(ints = {4, 7})
  void theSwitchComesSoonAfterTheLastUpgradeAndNotBefore(int size) {
    rig = new Rig(1, size, OLD);
    upgrade(0, size - 1);
    rig.payFor(5);
    assertRules(3, 0, size);
    assertThat(rig.at(0).status().rules().awaited())
        .containsExactly(rig.committee.members().getLast().identity());

    upgrade(size - 1, size);
    rig.payFor(3);
    assertRules(4, 0, size);
    assertThat(rig.at(0).status().rules().awaited()).isEmpty();
    assertAllAreSound();
  }

  @Test
  void aRecoveryWaitsForNoAbsentValidatorToGetTheRulesThatItsHandoverNeeds() {
    rig = new Rig(1, 4, OLD);
    upgrade(0, 3);
    rig.kill(3);
    rig.member(2).wipe();
    var members = rig.committee.members().subList(0, 3);
    var seats = members.stream().map(member -> new Lineup.Seat(member, "", "")).toList();
    var survivors = members.stream().limit(2).map(member -> member.identity()).toList();
    var order = new CommitteeChange(new Lineup(1, seats, survivors), List.of());
    for (int member = 0; member < 3; member++) {
      order = order.approvedBy(FakeSignatures.signer(member), rig.committee);
    }
    for (int member = 0; member < 3; member++) {
      rig.start(member);
      rig.at(member).succession().recover(order);
    }
    idle(WAIT_SECONDS / 3);
    assertThat(rig.at(0).succession().handover().map(Handover::next)).contains(order.next());
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 7})
  void withAThirdDownAQuorumSwitchesAfterTheWaitThoughItRestarts(int size) {
    rig = new Rig(2, size, OLD);
    int quorum = rig.committee.quorum();
    IntStream.range(quorum, size).forEach(rig::kill);
    upgrade(0, quorum);
    idle(WAIT_SECONDS / 2);
    IntStream.range(0, quorum).forEach(member -> rig.member(member).losePower());
    IntStream.range(0, quorum).forEach(rig::start);
    idle(WAIT_SECONDS / 2 - 10);
    assertRules(3, 0, quorum);

    rig.payFor(15);
    assertRules(4, 0, quorum);
    upgrade(quorum, size);
    assertAllAreSound();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 7})
  void thoseLeftBehindStopAndSayWhyAndNeedOnlyTheRelease(int size) {
    rig = new Rig(3, size, OLD);
    int quorum = rig.committee.quorum();
    upgrade(0, quorum);
    idle(WAIT_SECONDS);
    rig.payFor(10);
    assertRules(4, 0, quorum);
    assertHasStopped(quorum);
    rig.start(quorum);
    assertHasStopped(quorum);
    rig.wipe(size - 1);
    assertHasStopped(size - 1);

    upgrade(quorum, size);
    assertAllAreSound();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 7})
  void liarsWhoAnnounceAndFallSilentNeitherHurryTheSwitchNorStallTheNetwork(int size) {
    rig = new Rig(4, size, OLD);
    int liars = rig.committee.faultsMax();
    IntStream.range(0, liars)
        .forEach(liar -> rig.member(liar).restartWith(NEW.withSwitchWaitMs(0)));
    upgrade(liars, rig.committee.quorum());
    idle(WAIT_SECONDS / 2);
    assertRules(3, 0, size);

    // The rest have yet to upgrade, and now every one of them is needed.
    IntStream.range(0, liars).forEach(rig::kill);
    idle(WAIT_SECONDS);
    assertServes(size - 1);
    assertRules(3, liars, size);

    upgrade(rig.committee.quorum(), size);
    idle(WAIT_SECONDS + 5);
    assertRules(4, liars, size);
    assertServes(size - 1);
  }

  @Test
  void aStallThatAValidatorWhoLetTheWaitPassHasAllowedEndsWithItsUpgrade() {
    rig = new Rig(5, 4, OLD);
    upgrade(0, 3);
    assertHasStopped(3);
    rig.kill(0);
    idle(10);
    assertThat(rig.member(1).isReady()).isFalse();

    upgrade(3, 4);
    assertServes(3);
    assertRules(4, 1, 4);
  }

  @Test
  void liarsCannotBlockTheSwitchWithAnnouncementsThatWouldSpoilItsCertificate() {
    rig = new Rig(6, 7, OLD);
    announceFalsely(0, 1L << 40, FakeSignatures.signer(1));
    announceFalsely(1, 2_100, FakeSignatures.signer(1));
    upgrade(0, 7);
    idle(WAIT_SECONDS / 2);
    assertRules(3, 2, 7);
    idle(WAIT_SECONDS / 2 + 5);
    assertRules(4, 2, 7);
    assertServes(6);
  }

  @Test
  void withNoSnapshotValidatorsReplayAcrossTheSwitch() {
    rig = new Rig(7, 4, OLD.withSnapshotIntervalMs(1L << 40));
    rig.payFor(2);
    rig.members()
        .forEach(each -> rig.member(each).restartWith(NEW.withSnapshotIntervalMs(1L << 40)));
    rig.payFor(8);
    assertRules(4, 0, 4);
    rig.members().forEach(member -> rig.member(member).losePower());
    rig.members().forEach(rig::start);
    assertAllAreSound();
  }

  @Test
  void aProgramThatOnlyTheNewCheckerReadsIsTurnedAwayUntilTheSwitch() {
    var program =
        new Program(Header.PLAIN, Linear.of(1), Proc.NIL, "", ProgramCodec.NONLINEAR_VERSION);
    Bytes bytes = Bytes.wrap(ProgramCodec.encode(program));
    rig = new Rig(9, 4, OLD);
    upgrade(0, 3);
    Deployment deployment = rig.deployments.run(bytes, 0, rig.window(60_000));
    assertThat(rig.submit(0, deployment))
        .isInstanceOfSatisfying(
            Admission.NotAdmitted.class,
            it -> {
              assertThat(it.why().code()).isEqualTo("later-rules");
              assertThat(it.why().message()).contains("rules 3");
            });

    upgrade(3, 4);
    idle(3);
    assertThat(rig.deploy(0, deployment).receipt().status()).isEqualTo(Receipt.Status.EXECUTED);
  }

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("tollgate.seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aPowerCutAtAnyMomentOfTheSwitchLosesNothing(long seed) {
    int size = seed % 2 == 0 ? 4 : 7;
    rig = new Rig(seed, size, OLD);
    upgrade(0, size - 1);
    rig.member(size - 1).restartWith(NEW);
    rig.await("the last announces", () -> rig.at(0).status().rules().awaited().isEmpty());
    rig.world.runFor(rig.world.random().nextLong(SECOND / 2));
    rig.members().forEach(member -> rig.member(member).losePower());
    rig.members().forEach(rig::start);
    rig.members().forEach(rig::awaitReady);
    rig.payFor(10);
    assertRules(4, 0, size);
    assertAllAreSound();
  }

  @Test
  void snapshotsOfEitherSideServeAndLaterRulesFollowTheSameWay() {
    rig = new Rig(8, 4, OLD);
    upgrade(0, 3);
    rig.payFor(9);
    rig.wipe(1);
    rig.assertHasAllSaved(1);
    assertThat(rig.count(1, Count.SNAPSHOTS_FETCHED)).isPositive();
    assertRules(3, 0, 4);

    upgrade(3, 4);
    rig.payFor(12);
    rig.wipe(2);
    rig.assertHasAllSaved(2);
    assertThat(rig.count(2, Count.SNAPSHOTS_FETCHED)).isPositive();
    assertRules(4, 0, 4);

    Settings later =
        NEW.withRulebook(
            Rulebook.of(
                Rules3.STANDARD,
                GatedRules.standard(Edition.RULES_4),
                GatedRules.standard(Edition.RULES_5)));
    rig.members().forEach(member -> restart(member, later));
    rig.payFor(3);
    assertRules(5, 0, 4);
    assertAllAreSound();
  }

  private void announceFalsely(int liar, long lifeMs, Signer signer) {
    rig.member(liar)
        .corrupt(
            (_, frame) -> {
              var terms = new Announcement.Terms(4, rig.cluster.nowMs() + lifeMs, true);
              Bytes signature = Announcement.sign(terms, Cluster.DOMAIN, signer).signature();
              var lie = new Announcement(FakeSignatures.signer(liar).identity(), terms, signature);
              return List.of(Announcement.isFrame(frame) ? lie.toFrame() : frame);
            });
  }

  private void upgrade(int from, int to) {
    IntStream.range(from, to).forEach(member -> restart(member, NEW));
  }

  private void restart(int member, Settings release) {
    rig.member(member).restartWith(release);
    rig.awaitReady(member);
    rig.payFor(1);
  }

  private void idle(int seconds) {
    rig.world.runFor(seconds * SECOND);
  }

  private void assertRules(int version, int from, int to) {
    assertThat(IntStream.range(from, to).map(each -> rig.at(each).status().checkpoint().rules()))
        .containsOnly(version);
  }

  private void assertServes(int member) {
    rig.awaitReady(member);
    assertThat(rig.deploy(member, rig.payment()).receipt().status().isFinal()).isTrue();
  }

  private void assertHasStopped(int member) {
    rig.await("validator " + member + " stops", () -> !rig.member(member).isUp());
    assertThat(rig.member(member).whyStopped().orElseThrow()).contains("switched to rules 4");
  }

  private void assertAllAreSound() {
    rig.members().forEach(rig::assertHasAllSaved);
    for (Count trouble : List.of(Count.DRIFTS, Count.LANES_HELD_BACK)) {
      assertThat(rig.members().mapToLong(each -> rig.member(each).countEver(trouble)))
          .containsOnly(0L);
    }
  }
}

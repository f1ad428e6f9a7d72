package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.host.Loop;
import tollgate.host.fake.FakeLoop;
import tollgate.machine.edition.Edition;
import tollgate.state.GatedRules;
import tollgate.state.Rulebook;
import tollgate.validator.Settings;
import tollgate.validator.Validator;

/** Every cut, even an empty one, takes far longer to run than cuts take to come. */
class DearCutsTest {
  private static final long DEAR = 2 * SECOND;

  /** Long enough to run the cuts that came before anyone could know them to be dear. */
  private static final int SETTLING_SECONDS = 70;

  @ParameterizedTest
  @ValueSource(ints = {4, 13})
  void theNetworkSlowsDownAndGoesOnServing(int size) {
    Rig rig = Rig.worldwide(1, size);
    rig.members().forEach(it -> slow(rig, it, DEAR));
    rig.world.runFor(SETTLING_SECONDS * SECOND);

    assertServes(rig);
  }

  @Test
  void soItDoesIfValidatorsDifferInSpeed() {
    Rig rig = new Rig(2);
    slow(rig, 2, DEAR);
    slow(rig, 3, 3 * DEAR);
    rig.world.runFor(SETTLING_SECONDS * SECOND);

    assertServes(rig);
  }

  @Test
  void fewerThanAThirdHoldNoOneUp() {
    Rig rig = new Rig(3);
    int slow = rig.leader();
    slow(rig, slow, DEAR);

    Payers payers = new Payers(rig, rig.members().filter(it -> it != slow)).payFor(10);

    assertThat(payers.silenceMs()).isLessThan(1_000);
  }

  @Test
  void aDeadLeaderIsStillReplaced() {
    Rig rig = new Rig(4);
    rig.members().forEach(it -> slow(rig, it, DEAR));
    rig.world.runFor(SETTLING_SECONDS * SECOND);
    rig.kill(rig.leader());

    assertServes(rig);
  }

  @Test
  void aSwitchOfRulesGetsInAfterARestartOfAll() {
    var five = GatedRules.standard(Edition.RULES_5);
    Settings old = Rig.SETTINGS.withRulebook(Rulebook.of(five));
    Settings next = old.withRulebook(Rulebook.of(five, GatedRules.standard(Edition.RULES_6)));
    Rig rig = new Rig(5, 4, old);
    rig.members().forEach(it -> slow(rig, it, DEAR));
    rig.world.runFor(2 * SETTLING_SECONDS * SECOND);

    rig.members().forEach(it -> rig.member(it).restartWith(next));
    rig.members().forEach(it -> slow(rig, it, DEAR));
    rig.world.runFor(SETTLING_SECONDS * SECOND);

    assertThat(rig.members().map(it -> rig.at(it).status().rules().inForce())).containsOnly(6);
    assertServes(rig);
  }

  @Test
  void soDoesAChangeOfCommittee() {
    EpochRig rig = new EpochRig(6, 4);
    rig.payMicros = SECOND;
    rig.machines.subList(0, 4).forEach(it -> slow(it.loop(), it::validator, DEAR));
    rig.world.runFor(2 * SETTLING_SECONDS * SECOND);

    rig.propose(0, rig.change(List.of(0, 1, 2)));
    rig.world.runFor(30 * SECOND);
    assertThat(rig.at(0).epoch()).isEqualTo(1);

    rig.world.runFor(SETTLING_SECONDS * SECOND);
    int saved = rig.saved.size();
    rig.world.runFor(30 * SECOND);
    assertThat(rig.saved).hasSizeGreaterThan(saved);
  }

  private static void assertServes(Rig rig) {
    int[] doors = rig.members().filter(it -> rig.member(it).isUp()).toArray();
    Payers payers = new Payers(rig, IntStream.of(doors)).payFor(40);

    var consensus = rig.at(doors[0]).status().consensus();
    assertThat(consensus.finalHeight() - consensus.certifiedHeight()).isLessThan(16);
    assertThat(payers.waitsMs()).hasSizeGreaterThan(100).allMatch(ms -> ms < 30_000);
  }

  /** Questions to the ledger share the cuts' worker, and stay cheap. */
  private static void slow(FakeLoop loop, Supplier<Validator> validator, long cutMicros) {
    long[] charged = {0};
    loop.setJobMicros(
        worker -> {
          var consensus =
              worker == Loop.Worker.EXECUTE ? validator.get().status().consensus() : null;
          long executed = validator.get().executedHeight();
          charged[0] = Math.max(charged[0], executed);
          if (consensus == null || charged[0] >= Math.min(consensus.finalHeight(), executed + 2)) {
            return 100;
          }
          charged[0]++;
          return cutMicros;
        });
  }

  private static void slow(Rig rig, int member, long cutMicros) {
    slow(rig.member(member).loop(), () -> rig.at(member), cutMicros);
  }
}

package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.validator.Phase;
import tollgate.validator.history.Retention;

class SettledGapTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatAllHavePrunedKeepsNoOneWaitingForAMemberThatIsGone(boolean isArchive) {
    Rig rig = new Rig(1, 4, Rig.SETTINGS.withRetention(new Retention(2_000, 40_000)));
    rig.payFor(20);
    assertThat(rig.members()).allMatch(member -> rig.at(member).status().history().low() > 1);
    Retention larger = isArchive ? Retention.ARCHIVE : Retention.STANDARD;
    if (isArchive) {
      // The member that goes might be the only archive, so a new one must hear everyone once.
      rig.members().forEach(it -> rig.member(it).restartWith(Rig.SETTINGS.withRetention(larger)));
      rig.members().forEach(rig::awaitReady);
    }
    rig.members().forEach(rig::kill);

    List<Integer> left = List.of(0, 1, 2);
    left.forEach(
        member ->
            rig.member(member).restartWith(Rig.SETTINGS.outwaitingSilence().withRetention(larger)));
    left.forEach(rig::awaitReady);
  }

  @Test
  void oneThatIsMadeAnArchiveWaitsForAMemberThatIsAway() {
    Rig rig = new Rig(1, 4, Rig.SETTINGS.withRetention(new Retention(2_000, 40_000)));
    rig.payFor(20);
    rig.kill(3);
    rig.member(0).restartWith(Rig.SETTINGS.withRetention(Retention.ARCHIVE));
    rig.payFor(30);
    assertThat(rig.at(0).phase()).isEqualTo(Phase.FILLING);

    rig.start(3);
    rig.awaitReady(0);
  }
}

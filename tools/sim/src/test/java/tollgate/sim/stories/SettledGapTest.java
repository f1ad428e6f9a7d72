package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.validator.history.Retention;

class SettledGapTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatAllHavePrunedKeepsNoOneWaitingForAMemberThatIsGone(boolean isArchive) {
    Rig rig = new Rig(1, 4, Rig.SETTINGS.withRetention(new Retention(2_000, 40_000)));
    rig.payFor(20);
    assertThat(rig.members()).allMatch(member -> rig.at(member).status().history().low() > 1);
    rig.members().forEach(rig::kill);

    Retention larger = isArchive ? Retention.ARCHIVE : Retention.STANDARD;
    List<Integer> left = List.of(0, 1, 2);
    left.forEach(member -> rig.member(member).restartWith(Rig.SETTINGS.withRetention(larger)));
    left.forEach(rig::awaitReady);
  }
}

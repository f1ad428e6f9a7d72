package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.stories.EpochRig.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.codec.Hash;
import tollgate.sim.stories.EpochRig.Machine;
import tollgate.validator.IntentSearch;
import tollgate.validator.answer.Answer;

final class WipedCutsTest {
  @Test
  @ExpectedToFail(
      value = "journal/bugs/replaced-disks-lose-every-intent.md",
      withExceptions = AssertionError.class)
  void aWipedValidatorFetchesTheCutsOfItsReceipts() {
    EpochRig rig = new EpochRig(1, 4, 4);
    rig.payMicros = SECOND / 2;
    rig.world.runFor(3 * SECOND);
    List<Hash> ids = List.copyOf(rig.saved.keySet());
    rig.world.runFor(12 * SECOND);
    Machine wiped = rig.at(3);
    wiped.wipe(0);
    wiped.start();
    rig.awaitEpoch(0);
    rig.world.runFor(20 * SECOND);

    List<Answer<IntentSearch.Findings>> answers = new ArrayList<>();
    wiped.validator().intents(ids, answers::add);
    rig.await("it answers", () -> !answers.isEmpty());
    assertThat(((Answer.Given<IntentSearch.Findings>) answers.getFirst()).value().byId().values())
        .hasOnlyElementsOfType(IntentSearch.Found.class);
  }
}

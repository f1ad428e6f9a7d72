package tollgate.validator.door;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.validator.Phase;

class DoorTest {
  @Test
  void itIsShutOnlyByAStallOrAnOverload() {
    assertThat(Stream.of(Phase.values()).flatMap(phase -> phase.whyClosed().stream()))
        .isNotEmpty()
        .allMatch(Door::isShut);
    assertThat(Stream.of(Denial.values()).filter(denial -> Door.isShut(denial.answer)))
        .containsExactly(
            Denial.BACKLOG,
            Denial.RETRY,
            Denial.UNHEARD,
            Denial.LAGGING,
            Denial.CROWDED,
            Denial.PAYER_QUEUED,
            Denial.WORK,
            Denial.LINE,
            Denial.DISK,
            Denial.IDS);
    assertThat(Door.isShut(Door.UNDECIDED)).isFalse();
  }
}

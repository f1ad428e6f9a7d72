package tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.protocol.DevelopmentPurses;
import tollgate.schema.ErrorCode;
import tollgate.schema.Problem;

class DenialsTest {
  @ParameterizedTest
  @CsvSource({
    "PRUNED, pending, gap, gap",
    "PRUNED, gap, pending, gap",
    "UNKNOWN, gap, pending, pending",
    "UNKNOWN, pending, gap, pending"
  })
  void aReasonOfAnotherCodeHidesNothing(ErrorCode code, String first, String second, String kept) {
    Denials denials = new Denials();
    denials.hear(DevelopmentPurses.key(0).publicKey(), new Problem(code, first, ""));
    denials.hear(DevelopmentPurses.key(1).publicKey(), new Problem(code, second, ""));
    assertThat(denials.commonest().orElseThrow().problem().reason()).isEqualTo(kept);
  }
}

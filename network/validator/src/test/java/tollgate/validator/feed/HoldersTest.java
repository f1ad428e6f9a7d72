package tollgate.validator.feed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tollgate.protocol.Keeping;
import tollgate.validator.history.KeepingCase;

class HoldersTest {
  private static final long MINUTE = 60_000_000;

  private long nowMicros;
  private final Holders holders = new Holders(() -> nowMicros, 6);

  @ParameterizedTest
  @MethodSource("tollgate.validator.history.KeepingCase#all")
  void theFeedAnswersAsTheTableSays(KeepingCase row) {
    for (int source = 0; source < 6; source++) {
      switch (row.words().get(source)) {
        case HAS -> holders.onAnswer(source, /* hasCuts= */ true);
        case NOT_YET -> holders.onAnswer(source, /* hasCuts= */ false);
        case GONE -> holders.onDenial(source);
        case NO_WORD -> {}
      }
    }
    nowMicros += MINUTE;

    assertThat(holders.keeping(_ -> row.areNamed(), 4)).isEqualTo(row.answer());
  }

  @Test
  void aFalsePageIsNoDenial() {
    holders.onLie(0);
    holders.onDenial(1);
    nowMicros += MINUTE;

    assertThat(holders.keeping(_ -> false, 2)).isEqualTo(Keeping.NO_WORD);
  }
}

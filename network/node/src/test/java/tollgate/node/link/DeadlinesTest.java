package tollgate.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeadlinesTest {
  @ParameterizedTest
  @CsvSource({"1,5000,20", "300,5000,75", "1000,15000,230", "4096,20000,230"})
  void theyGrowWithTheCommitteeBetweenTheirBounds(int members, int silenceMillis, int idleSeconds) {
    assertThat(Deadlines.among(members)).isEqualTo(new Deadlines(silenceMillis, idleSeconds));
  }
}

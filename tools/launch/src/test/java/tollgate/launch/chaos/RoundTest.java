package tollgate.launch.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RoundTest {
  @Test
  void aSeedFixesTheRounds() {
    assertThat(rounds(5)).isEqualTo(rounds(5)).isNotEqualTo(rounds(6));
  }

  @Test
  void roundsReachTheFaultLimitAndPassItOnlyWithFaultsThatLoseNoData() {
    List<Round> rounds = rounds(1);
    assertThat(rounds.stream().map(round -> round.faults().size()).distinct())
        .containsExactlyInAnyOrder(1, 2, 3, 4, 5, 8, 16);
    assertThat(rounds)
        .filteredOn(round -> round.faults().size() > 5)
        .extracting(round -> Set.copyOf(round.faults().values()))
        .containsOnly(Set.of(Fault.BLACKOUT), Set.of(Fault.SPLIT));
  }

  private static List<Round> rounds(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    return Stream.generate(() -> Round.draw(random, List.of(Fault.values()), 16, 5))
        .limit(200)
        .toList();
  }
}

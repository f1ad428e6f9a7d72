package tollgate.validator.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.crypto.FakeSignatures;
import tollgate.validator.peers.Census;

class DenialsTest {
  /** The rest of seven are away. Those who seek may be joiners, each waiting for the others. */
  @ParameterizedTest
  @CsvSource({"3, 1, true", "4, 0, true", "2, 3, false", "3, 0, false", "0, 6, true"})
  void aHeightIsGivenUpIfAQuorumLacksItAndSomeoneHonestHasPrunedIt(
      int settled, int seeking, boolean isGivenUp) {
    Denials denials =
        new Denials(
            Census.of(FakeSignatures.committee(Records.COMMITTEE.domain(), 7, List.of("here"))),
            false);
    List<Integer> linked = IntStream.rangeClosed(1, settled + seeking).boxed().toList();
    linked.forEach(peer -> denials.onLack(peer, peer <= settled ? Lack.SETTLED : Lack.SEEKING));

    assertThat(denials.areComplete(linked)).isEqualTo(isGivenUp);
  }
}

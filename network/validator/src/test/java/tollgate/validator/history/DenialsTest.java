package tollgate.validator.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import tollgate.crypto.FakeSignatures;
import tollgate.validator.peers.Census;

class DenialsTest {
  @ParameterizedTest
  @MethodSource("tollgate.validator.history.KeepingCase#all")
  void historyAnswersAsTheTableSays(KeepingCase row) {
    Denials denials = new Denials(new Census(7, 2, 5), /* isMember= */ true, row.areNamed());
    List<Integer> linked = new ArrayList<>(List.of(0, 1, 2, 3, 4, 5));
    for (int peer = 5; peer >= 0; peer--) {
      switch (row.words().get(peer)) {
        case HAS -> denials.onOverrun(peer);
        case NOT_YET -> denials.onLack(peer, Lack.BEHIND, 0);
        case GONE -> denials.onLack(peer, Lack.SETTLED, 0);
        case NO_WORD -> linked.remove(Integer.valueOf(peer));
      }
    }

    assertThat(denials.keeping(linked)).isEqualTo(row.answer());
  }

  /** The rest of seven are away. Those who seek may be joiners, each waiting for the others. */
  @ParameterizedTest
  @CsvSource({"3, 1, true", "4, 0, true", "2, 3, false", "3, 0, false", "0, 6, true"})
  void aHeightIsGivenUpIfAQuorumLacksItAndSomeoneHonestHasPrunedIt(
      int settled, int seeking, boolean isGivenUp) {
    Denials denials =
        new Denials(
            Census.of(FakeSignatures.committee(Records.COMMITTEE.domain(), 7, List.of("here"))),
            /* isMember= */ true,
            /* needsAll= */ false);
    List<Integer> linked = IntStream.rangeClosed(1, settled + seeking).boxed().toList();
    linked.forEach(peer -> denials.onLack(peer, peer <= settled ? Lack.SETTLED : Lack.SEEKING, 0));

    assertThat(denials.areComplete(linked)).isEqualTo(isGivenUp);
  }

  /** Each follower asks the one before. The first asks a member that seeks, or else the last. */
  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "5, false", "2, true", "3, true", "9, true"})
  void followersWaitForASourceThatSeeksUnlessTheyWaitInACircle(int count, boolean isCircle) {
    List<Denials> chain =
        Stream.generate(() -> new Denials(new Census(2, 0, 2), false, false)).limit(count).toList();
    for (int round = 0; round < 20; round++) {
      for (int i = count - 1; i >= 0; i--) {
        int hops = i > 0 || isCircle ? chain.get(Math.floorMod(i - 1, count)).hops() : 0;
        Denial heard = Denial.of(new Denial(Lack.SEEKING, hops, 0).toBytes());
        chain.get(i).beginRound();
        chain.get(i).onLack(0, heard.lack(), heard.hops());
      }
    }

    assertThat(chain).allMatch(it -> it.areComplete(List.of(0)) == isCircle);
  }
}

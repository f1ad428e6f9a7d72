package tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.crypto.PublicKey;
import tollgate.protocol.DevelopmentPurses;
import tollgate.schema.History;

/** Of 300 validators, 99 may lie. */
class SampleTest {
  private static final List<PublicKey> MEMBERS =
      IntStream.range(0, 300).mapToObj(i -> DevelopmentPurses.key(i).publicKey()).toList();

  private final Sample inOrder = new Sample(() -> 100, () -> MEMBERS);

  @Test
  void eachThatIsPassedOverTakesThreeMore() {
    assertThat(inOrder.missing(members(0, 11))).isPositive();
    assertThat(inOrder.missing(members(0, 12))).isZero();
    assertThat(inOrder.missing(members(1, 15))).isPositive();
    assertThat(inOrder.missing(members(1, 16))).isZero();
    assertThat(inOrder.missing(members(201, 300))).isOne();
    assertThat(inOrder.missing(members(200, 300))).isZero();
  }

  @Test
  void liarsWhoSilenceAllOthersAreStillNotEnough() {
    Random random = new Random(1);
    Set<PublicKey> liars = members(0, 99);
    List<PublicKey> order = new ArrayList<>(MEMBERS);
    for (int read = 0; read < 20_000; read++) {
      Collections.shuffle(order, random);
      assertThat(new Sample(() -> 100, () -> order).missing(liars)).isPositive();
    }
  }

  @Test
  void theTwelvePagesThatGoFurthestDoNotCarryTheOthers() {
    PageTally tally = new PageTally(Leg.after("7"), inOrder, 50);
    for (int i = 0; i < 23; i++) {
      tally.hear(MEMBERS.get(i), new History(List.of(), i % 2 == 0 ? "9000" : "20", true, 0));
    }
    assertThat(tally.verdict(false).orElseThrow().cursor()).isEqualTo("20");
  }

  private static Set<PublicKey> members(int from, int to) {
    return Set.copyOf(MEMBERS.subList(from, to));
  }
}

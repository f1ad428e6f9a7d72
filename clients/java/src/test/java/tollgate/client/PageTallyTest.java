package tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.crypto.PublicKey;
import tollgate.protocol.DevelopmentPurses;
import tollgate.schema.History;

/**
 * Three honest validators that keep different heights, and one that says anything, as do those who
 * have left.
 */
class PageTallyTest {
  private static final int TOP = 9;
  private static final int LIMIT = 3;
  private static final List<PublicKey> KEYS =
      IntStream.range(0, 4).mapToObj(i -> DevelopmentPurses.key(i).publicKey()).toList();

  private static final PublicKey FORMER = DevelopmentPurses.key(4).publicKey();

  private final Random random = new Random(1);
  private final List<History.Item> items;

  PageTallyTest() {
    try (MockNetwork network = new MockNetwork(4)) {
      items = new MockLedger(network, 2, 0, 5, 1, 0, 0, 4, 1, 0).items;
    }
  }

  @Test
  void aPageThatNeedsNoProofIsWholeAndMovesIfAnHonestValidatorKeepsWhatFollows() {
    int pagesWithReceipts = 0;
    for (int round = 0; round < 20_000; round++) {
      List<Integer> lows = random.ints(3, 1, TOP).sorted().boxed().toList();
      Leg leg = new Leg(anyPlace(TOP - 1), random.nextBoolean());
      PageTally tally = new PageTally(leg, () -> 2, LIMIT);
      List<Integer> order = new ArrayList<>(List.of(0, 1, 2, 3));
      Collections.shuffle(order, random);
      int heard = 0;
      for (int count = 1 + random.nextInt(6); heard < Math.min(count, 4); heard++) {
        int who = order.get(heard);
        // With a member silent too, two of four would be out.
        if (tally.wanted() > 0 && count >= 4 && random.nextInt(4) == 0) {
          tally.hearFromFormer(FORMER, anyPage(leg));
        }
        if (tally.wanted() > 0 && who < 3) {
          answer(tally, KEYS.get(who), lows.get(who));
        } else if (tally.wanted() > 0) {
          lie(tally);
        }
      }

      String story = "round " + round + ": " + leg + " with " + lows;
      Optional<History> page = tally.verdict(true).filter(_ -> !tally.needsProof());
      pagesWithReceipts += page.filter(it -> !it.items().isEmpty()).isPresent() ? 1 : 0;
      Place reach = page.map(it -> Place.parse(it.cursor())).orElse(leg.from());
      assertThat(page.map(History::items).orElse(List.of()))
          .as(story)
          .isSubsetOf(past(leg))
          .doesNotHaveDuplicates()
          .containsAll(past(leg).stream().filter(it -> !leg.isPast(placeOf(it), reach)).toList());
      assertThat(reach.height()).as(story).isLessThanOrEqualTo(TOP);
      if (heard == 4 && keepsWhatFollows(leg, lows.getFirst()) && !past(leg).isEmpty()) {
        assertThat(tally.needsProof() || leg.isPast(reach, leg.from())).as(story).isTrue();
      }
      if (!leg.isForward() && page.isPresent() && !page.get().more()) {
        assertThat(reach.height()).as(story).isLessThanOrEqualTo(lows.get(2));
      }
    }
    assertThat(pagesWithReceipts).isGreaterThan(2_000);
  }

  @Test
  void aLiarWhoEndsWhereAnHonestPageDoesCannotSayThatItIsTheLast() {
    PageTally tally = new PageTally(Leg.after("0"), () -> 2, LIMIT);
    tally.hear(KEYS.get(0), emptyTo(7, true));
    tally.hear(KEYS.get(3), emptyTo(7, false));
    assertThat(tally.verdict(false).orElseThrow().more()).isTrue();
  }

  @Test
  void aValidatorThatHangsIsWaitedForOnlyWhileLittleIsProved() {
    for (int height : new int[] {99, 100}) {
      PageTally tally = new PageTally(Leg.after("0"), () -> 2, LIMIT).ofProvedPages();
      tally.hear(KEYS.get(0), emptyTo(height, true));
      assertThat(tally.verdict(false).isPresent()).isEqualTo(height == 100);
    }
  }

  private static History emptyTo(int height, boolean more) {
    return new History(List.of(), String.valueOf(height), more, 0);
  }

  private void answer(PageTally tally, PublicKey key, int low) {
    Leg leg = tally.leg();
    if (!keepsWhatFollows(leg, low)) {
      tally.hearOfLack(key, Optional.of(leg.isForward() ? Place.endOf(low - 1) : leg.end()));
      return;
    }
    List<History.Item> found =
        past(leg).stream().filter(it -> placeOf(it).height() >= low).limit(LIMIT).toList();
    String end = leg.isForward() ? String.valueOf(TOP) : low + ".0";
    boolean more = found.size() == LIMIT;
    tally.hear(key, new History(found, more ? found.getLast().cursor() : end, more, low));
  }

  /** All that it can do unnoticed: leave receipts out, and name any place. */
  private void lie(PageTally tally) {
    Leg leg = tally.leg();
    Place place = anyPlace(2 * TOP);
    if (random.nextInt(3) == 0) {
      tally.hearOfLack(KEYS.get(3), Optional.of(place).filter(it -> leg.isPast(it, leg.from())));
    }
    if (random.nextInt(3) > 0) {
      tally.hear(KEYS.get(3), anyPage(leg));
    }
  }

  private History anyPage(Leg leg) {
    Place place = anyPlace(2 * TOP);
    List<History.Item> some =
        past(leg).stream()
            .filter(it -> random.nextInt(4) == 0 && !leg.isPast(placeOf(it), place))
            .toList();
    return new History(some, place.toString(), random.nextBoolean(), 0);
  }

  private static boolean keepsWhatFollows(Leg leg, int low) {
    return leg.isForward()
        ? !leg.isPast(Place.endOf(low - 1), leg.from())
        : leg.isPast(new Place(low, 0), leg.from());
  }

  private List<History.Item> past(Leg leg) {
    return (leg.isForward() ? items : items.reversed())
        .stream().filter(it -> leg.isPast(placeOf(it), leg.from())).toList();
  }

  private Place anyPlace(int heightMax) {
    int height = 1 + random.nextInt(heightMax);
    return random.nextBoolean() ? Place.endOf(height) : new Place(height, random.nextInt(5));
  }

  private static Place placeOf(History.Item item) {
    return Place.parse(item.cursor());
  }
}

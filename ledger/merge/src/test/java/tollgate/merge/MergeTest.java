package tollgate.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.merge.Ruling.Plain.ACCEPT;
import static tollgate.merge.Ruling.Plain.CROWDED_OUT;
import static tollgate.merge.Ruling.Plain.DELAY;
import static tollgate.merge.Ruling.Plain.DUPLICATE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.codec.Hash;
import tollgate.protocol.Amount;
import tollgate.protocol.Refusal;

class MergeTest {
  private static final long NOW_MS = 1000;
  private static final Hash A = hash(0);
  private static final Hash B = hash(1);

  private final Books books = new Books();
  private int ids;

  private record Bid(
      Hash id, Demand demand, long untilMs, long cutsWaited, int sizeBytes, Ruling examined)
      implements Claim {
    Bid waited(long cuts) {
      return new Bid(id, demand, untilMs, cuts, sizeBytes, examined);
    }

    Bid examinedAs(Ruling ruling, int bytes) {
      return new Bid(id, demand, untilMs, cutsWaited, bytes, ruling);
    }
  }

  private static final class Books implements LedgerView<Bid> {
    final Map<Hash, Long> balances = new HashMap<>();
    final Map<Hash, Long> running = new HashMap<>();
    final Set<Hash> judged = new HashSet<>();
    final List<Bid> accepted = new ArrayList<>();

    @Override
    public boolean isJudged(Bid claim) {
      return judged.contains(claim.id());
    }

    @Override
    public long[] balances(List<Hash> purses) {
      return purses.stream().mapToLong(purse -> balances.getOrDefault(purse, 0L)).toArray();
    }

    @Override
    public long reservedByRunning(Hash purse) {
      return running.getOrDefault(purse, 0L);
    }

    @Override
    public Ruling examine(Bid claim) {
      return claim.examined();
    }

    @Override
    public void onAccepted(Bid claim) {
      accepted.add(claim);
    }
  }

  private static Hash hash(int number) {
    return new Hash(number, 0, 0, 0);
  }

  private Bid bid(Amount... amounts) {
    return new Bid(hash(ids++), Demand.of(List.of(amounts)), NOW_MS, 0, 100, ACCEPT);
  }

  private Bid bid(Hash purse, long tokens) {
    return bid(new Amount(purse, tokens));
  }

  /** Every test also holds the merge to the oracle. */
  private List<Ruling> judge(List<Bid> order) {
    books.accepted.clear();
    List<Ruling> expected = SequentialMerge.judge(order, NOW_MS, books);
    List<Bid> expectedAccepted = List.copyOf(books.accepted);
    books.accepted.clear();
    List<Ruling> rulings = Merge.judge(order, NOW_MS, books);
    assertThat(rulings).isEqualTo(expected);
    assertThat(books.accepted).isEqualTo(expectedAccepted);
    return rulings;
  }

  private static Ruling refused(Refusal refusal) {
    return new Ruling.Refuse(refusal);
  }

  @Test
  void ordersTheDelayedThenLanesInTurnFromARotatingStart() {
    List<List<String>> lanes = List.of(List.of("a1", "a2", "a3"), List.of(), List.of("c1", "c2"));
    assertThat(MergeOrder.of(List.of("d"), lanes, 3))
        .containsExactly("d", "a1", "c1", "a2", "c2", "a3");
    assertThat(MergeOrder.of(List.of(), lanes, 5)).containsExactly("c1", "a1", "c2", "a2", "a3");
    assertThat(MergeOrder.of(List.of("d"), List.of(), 5)).containsExactly("d");
  }

  @Test
  void aJointOverdraftIsDelayedAndThenRefused() {
    books.balances.put(A, 1000L);
    Bid second = bid(A, 600);
    assertThat(judge(List.of(bid(A, 600), second))).containsExactly(ACCEPT, DELAY);
    books.balances.put(A, 400L);
    assertThat(judge(List.of(second.waited(1))))
        .containsExactly(refused(new Refusal.ShortOfFunds(A, 600, 400, 0)));
  }

  @Test
  void aClaimReservesAllOrNothing() {
    books.balances.putAll(Map.of(A, 100L, B, 5L));
    assertThat(judge(List.of(bid(new Amount(A, 100), new Amount(B, 6)), bid(A, 100))))
        .containsExactly(refused(new Refusal.ShortOfFunds(B, 6, 5, 0)), ACCEPT);
  }

  @Test
  void amountsOnOnePurseAddUpWithoutOverflow() {
    books.balances.put(A, 100L);
    Amount most = new Amount(A, Long.MAX_VALUE);
    assertThat(
            judge(
                List.of(
                    bid(most, most, new Amount(A, 3)),
                    bid(most),
                    bid(A, 2),
                    bid(new Amount(A, 50), new Amount(A, 49)))))
        .extracting(ruling -> ruling instanceof Ruling.Refuse ? "refused" : ruling)
        .containsExactly("refused", "refused", ACCEPT, DELAY);
  }

  @Test
  void theOldestHoldsItsPlaceForAFewCutsOnly() {
    books.balances.put(A, 500L);
    books.running.put(A, 500L);
    Bid large = bid(A, 900);
    assertThat(judge(List.of(large.waited(Merge.HOLD_CUTS - 1), bid(A, 10))))
        .containsExactly(DELAY, DELAY);
    assertThat(judge(List.of(large.waited(Merge.HOLD_CUTS), bid(A, 800), bid(A, 10))))
        .containsExactly(DELAY, DELAY, ACCEPT);
  }

  @Test
  void dropsDuplicatesAndRefusesTheExpired() {
    books.balances.put(A, 10L);
    Bid twice = bid(A, 10);
    Bid judged = bid(A, 1);
    books.judged.add(judged.id());
    Bid late = new Bid(hash(-1), judged.demand(), NOW_MS - 1, 0, 1, ACCEPT);
    assertThat(judge(List.of(judged, late, twice, twice, late)))
        .containsExactly(
            DUPLICATE, refused(new Refusal.Expired(NOW_MS - 1)), ACCEPT, DUPLICATE, DUPLICATE);
  }

  @Test
  void theUnfundedDoNotWaitForAnImport() {
    assertThat(judge(List.of(bid(A, 1).examinedAs(DELAY, 1))))
        .containsExactly(refused(new Refusal.ShortOfFunds(A, 1, 0, 0)));
  }

  @Test
  void capsTheDelayedOfOnePurse() {
    books.balances.put(A, 10L);
    List<Ruling> rulings =
        judge(
            IntStream.range(0, Merge.DELAYED_PER_PURSE_MAX + 2).mapToObj(_ -> bid(A, 10)).toList());
    assertThat(rulings).filteredOn(DELAY::equals).hasSize(Merge.DELAYED_PER_PURSE_MAX);
    assertThat(rulings.getLast()).isEqualTo(refused(new Refusal.QueueFull(A)));
  }

  @Test
  void aFullQueueRefusesNoOneWhoCanPay() {
    books.balances.put(A, 1000L);
    List<Bid> order = new ArrayList<>(List.of(bid(A, 500), bid(A, 900)));
    IntStream.range(1, Merge.DELAYED_PER_PURSE_MAX).forEach(_ -> order.add(bid(A, 1)));
    order.addAll(List.of(bid(A, 500), bid(A, 1)));
    Ruling full = refused(new Refusal.QueueFull(A));
    assertThat(judge(order)).endsWith(DELAY, ACCEPT, full);
  }

  @Test
  void thoseWaitingForImportsCannotCrowdOutThoseWaitingForFunds() {
    List<Bid> order = new ArrayList<>();
    for (int i = 0; i <= Merge.DELAYED_MAX; i++) {
      books.balances.put(hash(i), 10L);
      order.add(bid(hash(i), 1).examinedAs(DELAY, 1));
    }
    order.addAll(List.of(bid(A, 10), bid(A, 10)));
    assertThat(judge(order)).endsWith(DELAY, CROWDED_OUT, ACCEPT, DELAY);
  }

  @ParameterizedTest
  @CsvSource({"1, 4096", "17, 4096", "17, 1000000", "1000, 4096"})
  void aFloodThatWaitsForImportsLeavesRoomForAnotherPayer(int payers, int bytes) {
    List<Bid> order = new ArrayList<>();
    for (int i = 0; i < 5000; i++) {
      books.balances.put(hash(2 + i % payers), 10L);
      order.add(bid(hash(2 + i % payers), 1).examinedAs(DELAY, bytes));
    }
    books.balances.put(A, 10L);
    order.add(bid(A, 1).examinedAs(DELAY, 8000));
    assertThat(judge(order)).containsOnly(DELAY, CROWDED_OUT).endsWith(CROWDED_OUT, DELAY);
  }

  @Test
  void capsTheBytesOfTheDelayed() {
    books.balances.put(A, 10L);
    assertThat(
            judge(
                List.of(
                    bid(A, 1).examinedAs(DELAY, Merge.DELAYED_BYTES_MAX),
                    bid(A, 1).examinedAs(DELAY, 1))))
        .containsExactly(DELAY, CROWDED_OUT);
  }

  @Test
  void agreesWithTheOracleAndNeverOverdraws() {
    Set<String> kinds = new HashSet<>();
    for (int seed = 0; seed < 1500; seed++) {
      Random random = new Random(seed);
      int purses = 1 + random.nextInt(seed % 2 == 0 ? 4 : 200);
      for (int i = 0; i < purses; i++) {
        books.balances.put(hash(i), (long) random.nextInt(random.nextBoolean() ? 300 : 30_000));
        books.running.put(hash(i), random.nextInt(4) == 0 ? random.nextInt(200) : 0L);
      }
      List<Bid> order = new ArrayList<>();
      for (int i = random.nextInt(600); i > 0; i--) {
        boolean isRepeat = !order.isEmpty() && random.nextInt(20) == 0;
        order.add(isRepeat ? order.get(random.nextInt(order.size())) : randomBid(random, purses));
      }
      judge(order)
          .forEach(
              r -> kinds.add(r instanceof Ruling.Refuse no ? no.refusal().code() : r.toString()));
      Map<Hash, Long> left = new HashMap<>(books.balances);
      books.accepted.stream()
          .flatMap(bid -> bid.demand().amounts().stream())
          .forEach(part -> left.merge(part.purse(), -part.tokens(), Long::sum));
      assertThat(left.values()).as("seed %d", seed).allMatch(balance -> balance >= 0);
    }
    assertThat(kinds).hasSize(8);
  }

  private Bid randomBid(Random random, int purses) {
    List<Amount> amounts =
        random
            .ints(1 + random.nextInt(3), 0, purses)
            .mapToObj(i -> new Amount(hash(i), random.nextInt(150)))
            .toList();
    Ruling examined =
        switch (random.nextInt(30)) {
          case 0 -> DELAY;
          case 1 -> refused(new Refusal.TypeConflict("x"));
          default -> ACCEPT;
        };
    return new Bid(
        hash(ids++),
        Demand.of(amounts),
        NOW_MS - 1 + random.nextInt(30),
        random.nextInt(12),
        random.nextInt(examined == DELAY ? 1 << 21 : 1 << 18),
        examined);
  }
}

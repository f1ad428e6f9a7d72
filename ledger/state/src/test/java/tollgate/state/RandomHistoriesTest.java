package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.Exchange.USERS;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Amount;
import tollgate.protocol.Charge;
import tollgate.protocol.Receipt;

/**
 * Random histories in a small ledger, with dry runs between cuts. Each cut also runs on a copy from
 * a snapshot, which has seen no dry run. {@code -Dtollgate.seeds=N} searches further.
 */
class RandomHistoriesTest {
  private static final long CAPACITY_BYTES = 2 << 20;
  private static final long RICH = 2_000_000_000;
  private static final int CUTS = 60;

  private final Set<Hash> honestIds = new HashSet<>();
  private Exchange exchange;

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("tollgate.seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRestoredLedgerAgreesAndNoPayoutLacksRoom(long seed) {
    Random random = randomOf(seed);
    play(random, starved(random));

    Hash payout = Exchange.prove(Exchange.example("payout.rho")).hash();
    assertThat(honestReceipts().filter(receipt -> receipt.program().equals(payout)))
        .flatMap(Exchange::faults)
        .doesNotContain("no-room");
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void howeverWorkIsCarriedNoEscrowIsStranded(long seed) {
    Random random = randomOf(seed);
    play(random, starved(random));

    assertThat(escrow()).containsOnly(0L);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noExampleThatWasAcceptedLacksRoom(long seed) {
    play(randomOf(seed), Budget.DEFAULT);

    assertThat(honestReceipts()).isNotEmpty().flatMap(Exchange::faults).doesNotContain("no-room");
    assertThat(escrow()).containsOnly(0L);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void norIfTheRulesChangeHalfWay(long seed) {
    Random random = randomOf(seed);
    play(random, starved(random), random.nextInt(10, CUTS));

    assertThat(exchange.ledger.checkpoint().rules()).isEqualTo(5);
    assertThat(escrow()).containsOnly(0L);
  }

  /** Neighbouring seeds would begin with nearly the same numbers. */
  private static Random randomOf(long seed) {
    return new Random(new Random(seed).nextLong());
  }

  private static Budget starved(Random random) {
    int slice = random.nextInt(100, 600);
    return new Budget(slice, 4 * slice, 0, 16 * slice, 3, 200);
  }

  private Stream<Receipt> honestReceipts() {
    return exchange.receipts.stream().filter(receipt -> honestIds.contains(receipt.id()));
  }

  private LongStream escrow() {
    return IntStream.range(0, USERS)
        .mapToLong(user -> exchange.ledger.held(Exchange.wallet(user).address()));
  }

  private void play(Random random, Budget slices) {
    play(random, slices, 0);
  }

  private void play(Random random, Budget slices, int cutsOfRules4) {
    Edition first = cutsOfRules4 > 0 ? Edition.RULES_4 : Edition.NEWEST;
    exchange =
        new Exchange(first, slices, RICH, new Tariff(random.nextInt(1, 1000), CAPACITY_BYTES));
    RandomHistory history = new RandomHistory(exchange, random);
    for (int cut = 0; cut < CUTS; cut++) {
      List<CheckedCut.Entry> entries = new ArrayList<>();
      for (int left = random.nextInt(20); left > 0; left--) {
        boolean isHonest = random.nextBoolean();
        CheckedCut.Entry entry = isHonest ? history.honest() : history.odd();
        entries.add(random.nextInt(150) == 0 ? history.leave() : entry);
        if (isHonest) {
          honestIds.add(entry.authorized().id());
        }
        if (random.nextInt(4) == 0) {
          exchange.dryRun(entry);
        }
      }
      exchange.cutOf(List.of(entries)).receipts().forEach(RandomHistoriesTest::check);
      if (cut + 1 == cutsOfRules4) {
        exchange.switchRulesInNextCut();
      }
      assertThat(exchange.ledger.storageUse()).isEqualTo(exchange.restored().storageUse());
      assertThat(exchange.ledger.keptBytes()).isLessThanOrEqualTo(CAPACITY_BYTES);
    }
    exchange.runOut();
  }

  static void check(Receipt receipt) {
    assertThat(Decoder.whole(receipt.toBytes(), Receipt::decode)).isEqualTo(receipt);
    assertThat(Exchange.faults(receipt)).doesNotContain("ran-dry");
    long debited = receipt.movements().debits().stream().mapToLong(Amount::tokens).sum();
    if (debited > 0) {
      Charge charge = receipt.charge();
      assertThat(charge.spent() + charge.held() + charge.returned() + charge.paid())
          .isEqualTo(debited);
    }
  }
}

package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.Exchange.MONEY;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.protocol.Effects;
import tollgate.state.ServiceStory.Published;

/** A stranger who fills the ledger may make a service late, and never chooses its branch. */
class FullLedgerTimersTest {
  private static final int CAPACITY_BYTES = 128 << 10;
  private static final String ROW = "paid.put(count(pot))";

  private final Exchange exchange =
      new Exchange(Budget.DEFAULT, Exchange.FUEL, new Tariff(1, CAPACITY_BYTES));
  private final ServiceStory story = new ServiceStory(exchange);
  private final Published hoard =
      story.deploy(
          "hoard",
          """
          ends by 9_000_000_000 to owner {
            cell last: Nat
            table notes: Nat -> Nat
            method add() { last += 1; notes.put(last, 0) }
            method free() { endAt(now()) }
          }""");

  @ParameterizedTest
  @ValueSource(strings = {ROW, "note() at due + 9000 from fuel else emit(\"else\")"})
  void aTurnThatWouldAddToItWaitsForRoom(String growth) {
    beginRent("ends never", growth);
    fill();
    passUntil(1_200_000);
    assertThat(exchange.ledger.keptBytes()).isLessThanOrEqualTo(CAPACITY_BYTES);
    assertThat(exchange.ledger.held(Exchange.wallet(1).address())).isPositive();

    assertThatAllIsPaidOnceThereIsRoom();
  }

  @Test
  void theEndWaitsBehindIt() {
    beginRent("ends by 1_104_000 to owner", ROW);
    fill();
    passUntil(1_200_000);

    assertThatAllIsPaidOnceThereIsRoom();
  }

  @ParameterizedTest
  @ValueSource(longs = {1_103_500, 1_200_000})
  void periodsThatCountFromNowStillFitBeforeTheEnd(long freedMs) {
    String rent = rentWith("ends by 1_105_000 to owner", ROW).replace("at due +", "at now() +");
    story.call(1, "rent.begin(draw(wallet, 50))", story.deploy("rent", rent));
    fill();
    passUntil(freedMs);

    assertThatAllIsPaidOnceThereIsRoom();
  }

  @Test
  void aTurnThatWaitedSeesItsOwnTimeAndLaterOnesTheTrueTime() {
    String rent = rentWith("ends never", ROW + "; emit(now())").replace("+ 1000", "+ 60_000");
    story.call(1, "rent.begin(draw(wallet, 30))", story.deploy("rent", rent));
    fill();
    passUntil(1_170_000);
    story.call(2, "hoard.free()", hoard);
    passUntil(1_210_000);
    exchange.nowMs = 1_300_000;
    exchange.cut();

    assertThat(events()).containsExactly("1100050", "1160000", "1300050");
  }

  @Test
  void itIsTriedLessOftenAsItGetsLater() {
    beginRent("ends never", ROW);
    fill();
    assertThat(passUntil(1_100_000 + 3_600_000)).isLessThan(100);
    assertThat(exchange.ledger.nextTimerMs().orElseThrow()).isLessThan(exchange.nowMs + 61_000);
  }

  @Test
  void aCallsSendAbortsRatherThanTakeItsElse() {
    Published till =
        story.deployPlain(
            "till",
            """
            purse owner
            new till in { publish till | contract till(pay: Stack) = { deposit(pay, owner) } }""");
    Published shop =
        story.deploy(
            "shop",
            """
            ends never {
              cell pot: Stack = draw(owner, 7)
              method settle() { till!(pot) else { emit("else"); refund(pot) } }
            }""",
            till);
    fill();

    assertThat(Exchange.faults(story.call(1, "shop.settle()", shop))).containsExactly("no-room");
    assertThat(events()).isEmpty();
  }

  private void beginRent(String ending, String growth) {
    story.call(1, "rent.begin(draw(wallet, 50))", story.deploy("rent", rentWith(ending, growth)));
  }

  private void fill() {
    exchange.cutOf(
        List.of(Stream.generate(() -> story.block(2, "hoard.add()", hoard)).limit(512).toList()));
    assertThat(Exchange.faults(story.call(2, "hoard.add()", hoard))).containsExactly("no-room");
  }

  /** Returns how many cuts the timers asked for. */
  private int passUntil(long untilMs) {
    int cuts = 0;
    for (; exchange.nowMs < untilMs; cuts++) {
      exchange.nowMs =
          Math.max(exchange.nowMs, Math.min(untilMs, exchange.ledger.nextTimerMs().orElseThrow()));
      exchange.cut();
    }
    return cuts;
  }

  private void assertThatAllIsPaidOnceThereIsRoom() {
    story.call(2, "hoard.free()", hoard);
    exchange.runOut();
    assertThat(events()).isEmpty();
    assertThat(exchange.money(1)).isEqualTo(MONEY - 50);
  }

  private List<String> events() {
    return exchange.receipts.stream()
        .flatMap(it -> it.effects().events().stream())
        .map(Effects.Event::value)
        .toList();
  }

  private static String rentWith(String ending, String growth) {
    return """
      %s {
        cell pot: Stack
        cell fuel: Stack = draw(owner, 900)
        table paid: Nat -> ()
        method begin(all: Stack) { pot = all; pay(1_100_000) at 1_100_000 }
        private method note() { () }
        private method pay(due: Int) {
          deposit(pot.split(min(10, count(pot))) else (), owner)
          %s
          if (count(pot) == 0) { return }
          pay(toInt(due + 1000) else 0) at due + 1000 from fuel else { emit("else"); refund(pot) }
        }
      }"""
        .formatted(ending, growth);
  }
}

package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.Exchange.FUEL;
import static tollgate.state.Exchange.MONEY;
import static tollgate.state.Exchange.USERS;
import static tollgate.state.Exchange.address;
import static tollgate.state.Exchange.faults;
import static tollgate.state.Exchange.wallet;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.kernel.Data;
import tollgate.machine.Budget;
import tollgate.machine.state.Lodgings;
import tollgate.machine.state.Term;
import tollgate.machine.value.Footprint;
import tollgate.protocol.Receipt;

/** Payments to addresses that were not booked, while others fill the table and the room. */
class LodgedPursesTest {
  private static final int PURSES_MAX = 48;
  private static final int ROOM_BYTES = 4 << 20;
  private static final long ONE_LODGING_BYTES = Footprint.LODGING + Term.Reservation.footprint(0);
  private static final long RICH = 1_000_000_000;
  private static final int PAYER = 1;
  private static final int HOG = 7;

  /** This user has no purse at genesis. */
  private static final int ANN = USERS;

  /** A {@code ByteArray} is not booked. It acts a minute later, and never retires. */
  private static final String ESCROW =
      """
      param to: ByteArray, depositMax: Nat
      purse wallet
      new kept, due in {
        kept!(draw(wallet, 9)) | due!() at now() + 60000 | for (<- due & @pay <- kept) { PAYMENT }
      }""";

  private static final String PAYOUT =
      """
      param to: ByteArray, n: Nat, roomBytes: Nat, depositMax: Nat
      purse wallet
      new pay in {
        pay!(n, draw(wallet, n)) at now() + 60000 |
        contract pay(@i, @funds) = {
          if (i > 0) {
            split funds at 1 into one, rest {
              deposit(one, to.slice(0, 28) ++ (1000 + i).toString().toUtf8Bytes()) | pay!(i - 1, rest)
            } else { Nil }
          } else { retire() }
        }
      }""";

  private final Exchange exchange =
      new Exchange(Budget.DEFAULT.withPursesMax(PURSES_MAX).withRoom(ROOM_BYTES), RICH);
  private int stranger = 100;

  private Receipt run(Cut.Entry entry) {
    exchange.cut(entry);
    exchange.settle();
    return exchange.answer(entry);
  }

  private Receipt escrow(String payment) {
    return run(exchange.deploy(PAYER, ESCROW.replace("PAYMENT", payment), address(wallet(ANN))));
  }

  private Receipt payout(int payee, long count, long roomBytes) {
    return run(
        exchange.deploy(
            PAYER, PAYOUT, address(wallet(payee)), new Data.Int(count), new Data.Int(roomBytes)));
  }

  private void fillTheTable() {
    String source = "param to: Address, feeMax: Nat\ndeposit(draw(payer, 1), to)";
    while (run(exchange.deploy(HOG, source, address(wallet(stranger++)), new Data.Int(FUEL)))
            .refusal()
        == null) {
      assertThat(stranger).isLessThan(100 + PURSES_MAX);
    }
  }

  private void fillTheRoomTo(long bytes) {
    String source = "param depositMax: Nat\nfor (<- @\"never\") { Nil }";
    while (exchange.ledger.keptBytes() < bytes
        && run(exchange.deploy(HOG, source)).refusal() == null) {
      assertThat(exchange.ledger.keptBytes()).isLessThanOrEqualTo(ROOM_BYTES);
    }
  }

  private List<String> faultsInAMinute() {
    int before = exchange.receipts.size();
    exchange.nowMs += 60_000;
    exchange.cut();
    exchange.settle();
    return exchange.receipts.stream().skip(before).flatMap(it -> faults(it).stream()).toList();
  }

  private void waitForEveryLodgingsTurn() {
    IntStream.range(0, Lodgings.ROUNDS).forEach(_ -> exchange.cut());
  }

  private void annSpendsIt() {
    Cut.Entry entry = exchange.sweep(ANN, 9, 2);
    assertThat(run(entry).status()).isEqualTo(Receipt.Status.EXECUTED);
    assertThat(exchange.money(2)).isEqualTo(MONEY + 9);
  }

  private long held(int user) {
    return exchange.ledger.held(wallet(user).address());
  }

  @Test
  void aPaymentIsDeliveredThoughTheTableAndTheRoomAreFull() {
    escrow("deposit(pay, to)");
    fillTheTable();
    fillTheRoomTo(ROOM_BYTES);
    assertThat(faultsInAMinute()).isEmpty();
    assertThat(exchange.money(ANN)).isEqualTo(9);
    assertThat(held(PAYER)).isZero();
  }

  @Test
  void aNewHomeKeepsItsLodgingWhileTheTokensAreHeldAndAfterTheyGoHome() {
    escrow("for (<- @\"leave\") { retire() } | kept!(rehome(pay, to)) at now() + 600000");
    fillTheTable();
    assertThat(faultsInAMinute()).isEmpty();
    waitForEveryLodgingsTurn();
    run(exchange.deploy(2, "param depositMax: Nat\n@\"leave\"!()"));
    waitForEveryLodgingsTurn();
    assertThat(exchange.money(ANN)).isEqualTo(9);
    assertThat(exchange.ledger.keptBytes()).isEqualTo(ONE_LODGING_BYTES);
  }

  @Test
  void aLodgingHoldsItsPartOfTheDepositUntilThePurseIsEmptied() {
    fillTheRoomTo(ROOM_BYTES / 4 * 3);
    long kept = exchange.ledger.keptBytes();
    long deposit = escrow("deposit(pay, to)").surcharge().deposit();
    fillTheTable();
    faultsInAMinute();
    waitForEveryLodgingsTurn();
    assertThat(exchange.ledger.held(Exchange.main(PAYER).address()))
        .isBetween(deposit / 30, deposit / 24);

    annSpendsIt();
    waitForEveryLodgingsTurn();
    assertThat(exchange.ledger.held(Exchange.main(PAYER).address())).isZero();
    assertThat(exchange.ledger.keptBytes()).isEqualTo(kept);
  }

  @Test
  void aLodgingEndsWhenTheTableHasRoomAgain() {
    String pinning = "param all: List, depositMax: Nat\nfor (<- @\"leave\") { Nil }";
    Data all =
        new Data.ListOf(Stream.generate(() -> address(wallet(stranger++))).limit(23).toList());
    run(exchange.deploy(HOG, pinning, all));
    long kept = exchange.ledger.keptBytes();
    escrow("deposit(pay, to)");
    faultsInAMinute();
    assertThat(exchange.ledger.keptBytes()).isEqualTo(kept + ONE_LODGING_BYTES);

    run(exchange.deploy(2, "param depositMax: Nat\n@\"leave\"!()"));
    waitForEveryLodgingsTurn();
    assertThat(exchange.ledger.keptBytes()).isZero();
    assertThat(exchange.money(ANN)).isEqualTo(9);
  }

  @Test
  void aProgramThatBooksRoomForItsPayeesPaysThemAll() {
    payout(ANN, 100, 100L * 4096);
    fillTheTable();
    fillTheRoomTo(ROOM_BYTES);
    assertThat(faultsInAMinute()).isEmpty();
    assertThat(exchange.money(PAYER)).isEqualTo(MONEY - 100);
    assertThat(held(PAYER)).isZero();
  }

  @Test
  void lodgedPursesCannotOutgrowTheRoom() {
    fillTheTable();
    for (int round = 0; round < 4; round++) {
      payout(stranger++, 250, 0);
      faultsInAMinute();
    }
    long opened = MONEY - exchange.money(PAYER);
    assertThat(opened).isBetween(250L, ROOM_BYTES / 8L / Footprint.LODGING);
    assertThat(exchange.ledger.keptBytes()).isGreaterThan(opened * Footprint.LODGING);
    assertThat(held(PAYER)).isZero();
  }

  @Test
  void callersWhoUseUpAContractsLodgingsCannotStopIt() {
    String vault =
        """
        param depositMax: Nat
        purse wallet
        new withdraw, kept in {
          publish withdraw as "withdraw" | kept!(draw(wallet, 100)) |
          contract withdraw(@to: Address) = {
            for (@all <- kept) {
              split all at 1 into one, rest { deposit(one, to) | kept!(rest) } else { Nil }
            }
          }
        }""";
    Cut.Entry opening = exchange.deploy(PAYER, vault);
    run(opening);
    fillTheTable();
    fillTheRoomTo(ROOM_BYTES);
    List<List<String>> faults =
        IntStream.range(0, 30).mapToObj(_ -> faults(withdraw(opening, stranger++))).toList();
    assertThat(faults.subList(0, 6)).containsOnly(List.of());
    assertThat(faults.subList(6, 30)).allMatch(codes -> codes.contains("no-room"));

    assertThat(faults(withdraw(opening, 2))).isEmpty();
    assertThat(exchange.money(2)).isEqualTo(MONEY + 1);
    assertThat(held(PAYER)).isEqualTo(100 - 6 - 1);
  }

  private Receipt withdraw(Cut.Entry vault, int payee) {
    String source = "import withdraw\nwithdraw!(\"" + wallet(payee).address() + "\".hexToBytes())";
    return run(exchange.callOf(HOG, source, vault, "withdraw"));
  }

  @Test
  void aTransferCannotAvoidTheFeeAndLosesNothing() {
    fillTheTable();
    String source = "param to: ByteArray\npurse wallet\ndeposit(draw(wallet, 9), to)";
    assertThat(faults(run(exchange.deploy(PAYER, source, address(wallet(ANN))))))
        .containsExactly("no-room");
    assertThat(exchange.money(PAYER)).isEqualTo(MONEY);
  }
}

package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.Exchange.MONEY;
import static tollgate.state.Exchange.USERS;
import static tollgate.state.Exchange.address;
import static tollgate.state.Exchange.faults;
import static tollgate.state.Exchange.wallet;

import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.kernel.Data;
import tollgate.machine.Budget;
import tollgate.machine.Rules;

/**
 * The first rules, which stored cuts are replayed by. {@link BookedPursesTest} has the present
 * ones.
 */
class PurseCeilingTest {
  private static final int AT_GENESIS = 2 * USERS;

  // These users have no purse at genesis.
  private static final int ANN = USERS;
  private static final int BEN = USERS + 1;
  private static final int CY = USERS + 2;

  private static final String PAY_TWO =
      """
      param first: Address, second: Address
      purse wallet
      deposit(draw(wallet, 1), first) | deposit(draw(wallet, 1), second)
      """;

  /** Keeps tokens for a second under the home that it is given, and then drops them. */
  private static final String HOLD =
      """
      param home: Address, amount: Nat
      purse wallet
      new box in {
        box!(rehome(draw(wallet, amount), home)) at now() + 1000 | for (_ <- box) { Nil }
      }
      """;

  private Exchange exchange = withVacancies(0);

  private static Exchange withVacancies(int count) {
    return new Exchange(Budget.DEFAULT.withPursesMax(AT_GENESIS + count)).under(Rules.V1);
  }

  /** Runs a cut, and gives each entry's faults. */
  private List<String> outcomes(Cut.Entry... entries) {
    exchange.cut(entries);
    return List.of(entries).stream()
        .map(entry -> faults(exchange.answer(entry)))
        .map(codes -> codes.isEmpty() ? "ok" : String.join(" ", codes))
        .toList();
  }

  private Cut.Entry hold(int from, int home, long amount) {
    return exchange.deploy(from, HOLD, address(wallet(home)), new Data.Int(amount));
  }

  private Cut.Entry payTwo(int first, int second) {
    return exchange.deploy(1, PAY_TWO, address(wallet(first)), address(wallet(second)));
  }

  private void letASecondPass() {
    exchange.nowMs += 1000;
    exchange.cut();
  }

  @Test
  void theLastPurseOpensAndTheNextFaultsAndLosesNothing() {
    exchange = withVacancies(2);
    assertThat(
            outcomes(
                exchange.transfer(1, 7, 5),
                exchange.transfer(2, ANN, 5),
                exchange.transfer(3, ANN, 5),
                exchange.transfer(4, BEN, 5),
                exchange.transfer(5, CY, 5),
                exchange.transfer(6, BEN, 5)))
        .containsExactly("ok", "ok", "ok", "ok", "no-room", "ok");
    assertThat(outcomes(exchange.transfer(5, CY, 5), exchange.transfer(1, ANN, 5)))
        .containsExactly("no-room", "ok");
    assertThat(List.of(ANN, BEN, CY, 5))
        .extracting(exchange::money)
        .containsExactly(15L, 10L, 0L, MONEY);
  }

  @Test
  void anActivationOpensAllItsPursesOrNone() {
    exchange = withVacancies(1);
    assertThat(outcomes(payTwo(ANN, BEN), payTwo(CY, CY))).containsExactly("no-room", "ok");
    assertThat(List.of(ANN, BEN, CY)).extracting(exchange::money).containsExactly(0L, 0L, 2L);
  }

  @Test
  void aPurseThatIsEmptiedMakesRoomFromTheNextCut() {
    assertThat(outcomes(exchange.transfer(1, 2, MONEY), exchange.transfer(3, ANN, 5)))
        .containsExactly("ok", "no-room");
    assertThat(outcomes(exchange.transfer(3, ANN, 5), exchange.transfer(4, 1, 5)))
        .containsExactly("ok", "no-room");
  }

  @Test
  void aNewHomeTakesItsRoomAtOnceAndItsTokensGetThere() {
    exchange = withVacancies(1);
    assertThat(outcomes(hold(1, ANN, 5), hold(2, BEN, 5))).containsExactly("ok", "no-room");
    assertThat(outcomes(exchange.transfer(3, BEN, 5))).containsExactly("no-room");
    letASecondPass();
    assertThat(List.of(ANN, BEN, 2)).extracting(exchange::money).containsExactly(5L, 0L, MONEY);
  }

  @Test
  void aPurseThatIsAllInEscrowKeepsItsPlace() {
    Cut.Entry auction = exchange.auction("lot", 1000);
    exchange.cut(auction);
    exchange.cut(exchange.bid(1, "lot", auction, MONEY - 1));
    exchange.cut(exchange.transfer(1, 2, 1));
    assertThat(exchange.money(1)).isZero();
    assertThat(outcomes(exchange.transfer(3, ANN, 5))).containsExactly("no-room");

    exchange.cut(exchange.bid(4, "lot", auction, MONEY));
    assertThat(exchange.money(1)).isEqualTo(MONEY - 1);
    assertThat(outcomes(exchange.transfer(3, 4, 5))).containsExactly("ok");
    letASecondPass();
    assertThat(exchange.money(0)).isEqualTo(2 * MONEY);
  }

  @Test
  void anAuctionWhoseProceedsHaveNoPurseCannotCloseAndKeepsItsLeadingBid() {
    Cut.Entry auction = exchange.auction("lot", 1000);
    exchange.cut(auction, exchange.transfer(0, 2, MONEY));
    exchange.cut(exchange.bid(1, "lot", auction, 7));
    letASecondPass();
    assertThat(faults(exchange.receipts.getLast())).containsExactly("no-room");
    assertThat(exchange.ledger.held(wallet(1).address())).isEqualTo(7);
  }

  @Test
  void aGenesisPastTheCeilingStillPaysItsOwnPurses() {
    exchange = withVacancies(-3);
    assertThat(
            outcomes(
                exchange.transfer(1, 2, 5),
                exchange.transfer(3, ANN, 5),
                exchange.transfer(4, ANN, 0)))
        .containsExactly("ok", "no-room", "ok");
  }

  @Test
  void aDryRunForetellsItAndTakesNoRoom() {
    exchange = withVacancies(1);
    assertThat(faults(exchange.dryRun(exchange.transfer(1, BEN, 5)))).isEmpty();
    assertThat(outcomes(exchange.transfer(1, ANN, 5))).containsExactly("ok");
    assertThat(faults(exchange.dryRun(exchange.transfer(1, BEN, 5)))).containsExactly("no-room");
  }
}

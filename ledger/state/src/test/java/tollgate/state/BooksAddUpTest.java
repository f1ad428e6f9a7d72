package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.codec.Hash;
import tollgate.machine.Budget;
import tollgate.protocol.Item;
import tollgate.protocol.Receipt;
import tollgate.state.ServiceStory.Published;

/** What receipts say is held, prepaid, deposited or burnt, against what really is. */
class BooksAddUpTest {
  private final Exchange exchange = new Exchange(Budget.DEFAULT);
  private final ServiceStory story = new ServiceStory(exchange);

  @Test
  @ExpectedToFail(value = "journal/bugs/charge-says-held.md", withExceptions = AssertionError.class)
  void aChargeHoldsNoDepositThatItsReceiptGaveBack() {
    Published shop =
        story.deploy(
            "shop",
            "ends never { method buy(pay: Stack): Stack { deposit(pay.split(30) else (), owner); return pay } }");
    Published agent =
        story.deploy(
            "agent",
            """
            ends never {
              method buy(pay: Stack): Stack { return shop.buy(pay) }
              method sweep() { deposit(collect(), owner) }
            }""",
            shop);
    Receipt receipt =
        exchange
            .cut(story.block(1, "refund(agent.buy(draw(wallet, 50)))", agent))
            .receipts()
            .getFirst();
    assertThat(receipt.charge().held()).isEqualTo(exchange.ledger.held(Exchange.main(1).address()));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/mints-wrap-to-a-burn.md",
      withExceptions = AssertionError.class)
  void timersThatOnlyMintBurnNothing() {
    Published bank =
        story.deploy(
            "bank",
            """
            ends never {
              asset coin
              cell pot: Stack<coin>
              private method make(n: Nat) { pot = mint(coin, n) }
              private method drop() { burn(pot) }
              method mints(n: Nat, t: Int) { try make(n) at t; try make(n) at t + 2; try make(n) at t + 4 }
              method burns(t: Int) { try drop() at t + 1; try drop() at t + 3 }
            }""");
    Hash mints =
        story.call(1, "bank.mints(4_000_000_000_000_000_000, 9_000_000_000_000)", bank).id();
    story.call(1, "bank.burns(9_000_000_000_000)", bank);
    exchange.runOut();
    assertThat(exchange.receipts)
        .filteredOn(it -> it.id().equals(mints))
        .flatMap(it -> it.movements().assets())
        .allMatch(flow -> flow.burnt() == 0);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/deposit-comes-back-as-release.md",
      withExceptions = AssertionError.class)
  void manyDepositsThatOneRunFreesComeBackAsDeposits() {
    Published book =
        story.deployPlain(
            "book",
            """
            new book, entries in {
              publish book |
              contract book(@id: Nat) = {
                if (id > 0) { entries!(id) } else { for (_ <= entries) { Nil } | retire() }
              }
            }""");
    for (int id = 100; id >= 0; id--) {
      exchange.cut(
          story.entry(id > 0 ? 1 : 0, "import book from \"book.rho\"\nbook!(" + id + ")", book));
    }
    exchange.runOut();
    assertThat(sum(Item.Kind.DEPOSIT, Exchange.main(1).address())).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/held-money-leaves-no-item.md",
      withExceptions = AssertionError.class)
  void theDepositOfATimerPaidFromAHeldStackIsPutUpBeforeItComesBack() {
    Published bell =
        story.deploy(
            "bell",
            """
            ends by 9_000_000_000_000 to owner {
              cell fuel: Stack = draw(owner, 1000)
              method press() { ring() at now() from fuel else abort "too little fuel" }
              private method ring() { emit("ring") }
            }""");
    story.call(1, "bell.press()", bell);
    exchange.runOut();
    assertThat(sum(Item.Kind.DEPOSIT, Exchange.wallet(0).address())).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/held-money-leaves-no-item.md",
      withExceptions = AssertionError.class)
  void theFuelOfAMessageThatWaitedIsNoLongerPrepaid() {
    Published till =
        story.deployPlain(
            "till",
            """
            new till, work in {
              publish till |
              contract till(@note: Nat) = { work!(20000) } |
              contract work(@n: Nat) = { if (n > 0) { work!(n - 1) } }
            }""");
    Published shop =
        story.deploy("shop", "ends never { method ring() { till!(1); till!(2); till!(3) } }", till);
    exchange.cut(story.block(1, "shop.ring()", shop));
    exchange.runOut();
    assertThat(sum(Item.Kind.PREPAID, Exchange.main(1).address())).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/purse-keeps-its-own-deposit.md",
      withExceptions = AssertionError.class)
  void aPurseWhoseTokensAreAllHeldIsNotChargedForOpeningItself() {
    Published safe =
        story.deploy(
            "safe",
            """
            ends by 9_000_000_000_000 to owner {
              cell pot: Stack = draw(owner, 1000)
              method open() { payOut() at now() from pot else abort "too little" }
              private method payOut() { deposit(pot, owner); endAt(now()) }
            }""");
    story.call(1, "safe.open()", safe);
    exchange.runOut();
    assertThat(exchange.ledger.held(Exchange.wallet(0).address())).isZero();
  }

  private long sum(Item.Kind kind, Hash purse) {
    return exchange.receipts.stream()
        .flatMap(it -> it.items().stream())
        .filter(it -> it.kind() == kind && it.purse().equals(purse))
        .mapToLong(Item::amount)
        .sum();
  }
}

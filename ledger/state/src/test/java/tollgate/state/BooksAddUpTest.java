package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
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

  /** The {@link Exchange} holds each purse's items against the ledger. */
  @Test
  void aRehomingThatTakesSeveralCutsIsBookedInFull() {
    Exchange slow = new Exchange(new Budget(1, 20, 40, 40, 2, 12));
    ServiceStory tale = new ServiceStory(slow);
    Published pool =
        tale.draftPlain(
            "pool",
            """
            new pool, pot in {
              publish pool | pot!(()) |
              contract pool(@more: Stack) = {
                for (@all: Stack <- pot) {
                  if (count(more) > 1) { pot!(rehome(all, deployer())) } else { pot!(join(all, more)) }
                }
              }
            }""");
    slow.cut(pool.entry());
    for (int i = 0; i <= 12; i++) {
      slow.settle();
      String call =
          "purse w\nimport pool from \"pool.rho\"\npool!(draw(w, %d))".formatted(1 + i / 12);
      slow.cut(tale.entry(1 + i % 7, call, pool));
    }
    slow.runOut();
    assertThat(
            slow.receipts.stream()
                .flatMap(it -> it.items().stream())
                .filter(it -> it.kind() == Item.Kind.REHOME)
                .mapToLong(it -> Math.max(0, it.amount()))
                .sum())
        .isEqualTo(12);
  }

  private long sum(Item.Kind kind, Hash purse) {
    return exchange.receipts.stream()
        .flatMap(it -> it.items().stream())
        .filter(it -> it.kind() == kind && it.purse().equals(purse))
        .mapToLong(Item::amount)
        .sum();
  }
}

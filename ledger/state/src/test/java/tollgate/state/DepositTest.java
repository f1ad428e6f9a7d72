package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.Exchange.main;
import static tollgate.state.Exchange.wallet;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.machine.Holding;
import tollgate.protocol.Receipt;

/** Who pays for what the ledger keeps, when they get it back, and what a full ledger does. */
class DepositTest {
  private static final long PRICE = 1000;
  private static final long RICH = 1L << 50;
  private static final int STRANGER = 20;

  private static final String BOARD =
      """
      new put, take, items, stdout(`rho:io:stdout`) in {
        publish put | publish take |
        contract put(@key: Int, @text: String) = { items!(key, text) } |
        contract take(@key: Int) = { for (@=key, _ <- items) { stdout!(key) } }
      }""";

  private static final String LOG =
      """
      new note, log in {
        publish note | log!([]) |
        contract note(@text: String) = {
          for (@all <- log) { try { log!(all ++ [text]) } else { log!(all) } }
        }
      }""";

  private Exchange exchange = exchangeOf(Tariff.CAPACITY_BYTES_DEFAULT);

  @Test
  void anAuctionHoldsItsDepositUntilItClosesAndItsBiddersNone() {
    long empty = exchange.ledger.keptBytes();
    CheckedCut.Entry auction = run(exchange.auction("lot", 10_000));
    long deposit = deposits(0);
    assertThat(deposit).isGreaterThanOrEqualTo(tokensFor(exchange.ledger.keptBytes() - empty));

    for (int bid = 1; bid <= 6; bid++) {
      run(exchange.bid(1 + bid % 3, "lot", auction, bid));
    }
    assertThat(deposits(0)).isEqualTo(deposit);
    assertThat(deposits(1) + deposits(2) + deposits(3)).isZero();

    exchange.nowMs += 10_000;
    exchange.cut();
    exchange.settle();
    assertThat(exchange.ledger.checkpoint().supply().held()).isZero();
    assertThat(exchange.ledger.keptBytes()).isEqualTo(empty);
    for (int user = 0; user < 4; user++) {
      assertThat(RICH - exchange.ledger.balance(main(user).address())).isLessThan(100);
    }
  }

  @Test
  void aPoolThatGoesHomeOverSeveralCutsGivesBackItsDepositToo() {
    String source =
        """
        new pay, pot, bin in {
          publish pay | pot!(()) | bin!(*pot) at now() + 5000 |
          contract pay(@s: Stack) = { for (@all <- pot) { pot!(join(all, s)) } } |
          for (_ <- bin & @all <- pot) {
            new lost in { lost!(all) | bin!(*lost) at now() + 1000 | for (_ <- bin) { Nil } }
          }
        }""";
    CheckedCut.Entry pool = run(exchange.deploy(0, source));
    for (int payment = 0; payment < 40; payment++) {
      run(call(1 + payment % 7, pool, "pay", "pay!(draw(payer, 50))"));
    }
    exchange.runOut();

    for (int user = 1; user < Exchange.USERS; user++) {
      assertThat(exchange.ledger.held(main(user).address())).isZero();
    }
  }

  @Test
  void eachCallerPaysForItsOwnEntryAndGetsItBackWhoeverTakesIt() {
    CheckedCut.Entry board = run(exchange.deploy(0, BOARD));
    long owners = deposits(0);
    run(call(1, board, "put", "put!(1, \"" + "x".repeat(20_000) + "\")"));
    run(call(2, board, "put", "put!(2, \"short\")"));
    assertThat(deposits(1)).isBetween(tokensFor(20_000), tokensFor(22_000));
    assertThat(deposits(2)).isBetween(PRICE, 3 * PRICE);

    run(call(3, board, "take", "take!(1)"));
    assertThat(deposits(1)).isZero();
    assertThat(deposits(3)).isZero();
    assertThat(deposits(0)).isEqualTo(owners);
  }

  @Test
  void stateThatIsPutBackKeepsItsDepositorsSoACallerPaysOnlyForItsGrowth() {
    CheckedCut.Entry log = run(exchange.deploy(0, LOG));
    long before = exchange.ledger.keptBytes();
    run(call(1, log, "note", "note!(\"" + "x".repeat(30_000) + "\")"));
    long first = deposits(1);
    run(call(2, log, "note", "note!(\"" + "y".repeat(1000) + "\")"));

    assertThat(deposits(1)).isEqualTo(first);
    assertThat(deposits(2)).isBetween(tokensFor(700), tokensFor(2000));
    assertThat(first + deposits(2)).isEqualTo(tokensFor(exchange.ledger.keptBytes() - before));
  }

  @Test
  void aPursesDepositGoesBackToWhoeverOpenedItOnceItIsEmpty() {
    assertThat(exchange.answer(run(exchange.transfer(1, 2, 5))).surcharge().deposit()).isZero();
    assertThat(exchange.answer(run(exchange.transfer(1, STRANGER, 5))).surcharge().deposit())
        .isEqualTo(PRICE);
    assertThat(exchange.money(STRANGER)).isEqualTo(5);
    run(exchange.transfer(2, STRANGER, 5));
    run(exchange.sweep(STRANGER, 9, 3));
    assertThat(List.of(deposits(1), deposits(2))).containsExactly(PRICE, 0L);

    run(exchange.sweep(STRANGER, 1, 3));
    assertThat(exchange.ledger.checkpoint().supply().held()).isZero();
    assertThat(RICH - exchange.ledger.balance(main(1).address())).isLessThan(10);
  }

  @Test
  void twoWhoOpenOnePurseInOneCutPayOneDeposit() {
    exchange.cut(exchange.transfer(1, STRANGER, 5), exchange.transfer(2, STRANGER, 5));

    assertThat(deposits(1) + deposits(2)).isEqualTo(PRICE);
  }

  @Test
  void onlyWhatIsKeptCostsAnythingWhateverWasDeclared() {
    String squat = "param roomBytes: Nat, depositMax: Nat\nfor (<- @\"never\") { Nil }";
    run(exchange.deploy(1, squat, new Data.Int(1L << 40), new Data.Int(0)));

    assertThat(deposits(1)).isBetween(PRICE, 8 * PRICE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        // Many small terms.
        "new go in { go!(300) | contract go(@n) = { if (n > 0) { @n!(n) | @n!(0) | go!(n - 1) } } }",
        // Copies of an argument.
        "new go in { go!(100) | contract go(@n) = { if (n > 0) { @n!(text) | go!(n - 1) } } }",
        "new go in { go!(100, text) | contract go(@n, @t) = { if (n > 0) { @n!(t) | go!(n - 1, t) } } }",
        "new go in { go!(50) | contract go(@n) = { if (n > 0) { for (<- @n) { @0!(text) } | go!(n - 1) } } }",
        // A text that doubles, and copies of that.
        """
        new grow, go in { grow!(15, "x") |
          contract grow(@n, @t) = { if (n > 0) { grow!(n - 1, t ++ t) } else { go!(60, t) } } |
          contract go(@n, @t) = { if (n > 0) { @n!(t ++ n.toString()) | go!(n - 1, t) } } }""",
        // Timers, and work that a timer starts.
        "new go in { go!(100) at now() + 100 | contract go(@n) = { if (n > 0) { @n!(text) at now() + 900000 | go!(n - 1) } } }",
        // The registry.
        "new go, put(`rho:registry:insertArbitrary`) in { go!(50) | contract go(@n) = { if (n > 0) { new k in { put!(text, *k) | for (_ <- k) { go!(n - 1) } } } } }",
        // Purses.
        """
        new go, hash(`rho:crypto:sha256Hash`) in { go!(100, draw(payer, 100)) |
          contract go(@n, @s) = { if (n > 0) { new k in { hash!(n.toByteArray(), *k) |
            for (@to <- k) { split s at 1 into one, rest { deposit(one, to) | go!(n - 1, rest) } else { Nil } } } } } }"""
      })
  void aHogPaysForAllThatItKeeps(String body) {
    long before = exchange.ledger.keptBytes();
    CheckedCut.Entry hog = run(exchange.deploy(1, "param text: String\n" + body, text(10_000)));
    exchange.nowMs += 1000;
    exchange.cut();
    exchange.settle();

    assertThat(exchange.fate(hog)).isEqualTo("EXECUTED");
    assertThat(exchange.ledger.keptBytes() - before).isGreaterThan(20_000);
    assertThat(exchange.ledger.storageUse().orElseThrow().unpaidBytes()).isZero();
  }

  @Test
  void aDeepRecursionRunsAndGetsAllItsDepositBack() {
    String deep =
        """
        param n: Nat
        new down, top, stdout(`rho:io:stdout`) in {
          contract down(@i, up) = {
            if (i > 0) { new k in { down!(i - 1, *k) | for (@v <- k) { up!(v + 1) } } } else { up!(0) }
          } |
          down!(n, *top) | for (@v <- top) { stdout!(v) }
        }""";
    Receipt receipt = exchange.answer(run(exchange.deploy(1, deep, new Data.Int(4000))));

    assertThat(receipt.effects().output()).containsExactly("4000");
    assertThat(receipt.charge().held()).isZero();
    assertThat(exchange.ledger.balance(main(1).address())).isEqualTo(RICH - receipt.reductions());
  }

  @Test
  void aPayerWhoCannotPutUpTheDepositIsRefusedForNothing() {
    exchange = new Exchange(Budget.DEFAULT, 1000, new Tariff(PRICE, 1 << 30));
    CheckedCut.Entry auction = run(exchange.auction("lot", 10_000));

    assertThat(exchange.fate(auction)).isEqualTo("short-of-funds");
    assertThat(exchange.answer(auction).surcharge().deposit()).isGreaterThan(1000);
    assertThat(exchange.ledger.balance(main(0).address())).isEqualTo(1000);
  }

  @Test
  void aDryRunForetellsTheDeposit() {
    for (CheckedCut.Entry entry :
        List.of(
            exchange.auction("lot", 10_000),
            exchange.transfer(1, STRANGER, 5),
            exchange.deploy(2, "new c in { c!(1) | for (_ <- c) { Nil } }"))) {
      Receipt foretold = exchange.dryRun(entry);
      Receipt real = exchange.answer(run(entry));

      assertThat(foretold.surcharge()).isEqualTo(real.surcharge());
      assertThat(foretold.charge()).isEqualTo(real.charge());
    }
  }

  @Test
  void aNearlyFullLedgerRefusesNewStateAndLetsTheOldFinish() {
    exchange = exchangeOf(256 << 10);
    CheckedCut.Entry auction = run(exchange.auction("lot", 600_000, wallet(STRANGER)));
    CheckedCut.Entry board = run(exchange.deploy(0, BOARD));
    CheckedCut.Entry last;
    int lots = 0;
    do {
      last = run(exchange.auction("lot " + lots++, 600_000));
    } while (exchange.fate(last).equals("EXECUTED"));
    assertThat(exchange.reason(last)).isEqualTo("full-ledger");
    assertThat(exchange.answer(last).movements().debits()).isEmpty();
    assertThat(exchange.committedBytes()).isBetween(200L << 10, 240L << 10);

    List<CheckedCut.Entry> old = new ArrayList<>();
    old.add(run(exchange.transfer(1, 2, 5)));
    old.add(run(exchange.bid(1, "lot", auction, 7)));
    old.add(run(call(1, board, "put", "put!(1, \"x\")")));
    old.add(run(call(1, board, "take", "take!(1)")));
    exchange.nowMs += 600_000;
    exchange.cut();
    exchange.settle();
    old.add(run(exchange.auction("later", 1000)));

    assertThat(old).map(exchange::fate).containsOnly("EXECUTED");
    assertThat(exchange.money(STRANGER)).isEqualTo(7);
    assertThat(exchange.receipts).flatMap(Exchange::faults).isEmpty();
  }

  /** The first wallet is of the genesis, and a payment opens the second. */
  @ParameterizedTest
  @ValueSource(ints = {1, STRANGER})
  void aFullLedgerPaysAPurseWhoseTokensAreAllHeld(int user) {
    exchange = exchangeOf(256 << 10);
    run(exchange.transfer(2, user, 5));
    run(
        exchange.deploy(
            2,
            "param to: Address\ndeposit(draw(payer, 100000), to)",
            Exchange.address(main(user))));
    run(
        exchange.deploy(
            user,
            "purse wallet\nparam n: Nat\nnew k, t in { k!(draw(wallet, n)) | t!() at now() + 600000 | for (<- t & _ <- k) { Nil } }",
            new Data.Int(exchange.money(user))));
    assertThat(exchange.money(user)).isZero();
    int fresh = 1_000;
    while (exchange.fate(run(exchange.auction("lot " + fresh++, 600_000))).equals("EXECUTED")) {}
    while (exchange.fate(run(exchange.transfer(3, fresh++, 1))).equals("EXECUTED")) {}

    Receipt paid = exchange.answer(run(exchange.transfer(2, user, 50)));
    assertThat(paid.status()).isEqualTo(Receipt.Status.EXECUTED);
    assertThat(paid.surcharge().deposit()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"state!(t) | ret!(t.length())", "back!(t, *ret)"})
  void aReaderWhoseRunSpansCutsLeavesTheStateItsDepositors(String putBack) {
    exchange = new Exchange(new Budget(100, 400, 0, 700, 9, 200), RICH, new Tariff(PRICE, 1 << 30));
    String source =
        """
        param text: String
        new read, state, back in {
          publish read | state!(text) | contract read(ret) = { for (@t <- state) { %s } } |
          contract back(@t, ret) = { state!(t) | ret!(0) }
        }"""
            .formatted(putBack);
    CheckedCut.Entry board = run(exchange.deploy(0, source, text(2_000)));
    for (int cut = 0; cut < 5; cut++) {
      exchange.cut();
    }
    long owners = deposits(0);
    String reads =
        """
        new loop in {
          contract loop(@i) = { if (i > 0) { new ret in { read!(*ret) | for (_ <- ret) { loop!(i - 1) } } } } |
          loop!(60)
        }""";
    Receipt read = exchange.answer(run(call(1, board, "read", reads)));
    exchange.cut();

    assertThat(read.hasEarlier()).isTrue();
    assertThat(deposits(1)).isZero();
    assertThat(deposits(0)).isEqualTo(owners);
  }

  private static Exchange exchangeOf(long capacityBytes) {
    return new Exchange(Budget.DEFAULT, RICH, new Tariff(PRICE, capacityBytes));
  }

  private static long tokensFor(long bytes) {
    return PRICE * Tariff.units(bytes);
  }

  private static Data text(int length) {
    return new Data.Text("x".repeat(length));
  }

  private CheckedCut.Entry call(int user, CheckedCut.Entry callee, String label, String body) {
    return exchange.callOf(user, "import " + label + "\n" + body, callee, label);
  }

  private CheckedCut.Entry run(CheckedCut.Entry entry) {
    exchange.cut(entry);
    exchange.settle();
    return entry;
  }

  private long deposits(int user) {
    return exchange.ledger.holdings(main(user).address(), 1000).stream()
        .filter(holding -> holding.kind() == Holding.Kind.DEPOSIT)
        .mapToLong(Holding::amount)
        .sum();
  }
}

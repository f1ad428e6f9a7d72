package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Tariff;
import tollgate.kernel.service.AssetAccount;
import tollgate.kernel.service.Service;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.machine.edition.Gate;
import tollgate.protocol.Import;
import tollgate.protocol.Item;
import tollgate.protocol.Movements;
import tollgate.protocol.Name;
import tollgate.protocol.Receipt;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Prover;

/** What receipts say that their sums were for. Users are f0, f1 for fuel, and w0, w1 for money. */
class ItemsTest {
  private static final String BANK =
      """
      ends never {
        asset dollar
        table kept: Address -> Stack<dollar>
        method issue(to: Address, amount: Nat) { deposit(mint(dollar, amount), to) }
        method sell(pay: Stack): Stack<dollar> { let n = count(pay); deposit(pay, owner); return mint(dollar, 2 * n) }
        method keep(pay: Stack<dollar>) { kept.put(caller(), pay) }
        method give(to: Address) { kept.put(to, rehome(kept.take(caller()) else abort "none", to)) }
        method leave() { kept.remove(caller()) }
        method cashOut() { burn(kept.take(caller()) else abort "none") }
        method redeem(pay: Stack<dollar>) { burn(pay) }
      }""";

  private final Exchange exchange = new Exchange(Budget.DEFAULT);

  @Test
  void aTransferStoresNothingMoreAndIsItemisedUnderOlderRulesToo() {
    for (Exchange each : List.of(exchange, older())) {
      Receipt receipt = each.cut(each.transfer(1, 2, 30)).receipts().getFirst();
      assertThat(receipt.movements().legs()).isNull();
      assertThat(lines(receipt))
          .containsExactly(
              "f1 fuel -" + receipt.reductions(), "w1 payment -30 w2", "w2 payment 30 w1");
    }
  }

  @Test
  void anAuctionHoldsBidsReleasesTheLosersAndGivesEveryDepositBack() {
    auction(exchange);
    assertThat(linesOf("w"))
        .containsExactly(
            "w1 hold -10",
            "w2 hold -25",
            "w1 release 10",
            "w0 payment 25 w2",
            "w2 payment -25 w0",
            "w2 release 25");
    assertThat(linesOf("f0 deposit")).hasSizeGreaterThan(1);
    assertThat(sum(Item.Kind.DEPOSIT)).isZero();
  }

  @Test
  void anOldReceiptDoesNotGuess() {
    Exchange older = auction(older());
    assertThat(older.receipts.stream().flatMap(it -> lines(it).stream()))
        .contains("w2 unitemised -25", "w1 unitemised 10", "w0 unitemised 25");
  }

  @Test
  void servicesSayWhoPaidWhomInWhichAsset() {
    banking();
    assertThat(linesOf("w"))
        .containsExactly(
            "w1 payment -50 w0",
            "w0 payment 50 w1",
            "w1 payment $100 other",
            "w1 hold $-30",
            "w1 rehome $-30 w2",
            "w1 release $30",
            "w2 rehome $30 w1",
            "w2 hold $-30",
            "w2 release $30",
            "w1 burn $-5",
            "w1 rehome $-7 w3",
            "w3 rehome $7 w1",
            "w3 hold $-7");
    assertThat(linesOf("other")).containsExactly("other mint $100", "other payment $-100 w1");
    assertThat(linesOf("f1 deposit")).isNotEmpty();
    assertThat(-sum(Item.Kind.FUEL)).isEqualTo(exchange.ledger.checkpoint().supply().spent());
  }

  @Test
  void aRefusalCannotForgeMovementsWithTheNamesThatItImports() {
    Receipt refused = forgery();
    assertThat(refused.status()).isEqualTo(Receipt.Status.REFUSED);
    assertThat(Decoder.whole(refused.toBytes(), Receipt::decode)).isEqualTo(refused);
  }

  @Test
  void aStrangerCannotShowAPaymentThatNeverReachedTheBalance() {
    banking();
    int before = exchange.receipts.size();
    feints();
    assertThat(exchange.receipts.stream().skip(before).flatMap(it -> lines(it).stream()))
        .filteredOn(it -> it.matches("w2 payment \\$?\\d.*"))
        .containsExactly("w2 payment 1 w1", "w2 payment 1 w1", "w2 payment $1 w1");
  }

  @Test
  void aPursesOwnMoneyCannotBeMadeToPassForAPaymentToIt() {
    ServiceStory story = new ServiceStory(exchange);
    ServiceStory.Published box =
        story.deploy(
            "box",
            """
            ends never {
              cell pot: Stack
              method swap(s: Stack, home: Address) { pot = rehome(s, home) }
              method lure(change: Stack) { pot = rehome(pot, caller()); refund(change) }
            }""");
    story.call(2, "box.swap(draw(wallet, 40), wallet)", box);
    // The victim's balance gains 40, which were its own.
    Receipt refund = story.call(1, "box.swap(draw(wallet, 40), %s)".formatted(to(2)), box);
    assertThat(lines(refund))
        .filteredOn(it -> it.startsWith("w2"))
        .containsExactly("w2 rehome 40 w1");
    Receipt ownCall = story.call(3, "box.lure(draw(wallet, 1))", box);
    assertThat(lines(ownCall))
        .filteredOn(it -> it.startsWith("w3"))
        .containsExactly("w3 rehome 40 w2", "w3 hold -40");
  }

  @Test
  void norByWayOfOtherHomes() {
    ServiceStory story = new ServiceStory(exchange);
    ServiceStory.Published box =
        story.deploy(
            "box",
            """
            ends never {
              cell pot: Stack
              method keep(s: Stack) { pot = s }
              method mask(via: Address, to: Address) {
                deposit(rehome(pot.split(30) else (), via), to)
              }
            }""");
    story.call(1, "deposit(rehome(draw(wallet, 50), %s), wallet)".formatted(to(2)));
    story.call(
        1, "deposit(rehome(rehome(draw(wallet, 50), %s), %s), wallet)".formatted(to(2), to(3)));
    story.call(1, "box.keep(draw(wallet, 30))", box);
    Receipt unsigned = story.call(2, "box.mask(wallet, %s)".formatted(to(1)), box);

    assertThat(lines(unsigned)).contains("w1 release 30");
    assertThat(linesOf("w1")).noneMatch(it -> it.contains("payment"));
    assertThat(
            lines(
                story.call(1, "deposit(rehome(draw(wallet, 9), %s), %s)".formatted(to(2), to(3)))))
        .contains("w3 payment 9 w1");
  }

  @Test
  void norBesideAFloatThatLeavesTheLastHomeNoGain() {
    assertThat(callOfMirror("deposit(rehome(s, owner), caller()); pot = rehome(pot, other)"))
        .noneMatch(it -> it.contains("payment"));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/money-taken-and-paid-back.md",
      withExceptions = AssertionError.class)
  void norInALaterReceipt() {
    assertThat(callOfMirror("back(rehome(s, owner), caller()) at now()"))
        .noneMatch(it -> it.contains("payment"));
  }

  @Test
  void aPaymentNamesThePurseThatItWasDrawnFrom() {
    callOfMirror("deposit(rehome(s, other), owner)");
    assertThat(linesOf("w0 payment")).containsExactly("w0 payment 50 w1");
  }

  @Test
  void aTruePaymentStandsBesideARehomingTheOtherWay() {
    assertThat(callOfMirror("pot = rehome(pot, caller()); deposit(s, owner)"))
        .contains("w1 payment -50 w0", "w1 rehome 50 w0");
  }

  @Test
  void soDoesOneThatWasRehomedToItsOwnHome() {
    assertThat(callOfMirror("pot = rehome(pot, caller()); deposit(rehome(s, caller()), owner)"))
        .contains("w1 payment -50 w0");
  }

  @Test
  void aPaymentBetweenOthersMakesNoPaymentOfOwnMoney() {
    ServiceStory story = new ServiceStory(exchange);
    ServiceStory.Published decoy =
        story.deploy(
            "decoy",
            """
            ends never {
              cell pot: Stack = draw(owner, 50)
              cell spare: Stack
              method keep(s: Stack) { spare = s }
              method ping(s: Stack, other: Address) {
                let own = rehome(s, owner)
                spare = rehome(rehome(spare, caller()), other)
                deposit(pot, other)
                deposit(own, caller())
              }
            }""");
    story.call(2, "decoy.keep(draw(wallet, 50))", decoy);
    story.call(1, "decoy.ping(draw(wallet, 50), %s)".formatted(to(2)), decoy);
    assertThat(linesOf("w1")).noneMatch(it -> it.contains("payment"));
  }

  private List<String> callOfMirror(String body) {
    ServiceStory story = new ServiceStory(exchange);
    ServiceStory.Published mirror =
        story.deploy(
            "mirror",
            """
            ends never {
              cell pot: Stack = draw(owner, 50)
              method ping(s: Stack, other: Address) { %s }
              private method back(s: Stack, to: Address) { deposit(s, to) }
            }"""
                .formatted(body));
    story.call(1, "mirror.ping(draw(wallet, 50), %s)".formatted(to(2)), mirror);
    exchange.runOut();
    return linesOf("w1");
  }

  @Test
  void aPayoutFromManyHomesIsAPayment() {
    ServiceStory story = new ServiceStory(exchange);
    ServiceStory.Published fund =
        story.deploy(
            "fund",
            """
            ends never {
              table pledges: Address -> Stack
              method back(s: Stack, home: Address) { pledges.put(home, rehome(s, home)) }
              method cashIn(to: Address) {
                each (home, _) in pledges.rows(100) { deposit(pledges.take(home) else (), to) }
              }
            }""");
    for (int backer = 0; backer < 100; backer++) {
      String home = TextForm.ADDRESS.format(Hash.ofText("backer " + backer));
      story.call(1, "fund.back(draw(wallet, 10), \"%s\".toAddress())".formatted(home), fund);
    }
    story.call(2, "fund.cashIn(wallet)", fund);
    assertThat(linesOf("w2")).hasSize(100).containsOnly("w2 payment 10 other");
  }

  @Test
  void aMintOfMostOfASupplyIsAMint() {
    ServiceStory story = new ServiceStory(exchange);
    ServiceStory.Published bank =
        story.deploy(
            "bank",
            "ends never { asset coin; method issue(n: Nat): Stack<coin> { return mint(coin, n) } }");
    story.call(1, "refund(bank.issue(3_000_000_000_000_000_000))", bank);
    assertThat(linesOf("other"))
        .containsExactly(
            "other mint $3000000000000000000", "other payment $-3000000000000000000 w1");
  }

  @Test
  void fuelAndDepositsForTimersAreNoPartOfAHold() {
    timers();
    assertThat(linesOf("f")).noneMatch(it -> it.contains("hold") || it.contains("release"));
    assertThat(linesOf("f1 prepaid")).hasSize(2);
    assertThat(linesOf("w1")).containsExactly("w1 hold -200", "w1 release 200");
    assertThat(linesOf("w2 prepaid")).hasSize(2);
    assertThat(List.of(sum(Item.Kind.PREPAID), sum(Item.Kind.DEPOSIT))).containsOnly(0L);
  }

  @Test
  void aBurnOfWhatWasHeldIsInItsOwnersBooks() {
    ServiceStory story = new ServiceStory(exchange);
    ServiceStory.Published bank = story.deploy("bank", BANK);
    story.call(1, "bank.keep(bank.sell(draw(wallet, 5)))", bank);
    assertThat(lines(story.call(1, "bank.cashOut()", bank)))
        .contains("w1 burn $-10", "w1 release $10");
  }

  @Test
  void soIsItsRehoming() {
    banking();
    assertThat(linesOf("w1")).contains("w1 rehome $-30 w2");
  }

  @Test
  void theTollOfAMessageIsNoPartOfAHold() {
    ServiceStory story = new ServiceStory(exchange);
    ServiceStory.Published till =
        story.deployPlain(
            "till", "new till in { publish till | contract till(@n: Nat) = { Nil } }");
    ServiceStory.Published shop =
        story.deploy("shop", "ends never { method ring() { till!(1) } }", till);
    story.call(1, "shop.ring()", shop);
    assertThat(linesOf("f1")).noneMatch(it -> it.contains("hold") || it.contains("release"));
    assertThat(sum(Item.Kind.PREPAID)).isZero();
  }

  @Test
  void anAccountIsProvedAsItIsAndNoOtherWay() {
    Hash dollar = banking();
    Hash root = exchange.ledger.checkpoint().stateRoot();
    Hash rich = Exchange.wallet(1).address();
    Hash poor = Exchange.wallet(7).address();
    AssetAccount real = exchange.ledger.account(dollar, rich);
    try (LedgerView view = exchange.ledger.view()) {
      assertThat(List.of(real, AssetAccount.absent(dollar, poor)))
          .allMatch(it -> view.prove(it).isIn(root));
      assertThat(
              List.of(
                  AssetAccount.absent(dollar, rich),
                  AssetAccount.absent(Movements.TOKEN, rich),
                  new AssetAccount(dollar, poor, real.balance(), 0, false, real.depositor()),
                  new AssetAccount(dollar, rich, real.balance() + 1, 0, false, real.depositor()),
                  new AssetAccount(dollar, rich, real.balance(), 0, true, real.depositor())))
          .noneMatch(it -> view.prove(it).isIn(root));
    }
  }

  /** {@code -Dtollgate.update} records the stories again. The other client reads the same file. */
  @Test
  void recordedReceiptsHaveTheirItems() throws IOException {
    Path vectors = Path.of(System.getProperty("tollgate.root"), "vectors/items.txt");
    if (System.getProperty("tollgate.update") != null) {
      forgery();
      feints();
      timers();
      auction(exchange).cut(exchange.transfer(1, 2, 30));
      Stream<Receipt> all =
          Stream.concat(exchange.receipts.stream(), auction(older()).receipts.stream());
      Files.write(
          vectors,
          Stream.concat(
                  Stream.of("# A receipt, and its items. ItemsTest writes them."),
                  all.map(ItemsTest::vectorOf))
              .toList());
    }
    assertThat(Files.readAllLines(vectors).stream().skip(1))
        .hasSizeGreaterThan(10)
        .allSatisfy(
            line ->
                assertThat(
                        vectorOf(
                            Decoder.whole(
                                HexFormat.of().parseHex(line.split(" ", 2)[0]), Receipt::decode)))
                    .isEqualTo(line));
  }

  private static String vectorOf(Receipt receipt) {
    return HexFormat.of().formatHex(receipt.toBytes())
        + receipt.items().stream()
            .map(
                it ->
                    " %.8s,%.8s,%s,%d,%.8s"
                        .formatted(
                            it.purse(),
                            it.asset(),
                            word(it),
                            it.amount(),
                            Objects.toString(it.counterparty(), "")))
            .collect(Collectors.joining());
  }

  private Hash banking() {
    ServiceStory story = new ServiceStory(exchange);
    ServiceStory.Published bank = story.deploy("bank", BANK);
    Hash dollar =
        story.name("usd", new Service.Asset("dollar", false).idIn(bank.entry().authorized().id()));
    story.call(1, "refund(bank.sell(draw(wallet, 50)))", bank);
    story.call(1, "bank.keep(draw<usd>(wallet, 30))", bank);
    story.call(1, "bank.give(%s)".formatted(to(2)), bank);
    story.call(2, "bank.leave()", bank);
    story.call(1, "bank.redeem(draw<usd>(wallet, 5))", bank);
    story.call(1, "deposit(draw<usd>(wallet, 9), %s); require now() < 0".formatted(to(3)));
    story.call(1, "bank.keep(draw<usd>(wallet, 7)); bank.give(%s)".formatted(to(3)), bank);
    return dollar;
  }

  /** Each pays user 2 one unit, and makes it the home of more that it never gets. */
  private void feints() {
    ServiceStory story = new ServiceStory(exchange);
    story.name("usd", exchange.receipts.get(1).movements().assets().getFirst().asset());
    ServiceStory.Published own =
        story.deploy("own", "ends never { cell pot: Stack; method keep(s: Stack) { pot = s } }");
    String start = "let s = rehome(draw<%s>(wallet, 40), %s); refund(s.split(1) else ()); ";
    story.call(1, start.formatted("token", to(2)) + "deposit(s, wallet)");
    story.call(1, start.formatted("token", to(2)) + "own.keep(s)", own);
    story.call(1, start.formatted("usd", to(2)) + "deposit(s, %s)".formatted(to(3)));
  }

  private void timers() {
    ServiceStory story = new ServiceStory(exchange);
    ServiceStory.Published orders =
        story.deploy(
            "orders",
            """
            ends by 9_000_000_000_000 to owner {
              method order(pay: Stack) { lapse(pay) at now() + 1 }
              method sponsor(pay: Stack, fuel: Stack) { lapse(pay) at now() + 1 from fuel else () }
              method close() { endAt(now()) }
              private method lapse(pay: Stack) { refund(pay) }
            }""");
    story.call(1, "orders.order(draw(wallet, 200))", orders);
    story.call(2, "orders.sponsor(draw(wallet, 5), draw(wallet, 90))", orders);
    story.call(3, "orders.close()", orders);
    exchange.runOut();
  }

  /** It imports the notes of a receipt that paid dollars. */
  private Receipt forgery() {
    banking();
    List<Name> notes =
        exchange.receipts.get(1).namesAndNotes().stream()
            .filter(it -> it.label().startsWith("moves "))
            .toList();
    assertThat(notes).hasSize(2);
    Imports any = Imports.NONE.orLookup(_ -> Optional.of(ChannelType.PLAIN));
    CheckedCut.Entry entry =
        exchange.deploy(
            3,
            Prover.prove("import a\nimport b\nNil", Options.DEFAULT.withImports(any))
                .orThrow()
                .program(),
            it ->
                it.importing(new Import(notes.get(0), Hash.ZERO))
                    .importing(new Import(notes.get(1), Hash.ZERO)));
    exchange.cut(entry);
    exchange.settle();
    return exchange.answer(entry);
  }

  private static Exchange auction(Exchange at) {
    CheckedCut.Entry lot = at.auction("lot", 5_000);
    at.cut(lot);
    at.cut(at.bid(1, "lot", lot, 10));
    at.cut(at.bid(2, "lot", lot, 25));
    at.runOut();
    return at;
  }

  private static Exchange older() {
    Edition fifth =
        Arrays.stream(Edition.values()).filter(it -> !it.has(Gate.since(6))).toList().getLast();
    return new Exchange(fifth, Budget.DEFAULT, Exchange.FUEL, Tariff.DEVELOPMENT);
  }

  private static String to(int user) {
    return "\"%s\".toAddress()".formatted(TextForm.ADDRESS.format(Exchange.wallet(user).address()));
  }

  private long sum(Item.Kind kind) {
    return exchange.receipts.stream()
        .flatMap(it -> it.items().stream())
        .filter(it -> it.kind() == kind)
        .mapToLong(Item::amount)
        .sum();
  }

  private List<String> linesOf(String start) {
    return exchange.receipts.stream()
        .flatMap(it -> lines(it).stream())
        .filter(it -> it.startsWith(start))
        .toList();
  }

  private static List<String> lines(Receipt receipt) {
    return receipt.items().stream()
        .map(
            it ->
                "%s %s %s%d%s"
                    .formatted(
                        nameOf(it.purse()),
                        word(it),
                        it.asset().equals(Movements.TOKEN) ? "" : "$",
                        it.amount(),
                        it.counterparty() == null ? "" : " " + nameOf(it.counterparty())))
        .toList();
  }

  private static String word(Item item) {
    return item.kind().name().toLowerCase(Locale.ROOT);
  }

  private static String nameOf(Hash purse) {
    for (int user = 0; user < Exchange.USERS; user++) {
      if (purse.equals(Exchange.main(user).address())) {
        return "f" + user;
      } else if (purse.equals(Exchange.wallet(user).address())) {
        return "w" + user;
      }
    }
    return "other";
  }
}

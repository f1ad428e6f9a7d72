package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.kernel.Tariff;
import tollgate.kernel.service.AssetAccount;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.ServiceLimits;
import tollgate.machine.Budget;
import tollgate.machine.CutSize;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Amount;
import tollgate.protocol.AssetFlow;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;
import tollgate.protocol.Topics;
import tollgate.runtime.storage.Family;
import tollgate.state.ServiceStory.Published;

/** After each cut here, every asset is counted again, and a restored copy must agree. */
class AssetsTest {
  private static final String MEMBERS =
      """
      freezable asset dollar
      method issue(to: Address, amount: Nat) { deposit(mint(dollar, amount), to) }
      method redeem(pay: Stack<dollar>) { burn(pay) }
      method block(who: Address, on: Bool) { freeze(dollar, who, on) }
      """;

  private static final String VAULT =
      """
      ends by 1010000 to owner {
        table kept: Address -> Stack<usd>
        method keep(pay: Stack<usd>) { kept.put(caller(), pay) }
        method pool(pay: Stack<usd>) { kept.put(self(), rehome(pay, self())) }
        method send(from: Address, to: Address) { refund(rehome(kept.take(from) else abort "none", to)) }
        method fetch(from: Address): Stack<usd> { return kept.take(from) else abort "none" }
        private method release(pay: Stack<usd>, to: Address) { deposit(pay, to) else { emit(count(pay)); refund(pay) } }
        method later(pay: Stack<usd>, to: Address, ms: Int) { release(pay, to) at ms }
        method close() { endAt(now()) }
      }""";

  private Exchange exchange;
  private ServiceStory story;
  private Published bank;
  private Hash usd;

  AssetsTest() {
    beginUnder(Edition.NEWEST);
  }

  private void beginUnder(Edition edition) {
    exchange = new Exchange(edition, Budget.DEFAULT, Exchange.FUEL, Tariff.DEVELOPMENT);
    story = new ServiceStory(exchange);
    bank = story.deploy("bank", "ends never {\n" + MEMBERS + "}");
    usd = story.name("usd", dollarOf(bank));
  }

  @Test
  void aFullLedgerRunsACallThatEmptiesAsManyAccountsAsItOpens() {
    Exchange small = new Exchange(Budget.DEFAULT, Exchange.FUEL, new Tariff(1, 128 << 10));
    ServiceStory full = new ServiceStory(small);
    Published escrow =
        full.deploy(
            "escrow",
            """
            ends never {
              asset coin
              cell pot: Stack<coin>
              cell last: Nat
              table notes: Nat -> Nat
              method fill() { last += 1; notes.put(last, 0) }
              method keep() { pot = rehome(mint(coin, 9), caller()) }
              method release() { deposit(pot, caller()) }
            }""");
    full.call(1, "escrow.keep()", escrow);
    small.cutOf(
        List.of(Stream.generate(() -> full.block(3, "escrow.fill()", escrow)).limit(512).toList()));
    CheckedCut.Entry release = full.block(2, "escrow.release()", escrow);
    CheckedCut.Entry refill = full.block(1, "escrow.keep()", escrow);
    small.cut(release, refill);

    assertThat(small.fate(release)).isEqualTo("EXECUTED");
    assertThat(Exchange.faults(small.answer(refill))).containsExactly("no-room");
  }

  @Test
  void anAssetIsMintedPaidAndBurntAndItsAccountsGoWithTheirDeposits() {
    Hash fuel = Exchange.main(0).address();
    long held = exchange.ledger.held(fuel);
    long kept = exchange.ledger.keptBytes();
    Amount issuer = new Amount(exchange.ledger.asset(usd).orElseThrow().issuerAddress(), 0);
    assertThat(issue(1, 100).movements().assets())
        .containsExactly(new AssetFlow(usd, List.of(), List.of(issuer, amount(1, 100)), 100, 0));
    assertThat(exchange.ledger.held(fuel)).as("one account's deposit").isEqualTo(held + 1);

    story.run(pay(1, 2, 30));
    assertThat(dollars(1, 2)).containsExactly(70L, 30L);
    assertThat(List.of(exchange.money(1), exchange.money(2))).containsOnly(Exchange.MONEY);
    assertThat(exchange.ledger.accounts(wallet(2), Hash.ZERO, 9))
        .containsExactly(
            new AssetAccount(usd, wallet(2), 30, 0, false, Exchange.main(1).address()));

    Receipt burnt = story.call(1, "bank.redeem(draw<usd>(wallet, 70))", bank);
    assertThat(burnt.movements().assets())
        .containsExactly(new AssetFlow(usd, List.of(amount(1, 70)), List.of(amount(1, 0)), 0, 70));
    assertThat(burnt.movements().credits()).contains(new Amount(fuel, 1));
    assertThat(supply()).isEqualTo(30);

    story.call(2, "bank.redeem(draw<usd>(wallet, 30))", bank);
    assertThat(exchange.ledger.accounts(wallet(2), Hash.ZERO, 9)).isEmpty();
    assertThat(exchange.ledger.keptBytes()).isEqualTo(kept);
    assertThat(Family.ASSET_ACCOUNT.ordinal()).isEqualTo(AssetAccount.FAMILY);
  }

  @Test
  void aJointOverdraftIsRefusedAndNeverRuns() {
    issue(1, 100);
    CheckedCut.Entry first = pay(1, 2, 60);
    CheckedCut.Entry second = pay(1, 3, 60);
    exchange.cut(first, second);
    exchange.settle();

    assertThat(dollars(1, 2, 3)).containsExactly(40L, 60L, 0L);
    assertThat(exchange.answer(second).refusal())
        .isEqualTo(new Refusal.ShortOfAsset(usd, wallet(1), 60, 40, 0));
    assertThat(exchange.answer(second).reductions()).isZero();
    String twice = "let a = draw<usd>(wallet, 21); refund(join(a, draw<usd>(wallet, 20), wallet))";
    assertThat(story.call(1, twice).refusal())
        .isEqualTo(new Refusal.ShortOfAsset(usd, wallet(1), 41, 40, 0));
  }

  @Test
  void eachAccountThatACallDrawsOnWeighsInItsCut() {
    String draws = "refund(draw<usd>(wallet, 1))\n".repeat(16);
    int most = CutSize.ONE_CORE.deploymentsMax() / 5;
    issue(1, 100_000);
    Applied applied =
        exchange.cutOf(
            List.of(Stream.generate(() -> story.block(1, draws)).limit(most + 9).toList()));
    assertThat(applied.receipts()).filteredOn(it -> !it.isQueued()).hasSizeBetween(most - 9, most);
  }

  @Test
  void tokensPaidToAnAccountsKeyAreNotItsBalance() {
    String key = text(AssetAccount.recordKey(usd, wallet(1)));
    story.call(1, "deposit(draw(wallet, 500), %s)".formatted(key));
    assertThat(story.run(pay(1, 2, 1)).refusal()).isInstanceOf(Refusal.ShortOfAsset.class);
  }

  @Test
  void anAbortUndoesMintsFreezesAndDraws() {
    issue(1, 100);
    Receipt aborted =
        story.call(
            1,
            """
            bank.issue(%s, 5); bank.block(wallet, true); bank.redeem(draw<usd>(wallet, 40))
            require now() < 0"""
                .formatted(to(2)),
            bank);

    assertThat(aborted.movements().assets())
        .containsExactly(new AssetFlow(usd, List.of(amount(1, 40)), List.of(amount(1, 40)), 0, 0));
    assertThat(supply()).isEqualTo(100);
    assertThat(story.run(pay(1, 3, 100)).status()).isEqualTo(Receipt.Status.EXECUTED);
    assertThat(dollars(1, 2, 3)).containsExactly(0L, 0L, 100L);
  }

  @Test
  void theSupplyStopsAtItsLimit() {
    issue(1, ServiceLimits.SUPPLY_MAX - 1);
    assertThat(Exchange.faults(issue(2, 2))).containsExactly("out-of-range");
    assertThat(Exchange.faults(issue(2, Long.MAX_VALUE))).containsExactly("out-of-range");
    issue(1, 1);
    story.run(pay(1, 2, ServiceLimits.SUPPLY_MAX));
    assertThat(dollars(2)).containsExactly(supply()).containsExactly(ServiceLimits.SUPPLY_MAX);
  }

  @Test
  void anotherIssuersAssetOfTheSameNameIsAnotherAsset() {
    Published forger = story.deploy("forger", "ends never {\n" + MEMBERS + "}");
    story.name("fake", dollarOf(forger));
    story.call(1, "forger.issue(wallet, 50)", forger);

    assertThat(dollars(1)).containsExactly(0L);
    assertThat(Exchange.faults(story.call(1, "bank.redeem(draw<fake>(wallet, 50))", bank)))
        .containsExactly("wrong-type");
  }

  @Test
  void aFreezeHoldsFromTheNextCutUntilTheThaw() {
    issue(1, 100);
    issue(2, 100);
    exchange.cut(block(1, true), pay(1, 3, 10), pay(2, 1, 1));
    assertThat(dollars(1, 2, 3)).containsExactly(91L, 99L, 10L);

    assertThat(story.run(pay(1, 3, 10)).refusal()).isEqualTo(new Refusal.Frozen(usd, wallet(1)));
    assertThat(Exchange.faults(story.run(pay(2, 1, 1)))).containsExactly("frozen");
    assertThat(Exchange.faults(issue(1, 1))).containsExactly("frozen");
    assertThat(story.run(exchange.transfer(1, 2, 5)).status()).isEqualTo(Receipt.Status.EXECUTED);

    CheckedCut.Entry tooSoon = pay(1, 3, 1);
    exchange.cut(block(1, false), tooSoon);
    assertThat(exchange.fate(tooSoon)).isEqualTo("frozen");
    story.run(pay(1, 3, 91));
    assertThat(dollars(1, 2, 3)).containsExactly(0L, 99L, 101L);
  }

  @Test
  void aFreezeAndAThawAreInTheHistoryOfTheirAddress() {
    for (String word : List.of("frozen", "thawed")) {
      Receipt receipt = story.run(block(4, word.equals("frozen")));
      assertThat(Topics.of(receipt)).contains(wallet(4));
      assertThat(receipt.effects().events())
          .singleElement()
          .satisfies(it -> assertThat(it.value()).contains(word, "" + usd, "" + wallet(4)));
    }
  }

  @Test
  void anIssuerThatHasFrozenItselfMintsNothing() {
    story.call(0, "bank.block(address(bank), true)", bank);
    assertThat(Exchange.faults(story.call(0, "bank.issue(address(bank), 1)", bank)))
        .containsExactly("frozen");
  }

  @Test
  void anAddressWithNothingIsFrozenForADeposit() {
    long kept = exchange.ledger.keptBytes();
    story.run(block(4, true));
    assertThat(exchange.ledger.keptBytes()).isGreaterThan(kept);
    assertThat(Exchange.faults(issue(4, 1))).containsExactly("frozen");
    exchange.cut(block(4, false), block(5, false), block(6, true), block(6, false));
    assertThat(exchange.ledger.keptBytes()).isEqualTo(kept);
  }

  @Test
  void aStackWithAFrozenHomeOnlyStaysOrGoesHome() {
    Published vault = story.deploy("vault", VAULT);
    issue(1, 100);
    story.call(1, "vault.keep(draw<usd>(wallet, 100))", vault);
    assertThat(exchange.ledger.account(usd, wallet(1)).held()).isEqualTo(100);
    story.run(block(1, true));

    for (String theft : List.of("vault.send(%s, wallet)", "refund(vault.fetch(%s))")) {
      assertThat(Exchange.faults(story.call(2, theft.formatted(to(1)), vault)))
          .containsExactly("frozen");
    }
    story.call(2, "vault.send(%s, %<s)".formatted(to(1)), vault);
    assertThat(dollars(1, 2)).containsExactly(100L, 0L);
  }

  @Test
  void aStackWithAFrozenHomeIsPledgedToNoOtherService() {
    Published vault = story.deploy("vault", VAULT);
    Published lender = story.deploy("lender", VAULT);
    issue(1, 100);
    story.call(1, "vault.keep(draw<usd>(wallet, 100))", vault);
    story.run(block(1, true));

    assertThat(Exchange.faults(story.call(1, "lender.keep(vault.fetch(wallet))", vault, lender)))
        .containsExactly("frozen");
    story.call(1, "refund(vault.fetch(wallet))", vault);
    assertThat(dollars(1)).containsExactly(100L);
  }

  @Test
  void aTimerPaysOrFallsBackAndTheEndSendsAllHomeOrToTheHeir() {
    Published vault = story.deploy("vault", VAULT);
    issue(1, 100);
    story.call(
        1,
        """
        vault.later(draw<usd>(wallet, 1), %s, 1001000); vault.later(draw<usd>(wallet, 2), %s, 1001000)
        vault.later(draw<usd>(wallet, 4), %1$s, 1009000)
        vault.keep(draw<usd>(wallet, 8)); vault.pool(draw<usd>(wallet, 16))
        deposit(draw<usd>(wallet, 32), address(vault))"""
            .formatted(to(2), to(3)),
        vault);
    story.run(block(3, true));
    exchange.nowMs = 1_002_000;
    exchange.cut();
    story.call(0, "vault.close()", vault);
    exchange.runOut();

    assertThat(dollars(0, 1, 2, 3)).containsExactly(48L, 51L, 1L, 0L);
    assertThat(exchange.ledger.asset(usd).orElseThrow().held()).isZero();
    assertThat(exchange.receipts).allMatch(it -> it.effects().faults().isEmpty());
  }

  /** Only what rules 8 have left there needs anyone to fetch it. */
  @Test
  void whatAFrozenHeirCouldNotGetAndWhatComesLateIsInTheEstate() {
    beginUnder(Edition.RULES_8);
    Published vault = story.deploy("vault", VAULT);
    var standing = exchange.ledger.published(vault.name()).orElseThrow().service().orElseThrow();
    String gift = "bank.issue(%s, 7)".formatted(text(standing.address()));
    story.call(0, gift, bank);
    story.run(block(0, true));
    exchange.runOut();
    story.call(0, gift, bank);
    exchange.runOut();
    exchange.switchRulesInNextCut();
    exchange.cut();

    String claim =
        "estate<usd>(\"%s\".hexToBytes(), %d, %s)"
            .formatted(vault.entry().authorized().id(), standing.bornAtHeight(), to(0));
    assertThat(story.call(5, claim).status()).isEqualTo(Receipt.Status.FAULTED);
    story.run(block(0, false));
    story.call(5, claim);
    assertThat(dollars(0, 5)).containsExactly(14L, 0L);
  }

  @Test
  void anAssetThatAServiceDoesNotNameGoesToItsHeirToo() {
    Published shop =
        new ServiceStory(exchange).deploy("shop", "ends by 1010000 to owner { cell sold: Nat }");
    var standing = exchange.ledger.published(shop.name()).orElseThrow().service().orElseThrow();
    story.call(0, "bank.issue(%s, 7)".formatted(text(standing.address())), bank);
    exchange.runOut();
    assertThat(dollars(0)).containsExactly(7L);
  }

  @Test
  void soDoAnyNumberOverSeveralCutsEachOnTheDepositOfWhoeverSentIt() {
    Hash shop = shopThatNamesNoAsset();
    ServiceStory others = new ServiceStory(exchange);
    List<Published> mints =
        IntStream.range(0, 700)
            .mapToObj(i -> others.draft("mint" + i, "ends never {\n" + MEMBERS + "}"))
            .toList();
    exchange.cutOf(List.of(mints.stream().map(Published::entry).toList()));
    exchange.settle();
    String issue = "%s.issue(" + text(shop) + ", 3)";
    exchange.cutOf(
        List.of(
            mints.stream().map(it -> others.block(1, issue.formatted(it.label()), it)).toList()));
    exchange.settle();
    List<Hash> assets = mints.stream().map(AssetsTest::dollarOf).toList();
    long held = exchange.ledger.held(Exchange.main(1).address());
    exchange.nowMs = 2_000_000;
    assertThat(exchange.cut().hasCarriedWork()).isTrue();
    exchange.runOut();

    Hash heir = Exchange.wallet(0).address();
    assertThat(assets).allMatch(it -> exchange.ledger.account(it, heir).balance() == 3);
    assertThat(exchange.ledger.accounts(shop, Hash.ZERO, 1)).isEmpty();
    assertThat(exchange.ledger.held(Exchange.main(1).address())).isEqualTo(held);
  }

  @Test
  void andOneThatATimerPaysItInTheCutOfItsEnd() {
    Hash shop = shopThatNamesNoAsset();
    Published vault = story.deploy("vault", VAULT.replace("1010000", "3000000"));
    issue(1, 9);
    story.call(1, "vault.later(draw<usd>(wallet, 9), %s, 1999999)".formatted(text(shop)), vault);
    exchange.nowMs = 2_000_000;
    exchange.runOut();
    assertThat(dollars(0)).containsExactly(9L);
  }

  @Test
  void aPaymentInTheCutOfTheHandoverOpensTheAccountAgain() {
    Hash shop = shopThatNamesNoAsset();
    story.call(1, "bank.issue(%s, 7)".formatted(text(shop)), bank);
    exchange.nowMs = 2_000_000;
    exchange.cut(story.block(2, "bank.issue(%s, 7)".formatted(text(shop)), bank));
    assertThat(dollars(0)).containsExactly(7L);
    assertThat(exchange.ledger.account(usd, shop).depositor())
        .isEqualTo(Exchange.main(2).address());
  }

  @Test
  void whatMustWaitNeedsOnlyTheAddressAndGoesToNoOneElse() {
    beginUnder(Edition.RULES_8);
    Hash shop = shopThatNamesNoAsset();
    story.call(0, "bank.issue(%s, 7); bank.block(wallet, true)".formatted(text(shop)), bank);
    exchange.runOut();
    story.call(0, "bank.block(wallet, false)", bank);
    exchange.switchRulesInNextCut();
    exchange.cut();
    String claim = "estate<usd>(%s, wallet)".formatted(text(shop));
    assertThat(Exchange.faults(story.call(1, claim))).containsExactly("no-right");
    assertThat(dollars(0, 1)).containsExactly(0L, 0L);

    story.call(0, claim);
    assertThat(dollars(0, 1)).containsExactly(7L, 0L);
    assertThat(exchange.ledger.accounts(shop, Hash.ZERO, 1)).isEmpty();
  }

  private Hash shopThatNamesNoAsset() {
    Published shop =
        new ServiceStory(exchange).deploy("shop", "ends by 2000000 to owner { cell sold: Nat }");
    return exchange.ledger.published(shop.name()).orElseThrow().service().orElseThrow().address();
  }

  @Test
  void thePublisherGetsOnlyTheAssetsThatAServiceDoesNotCollect() {
    Published till =
        story.deploy("till", "ends never { method sweep() { deposit(collect<usd>(), caller()) } }");
    story.call(0, "bank.issue(address(till), 5); bank.issue(address(bank), 9)", bank, till);

    assertThat(Exchange.faults(story.call(1, "till.payHeir(usd)", till)))
        .containsExactly("aborted");
    exchange.cut(
        story.block(1, "bank.payHeir(usd); till.sweep(); till.sweep()", bank, till),
        story.block(2, "bank.payHeir(usd); till.sweep()", bank, till));
    assertThat(dollars(1, 2)).containsExactly(5L, 0L);
    assertThat(exchange.ledger.account(usd, Exchange.main(0).address()).balance()).isEqualTo(9);
  }

  @Test
  void anAssetEntersNoPlainMessage() {
    Published sink =
        story.deployPlain(
            "sink",
            "new s in { publish s as \"sink\" | contract s(pay: Stack) = { deposit(pay, deployer()) } }");
    Published vault = story.deploy("vault", VAULT);
    Published clerk =
        story.deploy(
            "clerk",
            """
            ends by 1010000 to owner {
              method spend() {
                let pay = vault.fetch(caller())
                sink!(pay) else emit("no message")
              }
            }""",
            sink,
            vault);
    issue(1, 1000);
    story.call(1, "vault.keep(draw<usd>(wallet, 1000))", vault);

    assertThat(story.call(1, "clerk.spend()", clerk).effects().events())
        .extracting(it -> it.value())
        .containsExactly("\"no message\"");
    exchange.runOut();
    assertThat(dollars(0)).containsExactly(1000L);
  }

  @Test
  void anUpgradeKeepsTheAssetsAndTheirTerms() {
    String terms = "ends never upgradable by owner after 0 {\n%s}";
    Published mint = story.deploy("mint", terms.formatted(MEMBERS));
    Hash coin = dollarOf(mint);
    story.call(1, "mint.issue(wallet, 5)", mint);
    assertThat(story.successor(mint, terms.formatted(MEMBERS + "asset euro\n")).toString())
        .contains("its assets differ");

    String doubling = terms.formatted(MEMBERS.replace("dollar, amount", "dollar, 2 * amount"));
    story.post(0, mint, story.successor(mint, doubling).orThrow().program().bytes());
    exchange.runOut();
    story.call(1, "mint.issue(wallet, 5)", mint);
    assertThat(exchange.ledger.account(coin, wallet(1)).balance()).isEqualTo(15);
  }

  private Receipt issue(int user, long amount) {
    return story.call(0, "bank.issue(%s, %d)".formatted(to(user), amount), bank);
  }

  private CheckedCut.Entry block(int user, boolean isFrozen) {
    return story.block(0, "bank.block(%s, %s)".formatted(to(user), isFrozen), bank);
  }

  private CheckedCut.Entry pay(int from, int to, long amount) {
    return story.block(from, "deposit(draw<usd>(wallet, %d), %s)".formatted(amount, to(to)));
  }

  private Stream<Long> dollars(int... users) {
    return IntStream.of(users).mapToObj(it -> exchange.ledger.account(usd, wallet(it)).balance());
  }

  private long supply() {
    return exchange.ledger.asset(usd).orElseThrow().supply();
  }

  static Hash dollarOf(Published issuer) {
    return new Service.Asset("dollar", true).idIn(issuer.entry().authorized().id());
  }

  private static Amount amount(int user, long amount) {
    return new Amount(wallet(user), amount);
  }

  private static Hash wallet(int user) {
    return Exchange.wallet(user).address();
  }

  private static String to(int user) {
    return text(wallet(user));
  }

  static String text(Hash address) {
    return "\"%s\".toAddress()".formatted(TextForm.ADDRESS.format(address));
  }
}

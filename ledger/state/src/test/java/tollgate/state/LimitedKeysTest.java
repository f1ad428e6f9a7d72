package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tollgate.protocol.DevelopmentPurses.key;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;
import tollgate.crypto.PublicKey;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.SignerRecord;
import tollgate.machine.Budget;
import tollgate.protocol.EmptyBlock;
import tollgate.protocol.Import;
import tollgate.protocol.Intent;
import tollgate.protocol.KeyLimits;
import tollgate.protocol.KeyLimits.Allowance;
import tollgate.protocol.KeyLimits.Method;
import tollgate.protocol.LimitedKey;
import tollgate.protocol.Movements;
import tollgate.protocol.Owner;
import tollgate.protocol.Owners;
import tollgate.protocol.Policy;
import tollgate.protocol.Purse;
import tollgate.protocol.Receipt;
import tollgate.state.ServiceStory.Published;

/**
 * User 1's account lets a bot pay user 2, and call a till. Each cut also runs on a restored copy.
 */
class LimitedKeysTest {
  private static final int FIRM = 1;
  private static final int SHOP = 2;
  private static final long DAY_MS = 86_400_000;
  private static final PublicKey BOT = key(10).publicKey();
  private static final String PAY =
      "param to: Address, amount: Nat\npurse wallet\natomic { deposit(draw(wallet, amount), to) }";
  private static final String TILL =
      """
      ends never {
        asset dollar
        table kept: Address -> Stack
        method keep(pay: Stack) { kept.put(caller(), pay) }
        method fetch(): Stack { return kept.take(caller()) else abort "none" }
        method refuse(pay: Stack) { refund(pay); abort "no" }
        method issue(to: Address, amount: Nat) { deposit(mint(dollar, amount), to) }
        method redeem(pay: Stack<dollar>) { burn(pay) }
      }""";

  private final Exchange exchange = new Exchange(Budget.DEFAULT, Exchange.FUEL, Tariff.DEVELOPMENT);
  private final ServiceStory story = new ServiceStory(exchange);
  private final Published till = story.deploy("till", TILL);
  private Owners owners = Owners.first(key(FIRM).publicKey());
  private Owner bot = new Owner(BOT, 1);

  @Test
  void spendsAtTwoValidatorsCannotPassItTogetherAndFuelCounts() {
    allow(new Allowance(Movements.TOKEN, 500));
    CheckedCut.Entry here = pay(SHOP, 300);
    CheckedCut.Entry there = pay(SHOP, 300);
    exchange.cutOf(List.of(List.of(here), List.of(there)));
    exchange.settle();
    assertThat(Stream.of(here, there).map(exchange::fate))
        .containsExactlyInAnyOrder("EXECUTED", "no-room");
    long fuel = exchange.answer(here).reductions() + exchange.answer(there).reductions();
    assertThat(left(Movements.TOKEN)).isEqualTo(200 - fuel);
    assertThat(refusal(pay(SHOP, 200 - fuel)))
        .contains("allowance, which has " + (200 - fuel) + " left");
    exchange.nowMs += DAY_MS;
    exchange.cut();
    assertThat(story.run(pay(SHOP, 450)).status()).isEqualTo(Receipt.Status.EXECUTED);
  }

  @Test
  void tokensThatArePaidToItsMeterAddNothing() {
    allow(new Allowance(Movements.TOKEN, 100));
    Hash meter = LimitedKey.meterOf(owners.address(), bot, Movements.TOKEN);
    story.run(
        exchange.deploy(
            3, PAY, new Data.Blob(tollgate.codec.Bytes.wrap(meter.toBytes())), new Data.Int(900)));
    assertThat(refusal(pay(SHOP, 200))).contains("allowance");
  }

  @Test
  void whatAServiceGivesBackStillCountsAndAnAbortDoesNot() {
    allow(new Allowance(Movements.TOKEN, 900));
    Receipt aborted = story.run(call("till.refuse(draw(wallet, 300))"));
    assertThat(aborted.status()).isEqualTo(Receipt.Status.FAULTED);
    assertThat(left(Movements.TOKEN)).isEqualTo(900 - aborted.reductions());
    Receipt kept = story.run(call("till.keep(draw(wallet, 300))"));
    Receipt fetched = story.run(call("let pay = till.fetch(); refund(pay)"));
    assertThat(fetched.status()).isEqualTo(Receipt.Status.EXECUTED);
    assertThat(kept.charge().held()).isGreaterThan(300);
    assertThat(left(Movements.TOKEN))
        .isEqualTo(
            900
                - aborted.reductions()
                - kept.reductions()
                - kept.charge().held()
                - fetched.reductions());
  }

  @Test
  void eachAssetHasItsOwnAllowance() {
    Hash usd =
        story.name("usd", new Service.Asset("dollar", false).idIn(till.entry().authorized().id()));
    story.call(FIRM, "till.issue(wallet, 1000)", till);
    allow(new Allowance(Movements.TOKEN, 900));
    assertThat(refusal(call("till.redeem(draw<usd>(wallet, 1))")))
        .contains("of asset " + usd, "has 0 left");
    allow(new Allowance(Movements.TOKEN, 900), new Allowance(usd, 70));
    List<CheckedCut.Entry> both =
        Stream.generate(() -> call("till.redeem(draw<usd>(wallet, 40))")).limit(2).toList();
    exchange.cutOf(List.of(both.subList(0, 1), both.subList(1, 2)));
    exchange.settle();
    assertThat(both).extracting(exchange::fate).containsExactlyInAnyOrder("EXECUTED", "no-room");
    assertThat(both)
        .filteredOn(it -> exchange.fate(it).equals("no-room"))
        .extracting(exchange::reason)
        .containsExactly("over-allowance");
    assertThat(left(usd)).isEqualTo(30);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "deposit(till.fetch(), to)",
        "till.keep(till.fetch())",
        "till.keep(rehome(draw(wallet, 5), to))",
        "refund(rehome(draw(wallet, 5), to))",
        "till.keep(draw(wallet, 5)); deposit(draw(wallet, 5), to)",
        "till.issue(to, 5)",
        "deposit(draw(wallet, 5), thief)",
        "deposit(draw(wallet, 5), to); deposit(draw(wallet, 5), thief)",
        "deposit(draw(wallet, 5), if now() > 0 { thief } else { to })"
      })
  void aBlockThatDoesMoreIsRefusedAtNoCharge(String body) {
    allow(new Allowance(Movements.TOKEN, 900));
    boolean imports = body.contains("till");
    String source =
        "param to: Address, thief: Address\npurse wallet\n%satomic as wallet { %s }"
            .formatted(imports ? "import service till from \"till.rho\"\n" : "", body);
    List<Data> arguments =
        List.of(Exchange.address(Exchange.wallet(SHOP)), Exchange.address(Exchange.wallet(3)));
    assertThat(
            refusal(
                limited(
                    story.entry(
                        FIRM,
                        source,
                        arguments,
                        imports ? new Published[] {till} : new Published[0]))))
        .contains("its limited key: it");
  }

  @Test
  void itRunsNoPlainProgramPublishesNothingAndCallsNoLookalike() {
    allow(new Allowance(Movements.TOKEN, 900));
    Published copy = story.deploy("copy", TILL);
    for (CheckedCut.Entry entry :
        List.of(
            exchange.transfer(FIRM, SHOP, 5),
            exchange.deploy(FIRM, "service \"mine\" ends never { }"),
            story.block(FIRM, "copy.keep(draw(wallet, 5))", copy))) {
      assertThat(refusal(limited(entry))).contains("its limited key: it");
    }
    assertThatThrownBy(() -> new Method(Hash.ZERO, Service.UPGRADE))
        .hasMessageContaining("upgrade");
  }

  @Test
  void itPassesForNoOwnerFillsNoSeatAndTakesNoLongWindow() {
    allow(new Allowance(Movements.TOKEN, 900));
    CheckedCut.Entry empty = exchange.deploy(FIRM, EmptyBlock.PROGRAM, it -> it);
    assertThatThrownBy(
            () ->
                Resigning.with(
                    empty,
                    it ->
                        it.limitedTo(owners.name(), bot)
                            .changingTo(owners.replacedBy(1, List.of(BOT)))))
        .hasMessageContaining("changes no keys");
    Purse shared = new Purse(Policy.of(1, List.of(owners.name(), key(3).publicKey())), "");
    CheckedCut.Entry asOwner =
        Resigning.with(plainPay(SHOP, 5), it -> it.approvedBy(owners.name(), List.of(bot)));
    CheckedCut.Entry jointFuel =
        limited(
            Resigning.with(
                plainPay(SHOP, 5),
                it -> withPurses(it, List.of(owners.name()), shared, Exchange.wallet(FIRM))));
    CheckedCut.Entry jointWallet =
        limited(
            Resigning.with(
                plainPay(SHOP, 5),
                it -> withPurses(it, List.of(owners.name()), Exchange.main(FIRM), shared)));
    exchange.lifetimeMs = DAY_MS;
    assertUnauthorized(asOwner, jointFuel, jointWallet, pay(SHOP, 5));
  }

  @Test
  void itNeverWaitsForAnImportInItsOwnersPlaces() {
    allow(new Allowance(Movements.TOKEN, 900));
    Import real = new Import(till.name(), till.entry().authorized().id());
    CheckedCut.Entry underAnotherName =
        Resigning.with(
            call("till.keep(draw(wallet, 5))"),
            it -> importing(it, new Import(owners.address(), "till", real.pin())));
    String idle =
        "param to: Address\npurse wallet\nimport service till from \"till.rho\"\natomic { deposit(draw(wallet, 5), to) }";
    CheckedCut.Entry pinnedToNothing =
        Resigning.with(
            limited(
                story.entry(FIRM, idle, List.of(Exchange.address(Exchange.wallet(SHOP))), till)),
            it -> importing(it, new Import(till.name(), Hash.ofText("nothing"))));
    Published unborn = story.draft("later", TILL);
    change(
        owners.allowing(
            key(11).publicKey(),
            new KeyLimits(
                1L << 50,
                DAY_MS,
                List.of(new Allowance(Movements.TOKEN, 900)),
                false,
                List.of(),
                List.of(new Method(unborn.entry().authorized().id(), "keep")))));
    CheckedCut.Entry early =
        Resigning.with(
            story.block(FIRM, "later.keep(draw(wallet, 5))", unborn),
            it -> it.limitedTo(owners.name(), owners.limited().getLast().holder()));
    exchange.cut(underAnotherName, pinnedToNothing, early);
    assertThat(exchange.ledger.delayedCount()).isZero();
    assertThat(exchange.fate(early)).isEqualTo("import-missing");
  }

  private static Intent importing(Intent it, Import only) {
    return new Intent(
        it.domain(),
        it.window(),
        it.nonce(),
        it.program(),
        it.arguments(),
        it.signers(),
        it.purses(),
        List.of(only),
        it.clauses());
  }

  @Test
  void aSponsorsFuelIsNotCounted() {
    allow(new Allowance(Movements.TOKEN, 50));
    CheckedCut.Entry sponsored =
        limited(
            Resigning.with(
                plainPay(SHOP, 50),
                it ->
                    withPurses(
                        it,
                        List.of(owners.name(), key(3).publicKey()),
                        Exchange.main(3),
                        Exchange.wallet(FIRM))));
    assertThat(story.run(sponsored).status()).isEqualTo(Receipt.Status.EXECUTED);
    assertThat(left(Movements.TOKEN)).isZero();
  }

  @Test
  void itEndsWithItsExpiryItsRevocationOrTheOwners() {
    allow(new Allowance(Movements.TOKEN, 900));
    CheckedCut.Entry unsent = pay(SHOP, 5);
    change(owners.revoking(BOT));
    assertUnauthorized(unsent);
    allow(new Allowance(Movements.TOKEN, 900));
    assertUnauthorized(unsent);
    long used = 100 + story.run(pay(SHOP, 100)).reductions();
    change(owners.replacedBy(1, List.of(key(11).publicKey())).keepingLimitedOf(owners));
    assertThat(left(Movements.TOKEN)).isEqualTo(900 - used);
    change(owners.replacedBy(1, List.of(key(12).publicKey())));
    assertUnauthorized(pay(SHOP, 5));
    allow(new Allowance(Movements.TOKEN, 900));
    exchange.nowMs += 3 * DAY_MS;
    assertUnauthorized(pay(SHOP, 5));
  }

  @Test
  void limitsCannotBeWidenedUnderAnOldSerial() {
    allow(new Allowance(Movements.TOKEN, 900));
    KeyLimits wide = new KeyLimits(1L << 50, 1, List.of(), true, List.of(), List.of());
    assertUnauthorized(
        changing(
            new Owners(
                owners.name(),
                2,
                1,
                owners.keys(),
                List.of(new LimitedKey(bot, wide)),
                Optional.empty())));
  }

  @Test
  void theRecordIsPaidForOnceAtItsLargest() {
    List<Hash> payees = IntStream.range(0, 12).mapToObj(it -> Hash.ofText("payee " + it)).toList();
    KeyLimits limits =
        new KeyLimits(
            1L << 50,
            DAY_MS,
            List.of(new Allowance(Movements.TOKEN, 1L << 62)),
            false,
            payees,
            List.of());
    long held = 0;
    for (int i = 0; i < Owners.LIMITED_MAX; i++) {
      held += change(owners.allowing(key(100 + i).publicKey(), limits)).charge().held();
    }
    byte[] record = exchange.ledger.proveOwners(owners.address()).record().array();
    assertThat(held)
        .isEqualTo(SignerRecord.of(record).units())
        .isGreaterThanOrEqualTo(Tariff.units(record.length));
    assertThat(change(owners.revoking(key(100).publicKey())).surcharge().deposit()).isZero();
    assertThat(change(owners.allowing(BOT, limits)).charge().held()).isZero();
  }

  private static Intent withPurses(Intent it, List<PublicKey> signers, Purse... purses) {
    return new Intent(
        it.domain(),
        it.window(),
        it.nonce(),
        it.program(),
        it.arguments(),
        signers,
        List.of(purses),
        it.imports(),
        it.clauses());
  }

  private void allow(Allowance... allowances) {
    Hash service = till.entry().authorized().id();
    List<Method> methods =
        Stream.of("keep", "fetch", "refuse", "redeem").map(it -> new Method(service, it)).toList();
    change(
        owners.allowing(
            BOT,
            new KeyLimits(
                exchange.nowMs + 2 * DAY_MS,
                DAY_MS,
                List.of(allowances),
                false,
                List.of(Exchange.wallet(SHOP).address()),
                methods)));
    bot = owners.findLimited(BOT).orElseThrow().holder();
  }

  private CheckedCut.Entry changing(Owners next) {
    return Resigning.with(
        exchange.deploy(FIRM, EmptyBlock.PROGRAM, it -> it),
        it -> it.approvedBy(owners.name(), owners.keys()).changingTo(next));
  }

  private Receipt change(Owners next) {
    Receipt receipt = story.run(changing(next));
    assertThat(receipt.status()).isEqualTo(Receipt.Status.EXECUTED);
    owners = next;
    return receipt;
  }

  private CheckedCut.Entry plainPay(int to, long amount) {
    return exchange.deploy(FIRM, PAY, Exchange.address(Exchange.wallet(to)), new Data.Int(amount));
  }

  private CheckedCut.Entry pay(int to, long amount) {
    return limited(plainPay(to, amount));
  }

  private CheckedCut.Entry call(String body) {
    return limited(story.block(FIRM, body, till));
  }

  private CheckedCut.Entry limited(CheckedCut.Entry entry) {
    return Resigning.with(entry, it -> it.limitedTo(owners.name(), bot));
  }

  private long left(Hash asset) {
    SignerRecord record =
        SignerRecord.of(exchange.ledger.proveOwners(owners.address()).record().array());
    return Owners.in(record).findLimited(BOT).orElseThrow().left(asset, record, exchange.nowMs);
  }

  private String refusal(CheckedCut.Entry entry) {
    Receipt receipt = story.run(entry);
    assertThat(receipt.movements().debits()).isEmpty();
    return Objects.requireNonNull(receipt.refusal()).message();
  }

  private void assertUnauthorized(CheckedCut.Entry... entries) {
    assertThat(exchange.cut(entries).dropped())
        .extracting(Dropped::reason)
        .hasSize(entries.length)
        .containsOnly(Dropped.Reason.UNAUTHORIZED);
  }
}

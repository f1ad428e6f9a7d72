package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.AssetsTest.text;
import static tollgate.state.Exchange.MONEY;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.machine.Budget;
import tollgate.protocol.Purse;
import tollgate.state.ServiceStory.Published;

/** Money that comes home to a service after it has gone reaches its heir, unasked. */
class EstatesTest {
  private static final String KEEPER =
      """
      ends by 3_000_000 to owner {
        table kept: Nat -> Stack<%1$s>
        method keep(key: Nat, pay: Stack<%1$s>, home: Address) { kept.put(key, rehome(pay, home)) }
        method drop(key: Nat) { refund(kept.take(key) else abort "none") }
      }""";
  private static final Hash STRANGER = Exchange.wallet(77).address();

  private final Exchange exchange = new Exchange(Budget.DEFAULT);
  private final ServiceStory story = new ServiceStory(exchange);
  private final Published bank =
      story.deploy(
          "bank",
          """
          ends never {
            asset dollar
            method issue(to: Address, amount: Nat) { deposit(mint(dollar, amount), to) }
          }""");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tokensThatAnotherServiceHolds(boolean isHeirNew) {
    Hash heir = isHeirNew ? STRANGER : Exchange.wallet(3).address();
    Hash stall = serviceEndingAt(2_000_000, "stall", heir);
    Published keeper = story.deploy("keeper", KEEPER.formatted("token"));
    story.call(1, keep(1, "draw(wallet, 30)", stall), keeper);
    story.call(1, keep(2, "draw(wallet, 40)", stall), keeper);
    long before = exchange.ledger.balance(heir);
    passTo(2_500_000);

    story.call(1, "keeper.drop(1)", keeper);
    exchange.cut();
    assertThat(exchange.ledger.balance(heir)).isEqualTo(before + 30);
    exchange.runOut();
    assertThat(exchange.ledger.balance(heir)).isEqualTo(before + 70);
    assertThat(exchange.ledger.balance(stall)).isZero();
  }

  @Test
  void anHeirWhosePurseGoesAfterEachPartGetsTheNext() {
    Purse heir = Exchange.wallet(3);
    story.run(exchange.transfer(3, 4, MONEY));
    Hash stall = serviceEndingAt(2_000_000, "stall", heir.address());
    Published keeper = story.deploy("keeper", KEEPER.formatted("token"));
    for (int part = 1; part <= 3; part++) {
      story.call(1, keep(part, "draw(wallet, 30)", stall), keeper);
    }
    passTo(2_500_000);

    for (int part = 1; part <= 3; part++) {
      story.call(1, "keeper.drop(%d)".formatted(part), keeper);
      exchange.cut();
      assertThat(exchange.money(3)).as("part %d", part).isEqualTo(30);
      story.run(exchange.transfer(3, 4, 30));
    }
    assertThat(exchange.ledger.balance(stall)).isZero();
  }

  @Test
  void andOfAnAssetWhoseAccountGoesItGetsAllWithTheLast() {
    Hash heir = Exchange.wallet(3).address();
    Hash stall = serviceEndingAt(2_000_000, "stall", heir);
    Hash usd = story.name("usd", AssetsTest.dollarOf(bank));
    Published keeper = story.deploy("keeper", KEEPER.formatted("usd"));
    story.call(3, "bank.issue(wallet, 1)", bank);
    story.call(1, "bank.issue(wallet, 90)", bank);
    for (int part = 1; part <= 3; part++) {
      story.call(1, keep(part, "draw<usd>(wallet, 30)", stall), keeper);
    }
    passTo(2_500_000);
    story.call(1, "keeper.drop(1)", keeper);
    exchange.cut();
    story.call(3, "deposit(draw<usd>(wallet, 31), %s)".formatted(text(STRANGER)));
    assertThat(exchange.ledger.accounts(heir, Hash.ZERO, 1)).isEmpty();

    story.call(1, "keeper.drop(2)", keeper);
    exchange.runOut();
    assertThat(exchange.ledger.account(usd, heir).balance()).isEqualTo(60);
  }

  @Test
  void thePublishersDepositComesBackAfterThem() {
    long held = exchange.ledger.held(Exchange.main(0).address());
    Hash stall = serviceEndingAt(2_000_000, "stall", Exchange.wallet(3).address());
    Published keeper = story.deploy("keeper", KEEPER.formatted("token"));
    story.call(1, keep(1, "draw(wallet, 30)", stall), keeper);
    exchange.runOut();

    assertThat(exchange.money(3)).isEqualTo(MONEY + 30);
    assertThat(exchange.ledger.held(Exchange.main(0).address())).isEqualTo(held);
  }

  @Test
  void tokensThatAPlainContractHolds() {
    Hash stall = serviceEndingAt(2_000_000, "stall", Exchange.wallet(3).address());
    story.run(
        story.entry(
            1,
            """
            purse wallet
            new box, bell in {
              box!(rehome(draw(wallet, 30), %s)) |
              bell!() at 2500000 |
              for (<- bell) { for (pay: Stack <- box) { Nil } }
            }"""
                .formatted(text(stall))));
    exchange.runOut();

    assertThat(exchange.money(3)).isEqualTo(MONEY + 30);
  }

  @Test
  void anAssetOfWhichTheHeirHasNoAccount() {
    Hash stall = serviceEndingAt(2_000_000, "stall", STRANGER);
    Hash usd = story.name("usd", AssetsTest.dollarOf(bank));
    Published keeper = story.deploy("keeper", KEEPER.formatted("usd"));
    story.call(0, "bank.issue(%s, 5)".formatted(text(stall)), bank);
    story.call(1, "bank.issue(wallet, 30)", bank);
    story.call(1, keep(1, "draw<usd>(wallet, 30)", stall), keeper);
    exchange.runOut();

    assertThat(exchange.ledger.account(usd, STRANGER).balance()).isEqualTo(35);
    assertThat(exchange.ledger.accounts(stall, Hash.ZERO, 1)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1_500_000, 2_000_000, 2_000_001})
  void whatAnEndedHeirInheritsGoesToItsOwnHeir(long firstEndMs) {
    Hash parent = serviceEndingAt(firstEndMs, "parent", STRANGER);
    String child = text(serviceEndingAt(2_000_000, "child", parent));
    story.call(1, "bank.issue(%1$s, 5); deposit(draw(wallet, 9), %1$s)".formatted(child), bank);
    exchange.runOut();

    assertThat(exchange.ledger.account(AssetsTest.dollarOf(bank), STRANGER).balance()).isEqualTo(5);
    assertThat(exchange.ledger.balance(STRANGER)).isEqualTo(9);
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 9, 20})
  void andSoOnThroughAnyNumberOfEndedHeirs(int count) {
    Hash heir = STRANGER;
    for (int i = 0; i < count; i++) {
      heir = serviceEndingAt(1_500_000, "heir" + i, heir);
    }
    String child = text(serviceEndingAt(2_000_000, "child", heir));
    story.call(1, "bank.issue(%1$s, 5); deposit(draw(wallet, 9), %1$s)".formatted(child), bank);
    exchange.runOut();

    assertThat(exchange.ledger.account(AssetsTest.dollarOf(bank), STRANGER).balance()).isEqualTo(5);
    assertThat(exchange.ledger.balance(STRANGER)).isEqualTo(9);
  }

  @Test
  void aLaterPaymentNeedsOnlyTheAddressAndTheHeir() {
    String stall = text(serviceEndingAt(2_000_000, "stall", Exchange.wallet(3).address()));
    exchange.runOut();
    story.call(1, "deposit(draw(wallet, 9), %s)".formatted(stall));
    String claim = "estate(%s, wallet)".formatted(stall);

    assertThat(Exchange.faults(story.call(2, claim))).containsExactly("no-right");
    story.call(3, claim);
    assertThat(exchange.money(3)).isEqualTo(MONEY + 9);
  }

  private void passTo(long timeMs) {
    exchange.nowMs = timeMs;
    while (exchange.cut().hasCarriedWork()
        || exchange.ledger.nextTimerMs().orElseThrow() < timeMs + 1000) {
      exchange.nowMs++;
    }
  }

  private Hash serviceEndingAt(long endMs, String label, Hash heir) {
    String source =
        "param heir: Address\nservice \"%s\" ends by %d to heir { cell sold: Nat }"
            .formatted(label, endMs);
    var entry = story.entry(0, source, List.of(new Data.Blob(Bytes.wrap(heir.toBytes()))));
    story.run(entry);
    var published = exchange.ledger.published(new Published(label, entry).name()).orElseThrow();
    return published.service().orElseThrow().address();
  }

  private static String keep(int key, String pay, Hash home) {
    return "keeper.keep(%d, %s, %s)".formatted(key, pay, text(home));
  }
}

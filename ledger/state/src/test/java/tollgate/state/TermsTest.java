package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Name;

/** What a contract's signers signed is in the state for as long as the contract is. */
class TermsTest {
  private static final long DAY_MS = 86_400_000;
  private static final String DESK =
      "param note: String\nnew c in { publish c | contract c() = { retire() } }";

  private final Exchange exchange = new Exchange(Budget.DEFAULT);

  @Test
  void termsOutliveTheTableOfProgramsAndGoWithTheirContract() {
    CheckedCut.Entry auction = exchange.auction("7", DAY_MS);
    Hash id = auction.authorized().id();
    Hash program = auction.attached().hash();
    exchange.cut(auction);
    exchange.nowMs += DAY_MS / 2;
    exchange.cut();

    Ledger fromSnapshot = exchange.restored();
    assertThat(fromSnapshot.program(program)).isEmpty();
    assertThat(fromSnapshot.storedProgram(program)).contains(auction.attached());
    assertThat(fromSnapshot.intent(id)).contains(auction.authorized().deployment().intent());

    exchange.runOut();
    assertThat(exchange.ledger.intent(id)).isEmpty();
    assertThat(exchange.ledger.storedProgram(program)).isEmpty();
    assertThat(exchange.ledger.checkpoint().supply().held()).isZero();
  }

  @Test
  void aDeploymentThatLeavesNoCodeKeepsNoTerms() {
    CheckedCut.Entry auction = exchange.auction("7", DAY_MS);
    CheckedCut.Entry bid = exchange.bid(1, "7", auction, 5);
    CheckedCut.Entry transfer = exchange.transfer(2, 3, 5);
    exchange.dryRun(auction);
    assertThat(exchange.ledger.intent(auction.authorized().id())).isEmpty();
    exchange.cut(auction);
    exchange.cut(bid, transfer);

    assertThat(exchange.fate(bid)).isEqualTo("EXECUTED");
    assertThat(exchange.ledger.intent(bid.authorized().id())).isEmpty();
    assertThat(exchange.ledger.intent(transfer.authorized().id())).isEmpty();
  }

  @Test
  void anArgumentThatNoTermHoldsIsPaidForAllTheSame() {
    CheckedCut.Entry small = exchange.deploy(1, DESK, new Data.Text(""));
    CheckedCut.Entry large =
        exchange.deploy(2, DESK, new Data.Text("x".repeat(200 * Tariff.UNIT_BYTES)));
    exchange.cut(small, large);

    assertThat(exchange.answer(large).charge().held() - exchange.answer(small).charge().held())
        .isEqualTo(200);
    assertThat(exchange.ledger.storageUse().orElseThrow().unpaidBytes()).isZero();
    assertThat(exchange.ledger.intent(large.authorized().id()))
        .contains(large.authorized().deployment().intent());

    exchange.cut(exchange.callOf(3, "import c\nc!()", large, "c"));
    exchange.runOut();
    assertThat(exchange.ledger.held(Exchange.main(2).address())).isZero();
  }

  @Test
  void aContractOfRules5ShowsItsSignersAndProgramAndStillEnds() {
    Exchange old = new Exchange(Edition.RULES_5, Budget.DEFAULT, Exchange.FUEL, Tariff.DEVELOPMENT);
    CheckedCut.Entry auction = old.auction("7", DAY_MS);
    old.cut(auction);
    old.switchRules();

    Hash seller = Exchange.main(0).address();
    assertThat(old.ledger.intent(auction.authorized().id())).isEmpty();
    assertThat(old.ledger.storedProgram(auction.attached().hash())).isPresent();
    assertThat(old.ledger.published(new Name(seller, "bid/7")).orElseThrow().signers())
        .containsExactly(seller);
    old.runOut();
    assertThat(old.ledger.checkpoint().supply().held()).isZero();
  }

  @Test
  void aNameTellsItsLatestUpgrade() {
    String body =
        "contract save(@money: Stack) keeps pot = { for (@all: Stack <- pot) { pot!(join(all, money)) } }";
    CheckedCut.Entry bank =
        exchange.deploy(
            2, "new save, pot in { publish save | pot!(()) | upgradable<40> " + body + " }");
    Name save = new Name(Exchange.main(2).address(), "save");
    exchange.cut(bank);
    exchange.cut(exchange.callOf(3, "import save\nupgrade " + body, bank, "save"));
    assertThat(exchange.ledger.published(save).orElseThrow().upgrade()).isEmpty();

    for (int i = 0; i < 2; i++) {
      CheckedCut.Entry upgrade = exchange.callOf(2, "import save\nupgrade " + body, bank, "save");
      exchange.cut(upgrade);
      assertThat(exchange.ledger.published(save).orElseThrow().upgrade())
          .contains(upgrade.authorized().id());
      assertThat(exchange.ledger.intent(upgrade.authorized().id())).isPresent();
    }
  }

  @Test
  void aHashThatNamesAnotherKindOfRecordIsNoProgram() {
    exchange.cut(exchange.auction("7", DAY_MS));

    assertThat(exchange.ledger.storedProgram(new Hash(0, 0, 0, -1))).isEmpty();
  }
}

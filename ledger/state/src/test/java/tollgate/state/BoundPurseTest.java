package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.EmptyBlock;
import tollgate.protocol.Intent;
import tollgate.protocol.Owners;
import tollgate.protocol.Policy;
import tollgate.protocol.Purse;

/** No change of rules locks a purse that only one program may spend. */
class BoundPurseTest {
  private final Exchange exchange =
      new Exchange(Edition.RULES_4, Budget.DEFAULT, Exchange.FUEL, Tariff.DEVELOPMENT);

  @Test
  void aProgramWhoseMeaningRestsOnItsSourceStillSpendsItsOwnPurse() throws IOException {
    String hex = Files.readString(Path.of("src/test/resources/built/bound.hex")).strip();
    VerifiedProgram program = Checker.check(HexFormat.of().parseHex(hex)).orThrow();
    Purse bound = new Purse(Exchange.main(1).policy().onlyFor(program), "");
    String transfer = Exchange.example("transfer.rho");
    exchange.cut(exchange.deploy(1, transfer, Exchange.address(bound), new Data.Int(900)));
    exchange.switchRules();

    List<Data> arguments = List.of(Exchange.address(Exchange.wallet(2)), new Data.Int(700));
    var fromAnother = exchange.deploy(3, program, it -> it.arguments(arguments));
    var fromIt = exchange.deployFrom(bound, 1, program, it -> it.arguments(arguments));
    exchange.cut(fromAnother, fromIt);

    assertThat(Exchange.faults(exchange.answer(fromAnother))).containsExactly("no-right");
    assertThat(Exchange.faults(exchange.answer(fromIt))).isEmpty();
    assertThat(exchange.money(2)).isEqualTo(Exchange.MONEY + 700);
  }

  /** It is an owner's rescue and a theft alike: journal/bugs/old-bound-purse-takes-any-pins.md. */
  @Test
  void oneThatIsBoundToAnImportIsEmptiedThroughALaterServiceByItsPresentKeyAlone() {
    Exchange old = new Exchange(Edition.RULES_7, Budget.DEFAULT, Exchange.FUEL, Tariff.DEVELOPMENT);
    ServiceStory story = new ServiceStory(old);
    String till = "ends never { method pay(coins: Stack) { deposit(coins, owner) } }";
    ServiceStory.Published later = story.draft("till", till);
    CheckedCut.Entry like = story.block(1, "till.pay(draw(wallet, 900))", later);
    Hash program = like.authorized().deployment().intent().program();
    Purse bound = new Purse(new Policy(1, Exchange.main(1).policy().keys(), program), "");
    old.cut(
        old.deploy(
            2, Exchange.example("transfer.rho"), Exchange.address(bound), new Data.Int(900)));
    old.switchRules();
    Owners next =
        Owners.first(DevelopmentPurses.key(1).publicKey())
            .replacedBy(1, List.of(DevelopmentPurses.key(10).publicKey()));
    old.cut(
        later.entry(),
        Resigning.with(old.deploy(1, EmptyBlock.PROGRAM, it -> it), it -> it.changingTo(next)));

    CheckedCut.Entry byOldKey =
        Resigning.with(
            like,
            it ->
                Intent.builder(it.domain(), program, it.window(), it.nonce())
                    .signer(next.name())
                    .purse(Exchange.main(1))
                    .purse(bound)
                    .importing(it.imports().getFirst())
                    .build());
    old.cut(byOldKey);
    assertThat(old.ledger.balance(bound.address())).isEqualTo(900);
    old.cut(Resigning.with(byOldKey, it -> it.approvedBy(next.name(), next.keys())));
    assertThat(old.ledger.balance(bound.address())).isZero();
    assertThat(old.money(0)).isEqualTo(Exchange.MONEY + 900);
  }
}

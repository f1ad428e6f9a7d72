package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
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
}

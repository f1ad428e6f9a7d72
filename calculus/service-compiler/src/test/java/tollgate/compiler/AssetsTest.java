package tollgate.compiler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.check.Checker;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Service;

class AssetsTest {
  private static final String DOLLAR =
      """
      purse bank
      service "dollar" ends never {
        freezable asset dollar
        method issue(to: Address, amount: Nat) {
          require caller() == bank
          deposit(mint(dollar, amount), to)
        }
        method redeem(pay: Stack<dollar>) { emit(bank, (caller(), count(pay))); burn(pay) }
        method block(who: Address, on: Bool) { require caller() == bank; freeze(dollar, who, on) }
        view id(): Asset { return dollar }
      }
      """;

  private final Program issuer = ((Compilation.Compiled) Sources.compile(DOLLAR)).program();

  @Test
  void anIssuerKeepsEveryRule() {
    byte[] bytes = ProgramCodec.encode(issuer);
    assertThat(ProgramCodec.decode(bytes)).isEqualTo(issuer);
    assertThat(Checker.check(bytes).orThrow().program()).isEqualTo(issuer);
  }

  @Test
  void theCheckerDoesNotTakeTheCompilersWordForWhoIssues() {
    assertThatThrownBy(() -> Checker.price(withAssets()))
        .hasMessageContaining("nothing in its scope");
    assertThatThrownBy(() -> Checker.price(withAssets(new Service.Asset("dollar", false))))
        .hasMessageContaining("not freezable");
  }

  private Program withAssets(Service.Asset... assets) {
    Direct code = issuer.direct();
    Service was = code.service();
    Service service =
        new Service(List.of(assets), was.cells(), was.tables(), was.methods(), null, null);
    return new Program(
        issuer.header(),
        new Direct(
            code.parameters(), code.draws(), code.imports(), service, code.entry(), code.loops()),
        "");
  }
}

package tollgate.prover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tollgate.kernel.check.VerifiedProgram;

/** What the prover builds passes its check of sources, and its advice is safe to follow. */
class HonestServicesTest {
  private static final String SHOP =
      """
      purse owner
      service "shop" ends never upgradable by owner after 0 {
        cell total: Nat
        cell sales: Nat
        %s
      }""";

  private static final String NEW_CELLS =
      "cell average: Nat = total / sales %s\ncell treasury: Address = owner";

  @Test
  void noFirstValueReturnsBeforeTheOthersAreSet() {
    String source = SHOP.formatted(NEW_CELLS.formatted("else return"));

    assertThat(Prover.prove(source).toString()).contains("later cells blank");
    assertThat(upgrade("", source).toString()).contains("later cells blank");
  }

  @Test
  void theAdviceForAFirstValueThatCanFailGivesSoundCode() {
    Unproved why = (Unproved) upgrade("", SHOP.formatted(NEW_CELLS.formatted("")));

    assertThat(why.advice()).contains("`else 0`").doesNotContain("return");
    assertThat(upgrade("", SHOP.formatted(NEW_CELLS.formatted("else 0"))))
        .isInstanceOf(Proof.class);
  }

  @Test
  void aRunningServiceWithSuchAValueCanStillBeCalled() {
    String source = SHOP.formatted(NEW_CELLS.formatted("else return"));
    VerifiedProgram built =
        Prover.prove(source, Options.DEFAULT.allowingFaults()).orThrow().program();

    assertThat(SourceCheck.of(built, Imports.NONE)).isEqualTo(SourceCheck.MATCHES);
    assertThat(Inspection.objectionToBuilt(built, Map.of())).isEmpty();
  }

  @Test
  void anUpgradeOfAServiceWhoseTimerMayAbortHasATrueSource() {
    String timer =
        "private method remind() { sales += 1 }\nmethod later() { try remind() at now() + 1000 }";
    String next = SHOP.formatted(timer + "\ncell added: Nat = 1\nview all(): Nat { return total }");
    VerifiedProgram built = upgrade(timer, next).orThrow().program();

    assertThat(SourceCheck.ofUpgrade(built, Imports.NONE, _ -> true))
        .isEqualTo(SourceCheck.MATCHES);
    assertThat(Inspection.objectionToBuilt(built, Map.of())).isEmpty();
  }

  @Test
  void soHasOneWhoseImportsFileGivesOtherCostsThanTheLedger() {
    String rates = SHOP.formatted("view rate(): Nat { return %s }");
    String edited = rates.formatted("toNat(total / 2 + sales / 2) else 0");
    VerifiedProgram running =
        upgrade("view rate(): Nat { return total }", edited).orThrow().program();
    String escrow =
        """
        purse owner
        import service shop from "shop.rho"
        service "escrow" ends never upgradable by owner after 0 {
          view fee(): Nat { return shop.rate() }
          %s
        }""";
    Options files = Options.DEFAULT.withImports(Imports.fromSources(_ -> edited));
    VerifiedProgram first = Prover.prove(escrow.formatted(""), files).orThrow().program();
    VerifiedProgram second =
        Prover.proveUpgrade(
                escrow.formatted("view one(): Nat { return 1 }"), files, first.program())
            .orThrow()
            .program();
    Imports ledger = Imports.NONE.withPublishers(_ -> Optional.of(running));

    assertThat(SourceCheck.of(first, ledger)).isEqualTo(SourceCheck.MATCHES);
    assertThat(SourceCheck.ofUpgrade(second, ledger, _ -> true)).isEqualTo(SourceCheck.MATCHES);
  }

  private static Attempt upgrade(String firstMembers, String next) {
    VerifiedProgram first = Prover.prove(SHOP.formatted(firstMembers)).orThrow().program();
    return Prover.proveUpgrade(next, Options.DEFAULT, first.program());
  }
}

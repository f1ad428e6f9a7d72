package tollgate.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.Domain;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Authorized;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Genesis;
import tollgate.protocol.Import;
import tollgate.protocol.Intent;
import tollgate.protocol.Window;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Prover;
import tollgate.schema.Problem;
import tollgate.state.CheckedCut;
import tollgate.state.Ledger;

class DryRunRouteTest {
  private static final Domain NETWORK = new Domain(Hash.ofText("network"), 0);
  private static final long START_MS = 1_000_000_000;
  private static final long HOUR_MS = 3_600_000;
  private static final String CALLEE = "new it in { publish it | contract it() = { Nil } }";

  private final Ledger ledger = Ledger.create(Genesis.forDevelopment(8));

  @Test
  void anIdThatHasRunIsNotForeseenForAsLongAsItsWindowLasts() {
    CheckedCut.Entry entry = entry("Nil", 24 * HOUR_MS);
    assertThat(reasonFor(entry)).isEmpty();
    cut(0, entry);
    assertThat(reasonFor(entry)).contains("judged");
    cut(23 * HOUR_MS);
    assertThat(reasonFor(entry)).contains("judged");
    cut(25 * HOUR_MS);
    cut(26 * HOUR_MS);
    assertThat(reasonFor(entry)).contains("window-closed");
  }

  @Test
  void norIsOneThatWaitsForAnImportOrWasRefused() {
    Import toCome = new Import(Calls.purse(0), "it", Hash.ofText("to come"));
    CheckedCut.Entry entry = entry("import it from \"it.rho\"\nit!()", 40_000, toCome);
    cut(0, entry);
    assertThat(reasonFor(entry)).contains("delayed");
    cut(6_000);
    assertThat(reasonFor(entry)).contains("delayed");
    cut(31_000);
    assertThat(reasonFor(entry)).contains("judged");
  }

  private Optional<String> reasonFor(CheckedCut.Entry entry) {
    return DryRunRoute.whyNotNew(entry.authorized().deployment(), ledger).map(Problem::reason);
  }

  private void cut(long afterMs, CheckedCut.Entry... entries) {
    long height = ledger.checkpoint().height() + 1;
    List<CheckedCut.Lane> lanes = List.of(new CheckedCut.Lane(0, List.of(entries)));
    ledger.apply(new CheckedCut(height, Hash.ofText("cut " + height), START_MS + afterMs, lanes));
  }

  private static CheckedCut.Entry entry(String source, long lifetimeMs, Import... imports) {
    Options options = Options.DEFAULT.withImports(Imports.fromSources(_ -> CALLEE));
    VerifiedProgram program = Prover.prove(source, options).orThrow().program();
    Intent.Builder intent =
        Intent.builder(NETWORK, program.hash(), Window.starting(START_MS, lifetimeMs), 0)
            .signer(DevelopmentPurses.key(0).publicKey())
            .purse(DevelopmentPurses.purse(0, 0));
    List.of(imports).forEach(intent::importing);
    Deployment signed =
        Deployment.unsigned(intent.build())
            .withProgram(Bytes.wrap(program.bytes()))
            .signedBy(DevelopmentPurses.key(0));
    return new CheckedCut.Entry(Authorized.check(signed, NETWORK).orThrow(), program);
  }
}

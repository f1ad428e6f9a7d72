package tollgate.rules3;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.Workers;
import tollgate.crypto.Domain;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Admitted;
import tollgate.protocol.Authorized;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Genesis;
import tollgate.protocol.Intent;
import tollgate.protocol.Window;
import tollgate.prover.Options;
import tollgate.prover.Prover;
import tollgate.rules3.machine.Budget;
import tollgate.state.Cut;
import tollgate.state.Ledger;
import tollgate.state.Rulebook;
import tollgate.state.Rules4;

class StrandedTokensTest {
  private static final Domain DOMAIN = new Domain(Hash.ofText("stranded"), 0);
  private static final Hash WALLET = DevelopmentPurses.purse(0, 1).address();

  private final Ledger ledger =
      Ledger.create(
          Genesis.forDevelopment(400), Rulebook.of(new Rules3(Budget.DEFAULT, 0), Rules4.STANDARD));

  @Test
  void whatRules3StrandedGoesHomeAtTheSwitchAndWhatIsInReachStays() {
    String ticket =
        """
        purse wallet
        new claim in { @"%s"!(*claim) | let @pay <- draw(wallet, %d) in for (<- claim) { deposit(pay, deployer()) } }
        """;
    ledger.apply(next(ticket.formatted("lost", 700), ticket.formatted("kept", 30)));
    ledger.apply(next("for (_ <- @\"lost\") { Nil }"));
    assertThat(ledger.held(WALLET)).isEqualTo(730);

    ledger.switchRulesAndApply(next(), Workers.NONE);
    assertThat(ledger.held(WALLET)).isEqualTo(30);
    assertThat(ledger.balance(WALLET)).isEqualTo(DevelopmentPurses.BALANCE - 30);
  }

  private Cut next(String... sources) {
    long height = ledger.checkpoint().height() + 1;
    List<Cut.Entry> entries = Stream.of(sources).map(StrandedTokensTest::entry).toList();
    return new Cut(height, Hash.ZERO, height, List.of(new Cut.Lane(0, entries)));
  }

  private static Cut.Entry entry(String source) {
    VerifiedProgram program = Prover.prove(source, Options.DEFAULT).orThrow().program();
    Intent.Builder intent = Intent.builder(DOMAIN, program.hash(), Window.starting(0, 60_000), 0);
    intent.signer(DevelopmentPurses.key(0).publicKey());
    for (int i = 0; i < program.program().header().purses().size(); i++) {
      intent.purse(DevelopmentPurses.purse(0, i));
    }
    Deployment deployment =
        Deployment.unsigned(intent.build())
            .signedBy(DevelopmentPurses.key(0))
            .withProgram(Bytes.wrap(program.bytes()));
    return new Cut.Entry(
        Authorized.check(deployment, DOMAIN).orThrow(), Admitted.program(deployment).orThrow());
  }
}

package tollgate.rules3;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.Workers;
import tollgate.crypto.Domain;
import tollgate.kernel.Data;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.edition.Edition;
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
import tollgate.state.CheckedCut;
import tollgate.state.GatedRules;
import tollgate.state.Ledger;
import tollgate.state.Rulebook;

class StrandedTokensTest {
  private static final Domain DOMAIN = new Domain(Hash.ofText("stranded"), 0);
  private static final Hash WALLET = DevelopmentPurses.purse(0, 1).address();
  private static final Hash OTHER = DevelopmentPurses.purse(1, 0).address();
  private static final int ROOM_BYTES = 16 << 20;

  private final Ledger ledger =
      Ledger.create(
          Genesis.forDevelopment(400),
          Rulebook.of(new Rules3(Budget.DEFAULT, 0), GatedRules.standard(Edition.RULES_4)));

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

  @Test
  void aShareIsFoundInALongPoolThatRules3Left() {
    ledger.apply(
        next(
            """
            param roomBytes: Nat
            purse wallet
            new mix, pot in {
              mix!(2500, draw(wallet, 2500), rehome(draw(payer, 2500), "%s".hexToBytes()), (), draw(payer, 900)) |
              contract mix(@n, @a, @b, @pool, @own) = {
                if (n > 0) split a at 1 into x, as_ { split b at 1 into y, bs {
                  if (n == 1000) mix!(n - 1, as_, bs, join(join(pool, own), join(x, y)), ())
                  else mix!(n - 1, as_, bs, join(pool, join(x, y)), own)
                } else { Nil } } else { Nil } else pot!(pool)
              } |
              for (@who <- @"take" & @pool <- pot) { split pool at 900 into share, rest { deposit(share, who) } else { Nil } }
            }
            """
                .formatted(OTHER)));
    for (int i = 0; i < 20; i++) {
      ledger.apply(next());
    }
    assertThat(ledger.held(WALLET)).isEqualTo(2_500);

    ledger.switchRulesAndApply(next("@\"take\"!(payer)"), Workers.NONE);
    for (int i = 0; i < 20; i++) {
      ledger.apply(next());
    }
    assertThat(ledger.balance(WALLET)).isEqualTo(DevelopmentPurses.BALANCE);
    assertThat(ledger.balance(OTHER)).isEqualTo(DevelopmentPurses.BALANCE + 2_500);
  }

  private CheckedCut next(String... sources) {
    long height = ledger.checkpoint().height() + 1;
    List<CheckedCut.Entry> entries = Stream.of(sources).map(StrandedTokensTest::entry).toList();
    return new CheckedCut(height, Hash.ZERO, height, List.of(new CheckedCut.Lane(0, entries)));
  }

  private static CheckedCut.Entry entry(String source) {
    VerifiedProgram program =
        Prover.prove(source, Options.DEFAULT.allowingFaults()).orThrow().program();
    Intent.Builder intent = Intent.builder(DOMAIN, program.hash(), Window.starting(0, 60_000), 0);
    intent.signer(DevelopmentPurses.key(0).publicKey());
    for (int i = 0; i < program.program().header().purses().size(); i++) {
      intent.purse(DevelopmentPurses.purse(0, i));
    }
    int parameters = program.program().header().parameters().size();
    intent.arguments(Collections.<Data>nCopies(parameters, new Data.Int(ROOM_BYTES)));
    Deployment deployment =
        Deployment.unsigned(intent.build())
            .signedBy(DevelopmentPurses.key(0))
            .withProgram(Bytes.wrap(program.bytes()));
    return new CheckedCut.Entry(
        Authorized.check(deployment, DOMAIN).orThrow(), Admitted.program(deployment).orThrow());
  }
}

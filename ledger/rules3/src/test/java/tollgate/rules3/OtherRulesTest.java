package tollgate.rules3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.Workers;
import tollgate.crypto.Domain;
import tollgate.kernel.Header;
import tollgate.kernel.Linear;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Authorized;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Genesis;
import tollgate.protocol.Intent;
import tollgate.protocol.Receipt;
import tollgate.protocol.Verdict;
import tollgate.protocol.Window;
import tollgate.prover.Prover;
import tollgate.state.CheckedCut;
import tollgate.state.GatedRules;
import tollgate.state.Ledger;
import tollgate.state.Rulebook;
import tollgate.state.UnsupportedRulesException;

/** How rules 3 treat what belongs to later rules, or to earlier ones. */
class OtherRulesTest {
  private static final Domain NETWORK = new Domain(Hash.ofText("test"), 0);
  private static final Genesis GENESIS = Genesis.forDevelopment(8);
  private static final Rulebook BOTH =
      Rulebook.of(Rules3.STANDARD, GatedRules.standard(Edition.RULES_4));
  private static final VerifiedProgram NEWER =
      Checker.check(
              ProgramCodec.encode(
                  new Program(
                      Header.PLAIN, Linear.of(1), Proc.NIL, "", ProgramCodec.NONLINEAR_VERSION)))
          .orThrow();

  private static CheckedCut.Entry entry(long nonce, boolean isAttached) {
    return entry(NEWER, Window.starting(0, 60_000), nonce, isAttached);
  }

  private static CheckedCut.Entry entry(
      VerifiedProgram program, Window window, long nonce, boolean isAttached) {
    Intent intent =
        Intent.builder(NETWORK, program.hash(), window, nonce)
            .signer(DevelopmentPurses.key(0).publicKey())
            .purse(DevelopmentPurses.purse(0, 0))
            .build();
    Deployment signed = Deployment.unsigned(intent).signedBy(DevelopmentPurses.key(0));
    Authorized byHash = Authorized.check(signed, NETWORK).orThrow();
    return isAttached
        ? new CheckedCut.Entry(byHash.withProgram(Bytes.wrap(program.bytes())), program)
        : new CheckedCut.Entry(byHash, null);
  }

  private static CheckedCut cut(long height, CheckedCut.Entry... entries) {
    return new CheckedCut(
        height, Hash.ZERO, 1_000, List.of(new CheckedCut.Lane(0, List.of(entries))));
  }

  @Test
  void aProgramOfALaterVersionIsAsIfItWereNotInTheCutUntilTheSwitch() {
    Ledger ledger = Ledger.create(GENESIS, BOTH);
    assertThat(ledger.rules().admit(NEWER)).isInstanceOf(Verdict.Rejected.class);
    assertThat(ledger.apply(cut(1, entry(0, true), entry(1, false))).checkpoint())
        .isEqualTo(Ledger.create(GENESIS, BOTH).apply(cut(1)).checkpoint());

    CheckedCut again = cut(2, entry(0, true), entry(1, false));
    assertThat(ledger.switchRulesAndApply(again, Workers.NONE).receipts())
        .extracting(Receipt::status)
        .containsExactly(Receipt.Status.EXECUTED, Receipt.Status.EXECUTED);
    assertThat(ledger.rules().admit(NEWER)).isInstanceOf(Verdict.Valid.class);
  }

  @Test
  void aReceiveThatOutlivedItsProgramUnderRules3IsServedAfterTheSwitchesAsBefore() {
    String source =
        "let @tip <- draw(payer, 70) in for (<- @\"done\") { deposit(tip, deployer()) | emit(1) } | retire()";
    Rulebook book =
        Rulebook.of(
            Rules3.STANDARD,
            GatedRules.standard(Edition.RULES_4),
            GatedRules.standard(Edition.RULES_5));
    for (int switches = 0; switches <= 2; switches++) {
      Ledger ledger = Ledger.create(GENESIS, book);
      ledger.apply(cut(1, entryOf(source)));
      for (int i = 0; i < switches; i++) {
        ledger.switchRulesAndApply(cut(2 + i), Workers.NONE);
      }
      Hash payer = DevelopmentPurses.purse(0, 0).address();
      assertThat(ledger.held(payer)).isGreaterThan(70);

      Receipt served =
          ledger.apply(cut(2 + switches, entryOf("@\"done\"!()"))).receipts().getFirst();
      assertThat(served.effects().events()).hasSize(1);
      ledger.apply(cut(3 + switches));
      assertThat(ledger.held(payer)).isZero();
    }
  }

  private static CheckedCut.Entry entryOf(String source) {
    return entry(Prover.prove(source).orThrow().program(), Window.starting(0, 60_000), 0, true);
  }

  @Test
  void soItIsUnderLaterRulesThatKnowOnlyTheOlderVersion() {
    Rulebook book =
        Rulebook.of(
            new GatedRules(
                Edition.RULES_4,
                tollgate.machine.Budget.DEFAULT,
                Tariff.DEVELOPMENT,
                ProgramCodec.LINEAR_VERSION));

    assertThat(
            Ledger.create(GENESIS, book)
                .apply(cut(1, entry(0, true), entry(1, false)))
                .checkpoint())
        .isEqualTo(Ledger.create(GENESIS, book).apply(cut(1)).checkpoint());
  }

  @Test
  void soIsAWindowOfOverTenMinutes() {
    VerifiedProgram old =
        Checker.check(ProgramCodec.encode(new Program(Header.PLAIN, Linear.of(1), Proc.NIL, "")))
            .orThrow();
    Window window = new Window(0, Window.BRIEF_MS_MAX + 1);
    CheckedCut.Entry entry = entry(old, window, 0, true);
    Ledger ledger = Ledger.create(GENESIS, BOTH);
    assertThat(ledger.rules().admit(new Window(0, Window.BRIEF_MS_MAX)))
        .isInstanceOf(Verdict.Valid.class);
    assertThat(ledger.rules().admit(window)).isInstanceOf(Verdict.Rejected.class);
    assertThat(ledger.apply(cut(1, entry)).checkpoint())
        .isEqualTo(Ledger.create(GENESIS, BOTH).apply(cut(1)).checkpoint());

    assertThat(ledger.switchRulesAndApply(cut(2, entry), Workers.NONE).receipts())
        .extracting(Receipt::status)
        .containsExactly(Receipt.Status.EXECUTED);
  }

  @Test
  void aStateOfLaterRulesIsRefusedWithTheRemedy() {
    Ledger ledger = Ledger.create(GENESIS, BOTH);
    ledger.switchRulesAndApply(cut(1), Workers.NONE);
    assertThatThrownBy(() -> ReplayTest.restored(ledger, Rulebook.of(Rules3.STANDARD)))
        .isInstanceOf(UnsupportedRulesException.class)
        .hasMessageContaining("a newer release");
  }

  @Test
  void aCutFromBeforeTheseRulesIsNotRunUnderThem() {
    Ledger ledger = Ledger.create(GENESIS, Rulebook.of(Rules3.from(1_001)));
    assertThatThrownBy(() -> ledger.apply(cut(1)))
        .isInstanceOf(UnsupportedRulesException.class)
        .hasMessageContaining("release 0.3.0");
    assertThat(
            Ledger.create(GENESIS, Rulebook.of(Rules3.from(1_000)))
                .apply(cut(1))
                .checkpoint()
                .height())
        .isOne();
  }
}

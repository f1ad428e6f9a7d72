package tollgate.rules3;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tollgate.codec.Workers;
import tollgate.state.Applied;
import tollgate.state.CheckedCut;
import tollgate.state.Ledger;
import tollgate.state.Rulebook;

/** The histories that releases ran, switched to the next rules half way with all that was open. */
class NextRulesTest {
  private static final int CUTS_AFTER_MAX = 300;

  @ParameterizedTest(name = "{0}")
  @MethodSource("tollgate.rules3.ReplayTest#tapes")
  void aRestoredLedgerAgreesAndEveryTokenIsAccountedFor(Path tape) {
    ReleasedHistory history = ReleasedHistory.read(tape);
    Rulebook book = history.rulebook();
    int next = Math.min(history.rules().version() + 1, book.newestVersion());
    List<CheckedCut> cuts = history.cuts();
    int half = cuts.size() / 2;
    Ledger ledger = Ledger.create(history.genesis(), book);
    cuts.subList(0, half).forEach(ledger::apply);
    Ledger restored = ReplayTest.restored(ledger, book);

    for (CheckedCut cut : cuts.subList(half, Math.min(cuts.size(), half + CUTS_AFTER_MAX))) {
      Applied applied = applyUnder(next, ledger, cut);
      assertThat(applied.checkpoint().rules()).isEqualTo(next);
      assertThat(applyUnder(next, restored, cut).checkpoint()).isEqualTo(applied.checkpoint());
      assertThat(applied.receipts())
          .flatMap(receipt -> receipt.effects().faults())
          .noneMatch(fault -> fault.code().equals("ran-dry"));
      restored = cut.height() == half + 1 ? ReplayTest.restored(ledger, book) : restored;
    }
    assertThat(ledger.census().held()).isEqualTo(ledger.checkpoint().supply().held());
  }

  private static Applied applyUnder(int rules, Ledger ledger, CheckedCut cut) {
    return ledger.rules().version() == rules
        ? ledger.apply(cut)
        : ledger.switchRulesAndApply(cut, Workers.NONE);
  }
}

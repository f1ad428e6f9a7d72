package tollgate.rules3;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tollgate.state.CheckedCut;
import tollgate.state.Ledger;
import tollgate.state.LedgerView;
import tollgate.state.Restorer;
import tollgate.state.Rulebook;

/**
 * A failure here means that code which rules 3 shares has changed a result, and that this release
 * would leave a network of 0.3.0. Keep the old behaviour for this module.
 */
class ReplayTest {
  private static final int CUTS_BETWEEN_SNAPSHOTS = 7;

  @ParameterizedTest
  @MethodSource("tollgate.rules3.ReleasedHistory#names")
  void everyCheckpointIsTheOneThatTheReleaseMade(String name) {
    ReleasedHistory history = ReleasedHistory.read(name);
    Rulebook rulebook = Rulebook.of(history.rules());
    Ledger ledger = Ledger.create(history.genesis(), rulebook);
    for (CheckedCut cut : history.cuts()) {
      if (cut.height() % CUTS_BETWEEN_SNAPSHOTS == 0) {
        ledger = restored(ledger, rulebook);
      }
      assertThat(ledger.apply(cut).checkpoint().hash().toString())
          .as("the checkpoint at height %d", cut.height())
          .isEqualTo(history.checkpoints().get((int) cut.height() - 1));
    }
    assertThat(ledger.checkpoint().receiptCount()).isGreaterThan(50);
  }

  static Ledger restored(Ledger ledger, Rulebook rulebook) {
    try (LedgerView view = ledger.view()) {
      Restorer restorer = Restorer.begin(view.checkpoint(), view.manifest());
      IntStream.range(0, view.chunkCount()).forEach(i -> restorer.add(i, view.chunk(i)));
      return restorer.finish(rulebook);
    }
  }
}

package tollgate.rules3;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tollgate.codec.Workers;
import tollgate.kernel.Tariff;
import tollgate.state.Applied;
import tollgate.state.CheckedCut;
import tollgate.state.Ledger;
import tollgate.state.LedgerView;
import tollgate.state.Restorer;
import tollgate.state.Rulebook;

/**
 * A failure here means that a result of released rules has changed, and that this release would
 * leave a network that runs them. Keep the old behaviour: for rules 3 in this module, and for later
 * ones behind a gate.
 */
class ReplayTest {
  private static final int CUTS_BETWEEN_SNAPSHOTS = 7;

  @ParameterizedTest
  @MethodSource("tollgate.rules3.ReleasedHistory#names")
  void everyCheckpointIsTheOneThatTheReleaseMade(String name) {
    assertThat(replay(ReleasedHistory.read(name)).checkpoint().receiptCount()).isGreaterThan(50);
  }

  /** {@code -Dtollgate.tapes=FOLDER} replays others than those committed. */
  static List<Path> tapes() throws IOException {
    String folder = System.getProperty("tollgate.tapes", ReleasedHistory.vectors("").toString());
    return ReleasedHistory.tapesIn(Path.of(folder)).stream()
        .filter(tape -> !tape.getParent().endsWith("rules3"))
        .toList();
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("tapes")
  void soIsEveryOneOfLaterRules(Path tape) {
    replay(ReleasedHistory.read(tape));
  }

  static List<String> switches() throws IOException {
    return Files.readAllLines(ReleasedHistory.vectors("rules4/switches.txt"));
  }

  /** A line names a history, the height of its switch, and the last checkpoint that 0.4.0 made. */
  @ParameterizedTest
  @MethodSource("switches")
  void theSwitchFromRules3GoesAsItDidInTheRelease(String line) {
    String[] words = line.split(" ", -1);
    ReleasedHistory history = ReleasedHistory.read(words[0]);
    Rulebook rulebook = Rulebook.from(4, Tariff.DEVELOPMENT).after(history.rules());
    Ledger ledger = Ledger.create(history.genesis(), rulebook);
    for (CheckedCut cut : history.cuts()) {
      if (cut.height() == Long.parseLong(words[1])) {
        ledger.switchRulesAndApply(cut, Workers.NONE);
      } else {
        ledger.apply(cut);
      }
    }
    assertThat(ledger.checkpoint().hash()).hasToString(words[2]);
  }

  private static Ledger replay(ReleasedHistory history) {
    Rulebook rulebook = history.rulebook();
    Ledger ledger = Ledger.create(history.genesis(), rulebook);
    for (CheckedCut cut : history.cuts()) {
      if (cut.height() % CUTS_BETWEEN_SNAPSHOTS == 0) {
        ledger = restored(ledger, rulebook);
      }
      Applied applied =
          cut.height() == history.switchHeight()
              ? ledger.switchRulesAndApply(cut, Workers.NONE)
              : ledger.apply(cut);
      assertThat(applied.checkpoint().hash().toString())
          .as("the checkpoint at height %d", cut.height())
          .isEqualTo(history.checkpoints().get((int) cut.height() - 1));
    }
    return ledger;
  }

  static Ledger restored(Ledger ledger, Rulebook rulebook) {
    try (LedgerView view = ledger.view()) {
      Restorer restorer = Restorer.begin(view.checkpoint(), view.manifest());
      IntStream.range(0, view.chunkCount()).forEach(i -> restorer.add(i, view.chunk(i)));
      return restorer.finish(rulebook);
    }
  }
}

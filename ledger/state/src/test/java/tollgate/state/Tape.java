package tollgate.state;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.protocol.Amount;

/**
 * Writes an {@link Exchange}'s history for {@code ReleasedHistory} to read. {@code
 * tools/record-tapes} compiles this file into the tests of each release from 0.4.0 on, so it must
 * use nothing newer.
 */
final class Tape {
  private final Path file =
      Path.of(System.getProperty("tollgate.tapes"), UUID.randomUUID() + ".txt");

  private int rules;

  Tape(int rules, Budget budget, Tariff tariff, int cutCores, List<Amount> balances) {
    this.rules = rules;
    append(
        "rules%d %d %d %d %d %d %d %d %d %d %d\n"
            .formatted(
                rules,
                budget.sliceWorkMin(),
                budget.sliceWorkMax(),
                budget.sharedWork(),
                budget.carryWork(),
                budget.timersMax(),
                budget.carriedMax(),
                budget.refillMs(),
                tariff.tokensPerUnit(),
                tariff.capacityBytes(),
                cutCores));
    balances.forEach(each -> append("purse %s %d\n".formatted(each.purse(), each.tokens())));
  }

  Applied record(CheckedCut cut, Applied applied) {
    StringBuilder text = new StringBuilder();
    for (CheckedCut.Lane lane : cut.lanes()) {
      for (CheckedCut.Entry entry : lane.entries()) {
        String hex = HexFormat.of().formatHex(entry.authorized().deployment().toBytes());
        text.append("entry %d %s\n".formatted(lane.index(), hex));
      }
    }
    String kind = applied.checkpoint().rules() == rules ? "cut" : "switch";
    rules = applied.checkpoint().rules();
    append(text + "%s %d %s\n".formatted(kind, cut.timeMs(), applied.checkpoint().hash()));
    return applied;
  }

  private void append(String text) {
    try {
      Files.writeString(file, text, CREATE, APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

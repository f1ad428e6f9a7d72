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
 * tools/record-rules4} compiles this file into release 0.4.0's tests, so it must use nothing newer.
 */
final class Tape {
  private final Path file =
      Path.of(System.getProperty("tollgate.tapes"), UUID.randomUUID() + ".txt");

  Tape(Budget budget, Tariff tariff, List<Amount> balances) {
    append(
        "rules4 %d %d %d %d %d %d %d %d %d\n"
            .formatted(
                budget.sliceWorkMin(),
                budget.sliceWorkMax(),
                budget.sharedWork(),
                budget.carryWork(),
                budget.timersMax(),
                budget.carriedMax(),
                budget.refillMs(),
                tariff.tokensPerUnit(),
                tariff.capacityBytes()));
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
    append(text + "cut %d %s\n".formatted(cut.timeMs(), applied.checkpoint().hash()));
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

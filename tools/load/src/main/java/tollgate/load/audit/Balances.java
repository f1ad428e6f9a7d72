package tollgate.load.audit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import tollgate.codec.Hash;
import tollgate.protocol.Amount;
import tollgate.protocol.Receipt;

/**
 * Replays balances. A purse is followed from its first reading, and every later reading must agree
 * with the receipts in between.
 */
final class Balances implements Check {
  private final Findings findings;
  private final Map<Hash, Long> balances = new HashMap<>();
  private final TreeMap<Long, List<Sourced>> readingsByHeight = new TreeMap<>();

  private record Sourced(String source, Witness.Reading reading) {}

  Balances(Findings findings) {
    this.findings = findings;
  }

  void expect(String source, Witness.Reading reading) {
    readingsByHeight
        .computeIfAbsent(reading.height(), _ -> new ArrayList<>())
        .add(new Sourced(source, reading));
  }

  long lastHeightRead() {
    return readingsByHeight.isEmpty() ? 0 : readingsByHeight.lastKey();
  }

  /** The balance after the last cut seen, if the purse is followed. */
  OptionalLong of(Hash purse) {
    Long balance = balances.get(purse);
    return balance == null ? OptionalLong.empty() : OptionalLong.of(balance);
  }

  /** All of a cut's debits come before any of its credits: no one spends what may yet arrive. */
  @Override
  public void onCut(Witness.Cut cut) {
    for (Receipt receipt : cut.receipts()) {
      for (Amount debit : receipt.movements().debits()) {
        Long left = balances.computeIfPresent(debit.purse(), (_, had) -> had - debit.tokens());
        findings.checked(left == null ? "debitsOfPursesNotFollowed" : "debits", 1);
        if (left != null && left < 0) {
          findings.broke(
              Promise.NO_OVERDRAFT,
              "deployment %s takes purse %s to %d".formatted(receipt.id(), debit.purse(), left));
        }
      }
    }
    for (Receipt receipt : cut.receipts()) {
      for (Amount credit : receipt.movements().credits()) {
        balances.computeIfPresent(credit.purse(), (_, had) -> had + credit.tokens());
      }
    }
    takeReadings(cut.height());
  }

  void takeReadings(long height) {
    for (Sourced sourced : readingsByHeight.getOrDefault(height, List.of())) {
      Witness.Reading reading = sourced.reading();
      for (int i = 0; i < reading.purses().size(); i++) {
        take(sourced.source(), height, reading.purses().get(i), reading.balances().get(i));
      }
    }
  }

  private void take(String source, long height, Hash purse, long read) {
    Long replayed = balances.putIfAbsent(purse, read);
    if (read < 0) {
      findings.broke(Promise.NO_OVERDRAFT, source + " has " + read + " in purse " + purse);
    }
    if (replayed != null) {
      findings.checked("balances", 1);
      if (replayed != read) {
        findings.broke(
            Promise.BALANCES_MATCH,
            "%s has %d in purse %s at height %d, but the receipts make it %d"
                .formatted(source, read, purse, height, replayed));
      }
    }
  }
}

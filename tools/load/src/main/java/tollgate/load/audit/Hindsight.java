package tollgate.load.audit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import tollgate.codec.Hash;
import tollgate.protocol.Amount;
import tollgate.protocol.Receipt;

/** Tells what a purse held before a cut, by working back from a later reading of it. */
final class Hindsight implements Check {
  private final Findings findings;
  private final Map<Hash, Trail> trails = new HashMap<>();
  private final Map<Long, List<Witness.Reading>> readingsByHeight = new HashMap<>();

  private record Question(long movedBefore, LongConsumer asker) {}

  private static final class Trail {
    final List<Question> questions = new ArrayList<>();
    long moved;
  }

  Hindsight(Findings findings) {
    this.findings = findings;
  }

  /** Asks for the balance after the last cut seen. */
  void ask(Hash purse, LongConsumer asker) {
    Trail trail = trails.computeIfAbsent(purse, _ -> new Trail());
    trail.questions.add(new Question(trail.moved, asker));
  }

  List<Hash> purses() {
    return List.copyOf(trails.keySet());
  }

  void expect(Witness.Reading reading) {
    readingsByHeight.computeIfAbsent(reading.height(), _ -> new ArrayList<>()).add(reading);
  }

  long lastHeightRead() {
    return readingsByHeight.keySet().stream().max(Long::compare).orElse(0L);
  }

  @Override
  public void onCut(Witness.Cut cut) {
    for (Receipt receipt : cut.receipts()) {
      move(receipt.movements().debits(), -1);
      move(receipt.movements().credits(), 1);
    }
    takeReadings(cut.height());
  }

  void takeReadings(long height) {
    for (Witness.Reading reading : readingsByHeight.getOrDefault(height, List.of())) {
      for (int i = 0; i < reading.purses().size(); i++) {
        Trail trail = trails.remove(reading.purses().get(i));
        if (trail != null) {
          long first = reading.balances().get(i) - trail.moved;
          trail.questions.forEach(it -> it.asker().accept(first + it.movedBefore()));
        }
      }
    }
  }

  @Override
  public void finish() {
    if (!trails.isEmpty()) {
      findings.couldNotCheck(
          "the refusals on " + trails.size() + " purses, whose balances no validator gave");
    }
  }

  private void move(List<Amount> amounts, int sign) {
    for (Amount amount : amounts) {
      Trail trail = trails.get(amount.purse());
      if (trail != null) {
        trail.moved += sign * amount.tokens();
      }
    }
  }
}

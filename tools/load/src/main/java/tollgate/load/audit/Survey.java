package tollgate.load.audit;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import tollgate.load.record.Line;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Receipt;

/** Asks one validator whether it holds what the network certified, and whether it serves it. */
record Survey(int validator, Witness witness, Findings findings) {
  /** Its checkpoint at that height covers its whole state and every receipt so far. */
  void checkHolds(Checkpoint certified) throws IOException {
    Checkpoint own = witness.checkpoint(certified.height());
    findings.checked("validators", 1);
    if (!own.equals(certified)) {
      boolean sameReceipts = own.receiptsRoot().equals(certified.receiptsRoot());
      findings.broke(
          sameReceipts ? Promise.STATE_AGREES : Promise.SAVED,
          "validator %d has %s, where another has %s".formatted(validator, own, certified));
    }
  }

  /** Reads some receipts directly, picked differently for each validator. */
  void checkServes(List<Line.Sent> answered, int count) throws IOException {
    List<Line.Sent> sample =
        answered.size() <= count
            ? answered
            : new SplittableRandom(validator)
                .ints(count, 0, answered.size())
                .mapToObj(answered::get)
                .toList();
    for (Line.Sent sent : sample) {
      Optional<Receipt> found = witness.receipt(sent.id());
      findings.checked("receiptsSampled", 1);
      if (found.filter(Objects.requireNonNull(sent.answer())::isOf).isEmpty()) {
        String what = found.isEmpty() ? "no" : "another";
        findings.broke(
            Promise.SAVED,
            "validator %d has %s receipt for %s".formatted(validator, what, sent.id()));
      }
    }
  }
}

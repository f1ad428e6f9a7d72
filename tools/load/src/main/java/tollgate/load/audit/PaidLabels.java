package tollgate.load.audit;

import tollgate.kernel.Limits;
import tollgate.kernel.Tariff;
import tollgate.protocol.Checkpoint;

/**
 * How many labels of ended contracts may keep a deposit: those past the tariff's free share. The
 * receipts under audit tell that exactly, unless earlier ones may have used up part of that share.
 */
final class PaidLabels {
  enum Verdict {
    DUE,
    POSSIBLE,
    IMPOSSIBLE
  }

  private final Tariff tariff;
  private final long earlierMax;
  private long published;
  private long ended;
  private long paid;

  PaidLabels(Tariff tariff, Checkpoint base) {
    this.tariff = tariff;
    this.earlierMax = base.receiptCount() * Limits.HEADER_ENTRIES_MAX;
  }

  void onPublished(int labels) {
    published += labels;
  }

  void onEnded(int labels) {
    ended += labels;
  }

  /** Whether so many tokens, which a contract with so many labels has kept, are their deposit. */
  Verdict claim(long tokens, int labels) {
    long units = tariff.unitsFor(tokens);
    if (units < 1
        || units > labels
        || tariff.tokensFor(units) != tokens
        || paid + units > earlierMax + published - tariff.freeLabelsMax()) {
      return Verdict.IMPOSSIBLE;
    }
    paid += units;
    return paid <= ended - tariff.freeLabelsMax() ? Verdict.DUE : Verdict.POSSIBLE;
  }
}

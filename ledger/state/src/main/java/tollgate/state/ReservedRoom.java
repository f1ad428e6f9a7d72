package tollgate.state;

import tollgate.kernel.Tariff;
import tollgate.machine.edition.Gate;

/**
 * The room of plain deployments that were accepted and have yet to use it. They run to their end
 * however full the ledger becomes, so the next must wait unless it fits beside them.
 */
final class ReservedRoom {
  private static final Gate COUNTS = Gate.since(7);

  /** Unused deposits come back, so one vast one would hold up everyone for nothing. */
  private static final long UNITS_EACH_MAX = Tariff.units(1 << 20);

  private final Books books;
  private final Pricing pricing;
  private long acceptedUnits;

  /** Negative until it is needed. */
  private long runningUnits = -1;

  ReservedRoom(Books books, Pricing pricing) {
    this.books = books;
    this.pricing = pricing;
  }

  boolean leavesEnoughFor(Candidate candidate) {
    if (!books.has(COUNTS)
        || candidate.call().isDirect()
        || pricing.fits(candidate, acceptedUnits + books.carried().size() * unitsEachMax())) {
      return true;
    }
    if (runningUnits < 0) {
      runningUnits = books.machine().unusedUnits(unitsEachMax());
    }
    return pricing.fits(candidate, acceptedUnits + runningUnits);
  }

  void onAccepted(Candidate candidate) {
    if (!candidate.call().isDirect()) {
      acceptedUnits += Math.min(unitsEachMax(), candidate.deposit().units());
    }
  }

  private long unitsEachMax() {
    return Math.min(UNITS_EACH_MAX, Tariff.units(books.machine().tariff().capacityBytes() / 16));
  }
}

package tollgate.state;

import tollgate.kernel.Tariff;
import tollgate.machine.edition.Gate;

/**
 * What rules 7 have in place of {@link Reservations}. Plain deployments run to their end however
 * full the ledger becomes, so the next must wait unless it fits beside those that were accepted.
 */
final class ReservedRoom {
  private static final Gate COUNTS = Gate.since(7);

  /**
   * A large deposit counts in full only against other large ones. Unused deposits come back, so one
   * vast one would otherwise hold up everyone for nothing.
   */
  private static final long SMALL_BYTES_MAX = 1 << 20;

  private final Books books;
  private final Pricing pricing;
  private final Tally forSmall;
  private final Tally forLarge;

  ReservedRoom(Books books, Pricing pricing) {
    long capacityBytes = books.machine().tariff().capacityBytes();
    this.books = books;
    this.pricing = pricing;
    this.forSmall = new Tally(Math.min(SMALL_BYTES_MAX, capacityBytes / 16));
    this.forLarge = new Tally(capacityBytes);
  }

  boolean leavesEnoughFor(Candidate candidate) {
    Tally tally = candidate.deposit().units() <= forSmall.unitsEachMax ? forSmall : forLarge;
    return !books.has(COUNTS) || candidate.call().isDirect() || tally.leavesEnoughFor(candidate);
  }

  void onAccepted(Candidate candidate) {
    if (!candidate.call().isDirect()) {
      forSmall.add(candidate);
      forLarge.add(candidate);
    }
  }

  /** Counts up to so much of each deposit. */
  private final class Tally {
    private final long unitsEachMax;
    private long acceptedUnits;

    /** Negative until it is needed. */
    private long runningUnits = -1;

    Tally(long bytesEachMax) {
      this.unitsEachMax = Tariff.units(bytesEachMax);
    }

    boolean leavesEnoughFor(Candidate candidate) {
      if (pricing.fits(candidate, acceptedUnits + books.carried().size() * unitsEachMax)) {
        return true;
      }
      if (runningUnits < 0) {
        runningUnits = books.machine().unusedUnits(unitsEachMax);
      }
      return pricing.fits(candidate, acceptedUnits + runningUnits);
    }

    void add(Candidate candidate) {
      acceptedUnits += Math.min(unitsEachMax, candidate.deposit().units());
    }
  }
}

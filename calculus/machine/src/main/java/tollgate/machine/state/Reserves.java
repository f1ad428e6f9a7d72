package tollgate.machine.state;

import tollgate.machine.edition.Edition;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.TableKey.Part;

/**
 * The room that is spoken for and not yet used: what runs and waiting terms have put up for, and
 * each contract's way out. Terms of earlier rules have none.
 */
public final class Reserves {
  /** The capacity is a ceiling, and room is reserved when a deployment is accepted. */
  public static final Gate ARE_KEPT = Gate.since(8);

  /** A way out is part of its program's deposit, fits its joins, and is refilled. */
  public static final Gate ARE_PAID_FOR = Gate.since(9);

  /**
   * The least that a contract's own code may add in a full ledger, such as the votes that open a
   * safe.
   */
  public static final long WAY_OUT_UNITS = 8;

  private static final int REFILLS_MAX = 16;

  private final boolean areKept;
  private final boolean arePaidFor;
  private final Pager pager;
  private final Tally tally;

  Reserves(Edition edition, Pager pager, Tally tally) {
    this.areKept = edition.has(ARE_KEPT);
    this.arePaidFor = edition.has(ARE_PAID_FOR);
    this.pager = pager;
    this.tally = tally;
  }

  public long units() {
    return tally.reservedUnits;
  }

  /** How many purses have a unit of their own, which covers their place in the tree too. */
  public long coveredPurses() {
    return tally.coveredPurses;
  }

  /** Counts a term that comes or goes, and whose deposit pays for so many units. */
  public void count(Term term, long paidUnits, int sign) {
    if (areKept && term.serial() >= tally.firstReserving) {
      tally.reservedUnits += sign * Math.max(0, paidUnits - term.units());
      if (term instanceof Term.Placeholder it
          && it.subject().kind() == Term.Placeholder.Kind.PURSE) {
        tally.coveredPurses += sign;
      }
    }
  }

  /** What is left of a contract's way out. */
  public long wayOutOf(long author) {
    return areKept ? unitsIn(Pager.WAYS_OUT, author) : 0;
  }

  /** Gives a new contract the way out that it has paid for, or else the free one of rules 8. */
  public void openWayOut(long author, long paidUnits) {
    if (paidUnits > 0) {
      pager.table(Pager.PAID_WAYS_OUT).file(Part.KEPT.at(author), paidUnits, true);
      // Its program's deposit has counted them too.
      tally.reservedUnits -= paidUnits;
    }
    setWayOut(author, paidUnits > 0 ? paidUnits : WAY_OUT_UNITS);
  }

  public void closeWayOut(long author) {
    setWayOut(author, 0);
    if (arePaidFor) {
      tally.reservedUnits += unitsIn(Pager.PAID_WAYS_OUT, author);
      forget(Pager.PAID_WAYS_OUT, author);
      forget(Pager.USED_WAYS_OUT, author);
    }
  }

  public void useWayOut(long author, long units) {
    setWayOut(author, wayOutOf(author) - units);
    if (arePaidFor) {
      long used = unitsIn(Pager.USED_WAYS_OUT, author) + units;
      pager.table(Pager.USED_WAYS_OUT).file(Part.KEPT.at(author), used, true);
    }
  }

  /** Gives a way out back what it has lost, up to so many units. Returns how many it took. */
  public long refill(long author, long unitsMax) {
    long used = arePaidFor && unitsMax > 0 ? unitsIn(Pager.USED_WAYS_OUT, author) : 0;
    long units = Math.min(used, unitsMax);
    if (units <= 0) {
      return 0;
    }
    setWayOut(author, wayOutOf(author) + units);
    pager.table(Pager.USED_WAYS_OUT).file(Part.KEPT.at(author), used - units, used > units);
    return units;
  }

  /** Refills a few, the oldest contracts' first, from room that is neither kept nor reserved. */
  public void refillFrom(long freeUnits) {
    long left = freeUnits;
    for (int count = 0; arePaidFor && left > 0 && count < REFILLS_MAX; count++) {
      Table.Entry first = pager.table(Pager.USED_WAYS_OUT).first(Part.KEPT.first(), 0);
      if (first == null) {
        return;
      }
      left -= refill(first.key().a(), left);
    }
  }

  private void setWayOut(long author, long units) {
    long before = wayOutOf(author);
    if (areKept && units != before) {
      tally.reservedUnits += units - before;
      pager.table(Pager.WAYS_OUT).file(Part.KEPT.at(author), units, units > 0);
    }
  }

  private long unitsIn(long table, long author) {
    return pager.table(table).get(Part.KEPT.at(author)) instanceof Long units ? units : 0;
  }

  private void forget(long table, long author) {
    if (unitsIn(table, author) > 0) {
      pager.table(table).remove(Part.KEPT.at(author));
    }
  }

  void begin(long nextSerial) {
    if (areKept && tally.firstReserving == 0) {
      tally.firstReserving = nextSerial;
    }
  }
}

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

  /** What a contract's own code may add in a full ledger, such as the votes that open a safe. */
  public static final long WAY_OUT_UNITS = 8;

  private final boolean areKept;
  private final Pager pager;
  private final Tally tally;

  Reserves(Edition edition, Pager pager, Tally tally) {
    this.areKept = edition.has(ARE_KEPT);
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
    return areKept && pager.table(Pager.WAYS_OUT).get(Part.KEPT.at(author)) instanceof Long units
        ? units
        : 0;
  }

  public void setWayOut(long author, long units) {
    long before = wayOutOf(author);
    if (areKept && units != before) {
      tally.reservedUnits += units - before;
      pager.table(Pager.WAYS_OUT).file(Part.KEPT.at(author), units, units > 0);
    }
  }

  void begin(long nextSerial) {
    if (areKept && tally.firstReserving == 0) {
      tally.firstReserving = nextSerial;
    }
  }
}

package tollgate.machine;

import java.util.List;
import tollgate.kernel.Tariff;
import tollgate.machine.state.Reserves;
import tollgate.machine.state.State;

/**
 * Keeps one cut's runs within the ledger's capacity. An activation that does not fit waits. One
 * that stays within its run's deposit always fits, since that room was {@linkplain Reserves
 * reserved}.
 */
final class Ceiling {
  /** Growth is estimated before it is stored, so a cut lends only a part of the unreserved room. */
  private static final int LENDING_SHARE = 2;

  /** Lending is rationed once a cut may lend less than this part of the capacity. */
  private static final int TIGHT_SHARE = 32;

  private final Tariff tariff;
  private final boolean holds;
  private final long units;
  private boolean isLifted;
  private long freeUnits;
  private long unreservedUnits;
  private long lentUnits;

  Ceiling(State state, Tariff tariff, Elsewhere elsewhere) {
    this.tariff = tariff;
    this.holds = state.edition().has(Reserves.ARE_KEPT);
    this.units = Math.floorDiv(tariff.capacityBytes() - elsewhere.keptBytes(), Tariff.UNIT_BYTES);
    this.freeUnits = units - state.counters().usage().keptUnits() - elsewhere.openedPurses().size();
    this.unreservedUnits = freeUnits - state.reserves().units();
  }

  boolean holds() {
    return holds;
  }

  /** What services and purses leave of the capacity. */
  long units() {
    return units;
  }

  /** Sets aside the room of the deployments that the cut is about to start. */
  void reserve(List<Accepted> accepted) {
    for (Accepted each : accepted) {
      Deposit deposit = each.deposit();
      unreservedUnits -= Need.roomOf(each.instance(), deposit);
      freeUnits -= tariff.unitsFor(deposit.tokens() - deposit.tokensForTerms());
    }
  }

  /** Runs something that is known to fit once it is over, whatever it holds meanwhile. */
  void liftFor(Runnable work) {
    isLifted = true;
    work.run();
    isLifted = false;
  }

  boolean isLifted() {
    return isLifted;
  }

  boolean isTight() {
    return holds && lendableUnits() < Tariff.units(tariff.capacityBytes()) / TIGHT_SHARE;
  }

  /** How much a run may add that has so much of its own room left. */
  long roomWith(long ownUnits) {
    return holds && !isLifted
        ? Math.max(0, Math.min(freeUnits, Math.max(0, ownUnits) + lendableUnits()))
        : Long.MAX_VALUE;
  }

  /** Counts the growth of such a run. Either figure may be negative. */
  void take(long growth, long ownUnits) {
    freeUnits -= growth;
    lentUnits += Math.max(0, growth - ownUnits) - Math.max(0, -ownUnits);
  }

  private long lendableUnits() {
    return Math.max(0, unreservedUnits / LENDING_SHARE - lentUnits);
  }
}

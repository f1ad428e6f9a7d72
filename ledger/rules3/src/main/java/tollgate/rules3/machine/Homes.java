package tollgate.rules3.machine;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tollgate.codec.Hash;
import tollgate.machine.value.Fault;

/**
 * Keeps the number of purses under its ceiling through one cut. The home of held tokens counts as a
 * purse already, so that going home needs no room and can never fail. So does a pinned address.
 */
final class Homes {
  private final Purses purses;
  private final Set<Hash> ofHeldTokens;
  private final Set<Hash> pinned;
  private final long count;
  private final long vacancies;
  private final Set<Hash> opened = new HashSet<>();

  /** A look-up misses the cache, so none is made while there is room even if all are new. */
  private final List<Hash> notLookedUp = new ArrayList<>();

  /**
   * Counts the places before a cut.
   *
   * @param unbookedMax how many there may be before a program can open only those that it booked
   */
  Homes(Purses purses, Set<Hash> ofHeldTokens, Set<Hash> pinned, long unbookedMax) {
    this.purses = purses;
    this.ofHeldTokens = ofHeldTokens;
    this.pinned = pinned;
    this.count = purses.count() + ofHeldTokens.size() + pinned.size();
    this.vacancies = Math.max(0, unbookedMax - count);
  }

  static Fault fault() {
    return new Fault(
        Fault.Reason.NO_ROOM, "the ledger has no room for another purse; pay one that has tokens");
  }

  /** The purses that had a balance before the cut. */
  long purses() {
    return purses.count();
  }

  /** The places that were taken before the cut. An address can count in each of the three ways. */
  long count() {
    return count;
  }

  /** The payees that have no place, unless there is room for them all. */
  List<Hash> leftOut(List<Hash> payees) {
    if (payees.isEmpty() || opened.size() + notLookedUp.size() + payees.size() <= vacancies) {
      return List.of();
    }
    opened.addAll(newAmong(notLookedUp));
    notLookedUp.clear();
    List<Hash> more = newAmong(payees);
    return opened.size() + more.size() <= vacancies ? List.of() : more;
  }

  /** Whether an address that was lodged can do without: it is out of use, or the table has room. */
  boolean canRelease(Hash lodger) {
    return vacancies > 0 || !hasPlace(lodger);
  }

  /** Counts addresses that were booked, or the payees of an activation that is published. */
  void open(List<Hash> payees) {
    if (!payees.isEmpty()) {
      notLookedUp.addAll(payees);
    }
  }

  /** Those that have no place, each once. */
  List<Hash> newAmong(List<Hash> addresses) {
    return addresses.stream().filter(address -> !hasPlace(address)).distinct().toList();
  }

  private boolean hasPlace(Hash address) {
    return opened.contains(address)
        || ofHeldTokens.contains(address)
        || pinned.contains(address)
        || purses.contains(address);
  }
}

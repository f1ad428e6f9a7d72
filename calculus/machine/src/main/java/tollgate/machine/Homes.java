package tollgate.machine;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tollgate.codec.Hash;
import tollgate.machine.value.Fault;

/**
 * Keeps the number of purses under its ceiling through one cut. The home of held tokens counts as a
 * purse already, so that going home needs no room and can never fail.
 */
final class Homes {
  private final Purses purses;
  private final Set<Hash> ofHeldTokens;
  private final long vacancies;
  private final Set<Hash> opened = new HashSet<>();

  /** A look-up misses the cache, so none is made while there is room even if all are new. */
  private final List<Hash> notLookedUp = new ArrayList<>();

  Homes(Purses purses, Set<Hash> ofHeldTokens, long pursesMax) {
    this.purses = purses;
    this.ofHeldTokens = ofHeldTokens;
    this.vacancies = Math.max(0, pursesMax - purses.count() - ofHeldTokens.size());
  }

  static Fault fault() {
    return new Fault(
        Fault.Reason.NO_ROOM, "the ledger has no room for another purse; pay one that has tokens");
  }

  boolean haveRoomFor(List<Hash> payees) {
    if (opened.size() + notLookedUp.size() + payees.size() <= vacancies) {
      return true;
    }
    opened.addAll(newAmong(notLookedUp));
    notLookedUp.clear();
    return opened.size() + newAmong(payees).size() <= vacancies;
  }

  /** Counts the payees of an activation that is published. */
  void open(List<Hash> payees) {
    notLookedUp.addAll(payees);
  }

  private Set<Hash> newAmong(List<Hash> addresses) {
    Set<Hash> found = new HashSet<>();
    for (Hash address : addresses) {
      if (!opened.contains(address)
          && !ofHeldTokens.contains(address)
          && !purses.contains(address)) {
        found.add(address);
      }
    }
    return found;
  }
}

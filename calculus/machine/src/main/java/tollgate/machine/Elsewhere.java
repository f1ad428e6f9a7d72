package tollgate.machine;

import java.util.Collection;
import java.util.List;
import tollgate.codec.Hash;

/** What services share with the machine, once they have had their part of a cut. */
public interface Elsewhere {
  /** A ledger without services. */
  Elsewhere NOTHING = new Elsewhere() {};

  /** A new purse, whose deposit has been debited. The machine keeps that until the purse closes. */
  record OpenedPurse(Hash address, Hash deployment, Hash payer, long tokens) {}

  default boolean hasLabel(Hash publisher, String label) {
    return false;
  }

  /** The tokens in services whose home is a purse. */
  default long held(Hash purse) {
    return 0;
  }

  /** What this cut's services paid to a purse, less what they took from it. */
  default long moved(Hash purse) {
    return 0;
  }

  /** The purses that they may have left with nothing. */
  default Collection<Hash> drainedPurses() {
    return List.of();
  }

  default Collection<OpenedPurse> openedPurses() {
    return List.of();
  }
}

package tollgate.client;

import java.util.List;
import java.util.Set;
import tollgate.crypto.PublicKey;

/** Whose word is enough for one read. */
interface Witnesses {
  /** So many are enough, whoever they are. */
  int sure();

  /** No fewer are ever enough. */
  default int fewest() {
    return sure();
  }

  /** How many more to ask, when these say the same. None, if they are enough. */
  default int missing(Set<PublicKey> alike) {
    return Math.max(0, sure() - alike.size());
  }

  /** The order in which to ask, if it matters. */
  default List<PublicKey> drawn() {
    return List.of();
  }
}

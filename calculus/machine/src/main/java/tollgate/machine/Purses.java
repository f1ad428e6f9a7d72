package tollgate.machine;

import java.util.List;
import tollgate.codec.Hash;

/** The balances before a cut. The ledger keeps them, and the machine asks. */
@FunctionalInterface
public interface Purses {
  long balance(Hash address);

  /** A hint that these will soon be asked about, so that their reads can overlap. */
  default void prefetch(List<Hash> addresses) {}

  /** What services have done with them since. */
  default Elsewhere elsewhere() {
    return Elsewhere.NOTHING;
  }
}

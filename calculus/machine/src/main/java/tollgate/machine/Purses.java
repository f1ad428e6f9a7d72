package tollgate.machine;

import tollgate.codec.Hash;

/** The balances before a cut. The ledger keeps them, and the machine asks. */
@FunctionalInterface
public interface Purses {
  long balance(Hash address);
}

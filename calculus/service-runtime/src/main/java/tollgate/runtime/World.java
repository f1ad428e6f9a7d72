package tollgate.runtime;

import tollgate.codec.Hash;
import tollgate.kernel.Tariff;

/** The rest of the ledger, as it was before a cut. */
@FunctionalInterface
public interface World {
  long balance(Hash address);

  /** Whether paying an address would open no purse. */
  default boolean hasPurse(Hash address) {
    return balance(address) > 0;
  }

  /** Whether a plain contract is published under a label. */
  default boolean hasLabel(Hash publisher, String label) {
    return false;
  }

  /** What is left of the capacity. It is negative past that. */
  default long freeBytes() {
    return Tariff.CAPACITY_BYTES_MAX;
  }
}

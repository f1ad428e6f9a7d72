package tollgate.rules3.machine;

import tollgate.codec.Hash;

/** The purses that had a balance before a cut. The ledger keeps them, and the machine asks. */
public interface Purses {
  /** For a machine that runs without a ledger. */
  Purses NONE =
      new Purses() {
        @Override
        public long count() {
          return 0;
        }

        @Override
        public boolean contains(Hash address) {
          return false;
        }
      };

  long count();

  boolean contains(Hash address);
}

package tollgate.state.store;

import tollgate.codec.Hash;

/** The two halves of the tree, in the order of the state root's children. */
enum Section {
  PURSES(Hash.BYTES + Long.BYTES),
  RECORDS(2 * Hash.BYTES);

  /** How much of the start of an entry is hashed: its key and its value. */
  final int hashedBytes;

  Section(int hashedBytes) {
    this.hashedBytes = hashedBytes;
  }
}

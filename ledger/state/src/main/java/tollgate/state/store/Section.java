package tollgate.state.store;

/** The two halves of the tree, in the order of the state root's children, and their entries. */
enum Section {
  /** A key, then a balance. */
  PURSES(5, 5),
  /** A key, a blob's hash, then the blob's handle and length, which are not hashed. */
  RECORDS(9, 8);

  static final int KEY_WORDS = 4;
  static final int BLOB_WORD = 8;

  final int entryWords;
  final int hashedWords;

  Section(int entryWords, int hashedWords) {
    this.entryWords = entryWords;
    this.hashedWords = hashedWords;
  }
}

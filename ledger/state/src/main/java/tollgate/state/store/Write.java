package tollgate.state.store;

import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/** A record's first piece, hashed. Without a value and an entry, the record is to be removed. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Write(
    Part first, Hash treeKey, byte @Nullable [] value, @Nullable Entry entry, boolean isFollowed) {
  private static final byte[] NOTHING = {};

  static Write of(Part first, byte @Nullable [] value) {
    Hash treeKey = first.treeKey();
    return value == null
        ? new Write(first, treeKey, null, null, false)
        : new Write(first, treeKey, value, first.entry(treeKey, value), first.isFollowedIn(value));
  }

  /** That of the next piece, which removes it if this is the last. */
  Write rest() {
    return of(first.next(), isFollowed() ? value : null);
  }

  void noteIn(Journal journal) {
    if (entry == null) {
      journal.notePiece(treeKey, NOTHING, 0, 0);
    } else if (entry.payload() == null) {
      journal.notePiece(
          treeKey, entry.bytes(), Entry.BLOB_AT, entry.bytes().length - Entry.BLOB_AT);
    } else {
      journal.notePiece(treeKey, entry.payload().body, 0, entry.payload().length);
    }
  }
}

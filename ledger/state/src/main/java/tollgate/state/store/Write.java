package tollgate.state.store;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/** A record's first piece, hashed. Without a value and an entry, the record is to be removed. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Write(Part first, Hash treeKey, byte @Nullable [] value, @Nullable Entry entry) {
  private static final byte[] NOTHING = {};

  static Write of(Part first, byte @Nullable [] value) {
    Write[] one = new Write[1];
    ofEach(List.of(new Writes.Put(first, value)), one, 0);
    return one[0];
  }

  /** Puts them in an array, from an index on. */
  static void ofEach(List<Writes.Put> puts, Write[] into, int from) {
    Hash[] treeKeys = Part.treeKeysOf(puts.size(), i -> puts.get(i).first());
    List<Entry> entries = new ArrayList<>(treeKeys.length);
    for (int i = 0; i < treeKeys.length; i++) {
      Part first = puts.get(i).first();
      byte[] value = puts.get(i).value();
      Entry entry = value == null ? null : first.entry(treeKeys[i], value);
      into[from + i] = new Write(first, treeKeys[i], value, entry);
      if (entry != null) {
        entries.add(entry);
      }
    }
    Entry.hashAll(entries);
  }

  boolean isFollowed() {
    return value != null && first.isFollowedIn(value);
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

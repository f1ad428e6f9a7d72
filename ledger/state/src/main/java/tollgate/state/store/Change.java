package tollgate.state.store;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/**
 * A key's whole new value: a purse's balance or a piece's blob. With neither, the key is gone.
 *
 * @param height it was made no later than this
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Change(Hash key, long balance, byte @Nullable [] blob, long height) {
  /** None is dated before {@code heightMin}. */
  static SortedKeys keysOf(List<Change> changes, Section section, long heightMin) {
    Hash[] keys = changes.stream().map(Change::key).toArray(Hash[]::new);
    long[] heights = changes.stream().mapToLong(Change::height).toArray();
    return new SortedKeys(section, keys, heightMin, heights);
  }

  void makeIn(Page page) {
    if (page.section == Section.PURSES) {
      page.setBalance(key, balance);
    } else {
      page.set(key, blob == null ? null : Entry.ofPiece(key, blob));
    }
  }
}

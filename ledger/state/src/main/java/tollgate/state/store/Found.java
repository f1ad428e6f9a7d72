package tollgate.state.store;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/** What their pages say of some records, by the place of each one's key. */
final class Found {
  final Hash[] treeKeys;
  final byte[] @Nullable [] values;
  final boolean[] isElsewhere;

  Found(Hash[] treeKeys) {
    this.treeKeys = treeKeys;
    this.values = new byte[treeKeys.length][];
    this.isElsewhere = new boolean[treeKeys.length];
  }

  /** Whether {@link #inPage} would find this value, or this lack of one. */
  static boolean liesInPage(byte @Nullable [] value) {
    return value == null || Entry.isInline(Part.HEADER_BYTES + value.length);
  }

  void inPage(Page page, int index) {
    int at = page.find(treeKeys[index]);
    isElsewhere[index] = at >= 0 && page.hasChild(at);
    values[index] = at < 0 || isElsewhere[index] ? null : Entry.inlineValue(page.body, at);
  }

  /** It also takes a longer record of one piece, if that is loaded. */
  void inMemory(Page page, int index) {
    inPage(page, index);
    byte[] blob = isElsewhere[index] ? page.loadedBlobAt(page.find(treeKeys[index])) : null;
    if (blob != null && !Part.isFollowed(blob, 0)) {
      isElsewhere[index] = false;
      values[index] = Arrays.copyOfRange(blob, Part.HEADER_BYTES, blob.length);
    }
  }
}

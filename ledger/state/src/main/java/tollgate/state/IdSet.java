package tollgate.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Fingerprints;
import tollgate.codec.Hash;
import tollgate.codec.Prefetch;
import tollgate.codec.StoredFingerprints;
import tollgate.state.store.Scratch;

/** Ids, of which the newest are in the heap, and any others in a scratch file. */
final class IdSet {
  private final List<StoredFingerprints> stored = new ArrayList<>(0);
  private StoredFingerprints.@Nullable Reader reader;
  private Fingerprints newest;

  /** The same as long as it is all of them, for other threads. */
  private volatile @Nullable Fingerprints whole;

  private int storedCount;
  private long storedBytes;
  private long indexBytes;

  /** With room for a little more than another has in the heap. */
  IdSet(@Nullable IdSet like) {
    newest = new Fingerprints(like == null ? 0 : like.newest.size() / 8 * 9);
    whole = newest;
  }

  /** Any thread may ask. It may miss what is being added. */
  boolean mayHave(Hash id) {
    Fingerprints all = whole;
    return all == null || all.mayHave(id);
  }

  boolean has(Hash id) {
    return newest.has(id) || isStored(id);
  }

  /** Returns whether it is new. */
  boolean add(Hash id) {
    return !isStored(id) && newest.add(id);
  }

  void prefetch(Hash id, Prefetch prefetch) {
    newest.prefetch(id, prefetch);
  }

  int size() {
    return storedCount + newest.size();
  }

  /** What all of them would take of the heap. */
  long bytes() {
    return storedBytes + newest.bytes();
  }

  /** What {@link #spill} would free. */
  long newestBytes() {
    return newest.bytes();
  }

  /** What those in the file still take of the heap. */
  long indexBytes() {
    return indexBytes;
  }

  /** Moves the newest to its file, which must always be the same. */
  void spill(Scratch scratch, long file, long filterBytesMax) {
    whole = null;
    if (newest.size() > 0) {
      stored.add(new StoredFingerprints(newest, filterBytesMax, it -> scratch.append(file, it)));
      reader = (offset, length) -> scratch.read(file, offset, length);
      storedCount += newest.size();
      storedBytes += newest.bytes();
      indexBytes += stored.getLast().bytes();
    }
    newest = new Fingerprints(0);
  }

  private boolean isStored(Hash id) {
    for (int i = 0; i < stored.size(); i++) {
      if (stored.get(i).has(id, Objects.requireNonNull(reader))) {
        return true;
      }
    }
    return false;
  }
}

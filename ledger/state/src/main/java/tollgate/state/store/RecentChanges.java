package tollgate.state.store;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * What the last heights changed, as {@link Strips}, for peers that are behind. The writer adds to
 * it, and any thread may read. It lies in a ring of slabs that are used again, so the collector has
 * nothing to do.
 */
public final class RecentChanges {
  /** About 100 seconds of a busy network. */
  public static final int HEIGHTS_MAX = 2048;

  /** The most that is merged at once. */
  public static final int MERGED_BYTES_MAX = 32 << 20;

  private static final int SLAB_BYTES = 64 << 10;

  private final int slabsMax;
  private final List<byte[]> slabs = new ArrayList<>();

  /** How many bytes had ever been added when each height ended. No height between is missing. */
  private final NavigableMap<Long, Long> endByHeight = new TreeMap<>();

  private long end;

  /** The number of the first of the slabs, among all that there have been. */
  private long firstSlab;

  RecentChanges(long bytesMax) {
    this.slabsMax = (int) (bytesMax / SLAB_BYTES);
  }

  /** The size of the changes after one height and up to another, if it has them all. */
  public synchronized OptionalLong sizeBytes(long afterHeight, long toHeight) {
    Long from = endByHeight.get(afterHeight);
    Long to = endByHeight.get(toHeight);
    return from == null || to == null || afterHeight > toHeight
        ? OptionalLong.empty()
        : OptionalLong.of(to - from);
  }

  /** Those changes with each key's last value, unless they are too large. */
  public Optional<byte[]> merged(long afterHeight, long toHeight) {
    long from;
    long size;
    synchronized (this) {
      from = endByHeight.getOrDefault(afterHeight, 0L);
      size = sizeBytes(afterHeight, toHeight).orElse(Long.MAX_VALUE);
    }
    if (size > MERGED_BYTES_MAX - 2 * Strips.HEADER_BYTES) {
      return Optional.empty();
    }
    byte[] strips = new byte[(int) size];
    for (int done = 0, count; done < size; done += count) {
      if ((count = copySlab(from + done, strips, done)) == 0) {
        return Optional.empty();
      }
    }
    return Optional.of(Strips.merged(strips));
  }

  /** One at a time, so that the writer never waits long. Returns 0 if it has been used again. */
  private synchronized int copySlab(long position, byte[] to, int offset) {
    if (position / SLAB_BYTES < firstSlab) {
      return 0;
    }
    int at = (int) (position % SLAB_BYTES);
    int count = Math.min(to.length - offset, SLAB_BYTES - at);
    System.arraycopy(slabs.get((int) (position / SLAB_BYTES - firstSlab)), at, to, offset, count);
    return count;
  }

  synchronized void addStrip(Section section, byte[] changes, int from, int length) {
    if (slabsMax > 0 && length > 0) {
      add(Strips.header(section, length), 0, Strips.HEADER_BYTES);
      add(changes, from, length);
    }
  }

  /** Says that all changes of a height have been added. */
  synchronized void endHeight(long height) {
    if (!endByHeight.containsKey(height - 1)) {
      forget();
    }
    if (slabsMax > 0) {
      endByHeight.put(height, end);
      endByHeight.headMap(height - HEIGHTS_MAX).clear();
    }
  }

  /** Serves nothing that came before the next height's end. */
  public synchronized void forget() {
    endByHeight.clear();
  }

  private void add(byte[] bytes, int from, int length) {
    for (int done = 0; done < length; ) {
      int at = (int) (end % SLAB_BYTES);
      if (at == 0) {
        slabs.add(nextSlab());
      }
      int count = Math.min(length - done, SLAB_BYTES - at);
      System.arraycopy(bytes, from + done, slabs.getLast(), at, count);
      done += count;
      end += count;
    }
  }

  private byte[] nextSlab() {
    long neededFrom = endByHeight.isEmpty() ? end : endByHeight.firstEntry().getValue();
    boolean isFirstNeeded = neededFrom < (firstSlab + 1) * SLAB_BYTES;
    if (slabs.size() < slabsMax && isFirstNeeded) {
      return new byte[SLAB_BYTES];
    }
    firstSlab++;
    while (!endByHeight.isEmpty() && endByHeight.firstEntry().getValue() < firstSlab * SLAB_BYTES) {
      endByHeight.pollFirstEntry();
    }
    return slabs.removeFirst();
  }
}

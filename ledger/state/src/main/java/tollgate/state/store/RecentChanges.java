package tollgate.state.store;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * What the last heights changed, as {@link Strips}, for peers that are behind. The writer adds to
 * it, and any thread may read. The newest lie in a ring of slabs that are used again, so the
 * collector has nothing to do. Older ones are {@link LoggedChanges}.
 */
public final class RecentChanges {
  /** About 200 seconds of a busy network. */
  public static final int HEIGHTS_MAX = 4096;

  /** The most that a merge gives, and that it takes from memory. */
  public static final int MERGED_BYTES_MAX = 32 << 20;

  /**
   * Most changes are replaced within seconds, so a merge reads up to so many times what it may
   * give.
   */
  public static final int READ_PER_MERGED_BYTE = 4;

  private static final int SLAB_BYTES = 64 << 10;

  private final LoggedChanges logged;
  private final int slabsMax;
  private final List<byte[]> slabs = new ArrayList<>();

  /** How many bytes had ever been added when each height ended. No height between is missing. */
  private final NavigableMap<Long, Long> endByHeight = new TreeMap<>();

  private long end;
  private long lastHeight;

  /** The number of the first of the slabs, among all that there have been. */
  private long firstSlab;

  RecentChanges(NodeLog log, long bytesMax) {
    this.logged = new LoggedChanges(log);
    this.slabsMax = (int) (bytesMax / SLAB_BYTES);
  }

  /**
   * The size, unmerged, of the changes after one height and up to another, if it can merge them.
   */
  public OptionalLong sizeBytes(long afterHeight, long toHeight) {
    List<LoggedChanges.Logged> runs = logged.between(afterHeight, toHeight);
    return runs.isEmpty()
        ? sizeInRing(afterHeight, toHeight)
        : OptionalLong.of(LoggedChanges.sizeOf(runs));
  }

  /** Whether changes that lead to a height outlast those in memory. */
  public boolean isLogged(long height) {
    return logged.endsAt(height);
  }

  /** To a lower height, only changes that are logged can lead. */
  public synchronized long oldestInMemory() {
    return endByHeight.isEmpty() ? lastHeight : endByHeight.firstKey();
  }

  private synchronized OptionalLong sizeInRing(long afterHeight, long toHeight) {
    Long from = endByHeight.get(afterHeight);
    Long to = endByHeight.get(toHeight);
    return from == null || to == null || afterHeight > toHeight || to - from > MERGED_BYTES_MAX
        ? OptionalLong.empty()
        : OptionalLong.of(to - from);
  }

  /**
   * Those changes, with few that a later one replaces, unless they are too large. It may read the
   * disk. It never gives other bytes for the same heights, since the log outlasts the ring.
   */
  public Optional<byte[]> merged(long afterHeight, long toHeight, int bytesMax) {
    List<LoggedChanges.Logged> runs = logged.between(afterHeight, toHeight);
    long readBytesMax = (long) READ_PER_MERGED_BYTE * bytesMax;
    if (!runs.isEmpty()) {
      return LoggedChanges.sizeOf(runs) > readBytesMax
          ? Optional.empty()
          : logged.merged(runs, bytesMax);
    }
    long from;
    long size;
    synchronized (this) {
      from = endByHeight.getOrDefault(afterHeight, 0L);
      size = sizeInRing(afterHeight, toHeight).orElse(Long.MAX_VALUE);
    }
    if (size > readBytesMax) {
      return Optional.empty();
    }
    byte[] strips = new byte[(int) size];
    for (int done = 0, count; done < size; done += count) {
      if ((count = copySlab(from + done, strips, done)) == 0) {
        return Optional.empty();
      }
    }
    return Optional.of(Strips.merged(strips)).filter(it -> it.length <= bytesMax);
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

  void addRun(LoggedChanges.Logged run) {
    logged.add(run);
  }

  /** Says that all changes of a height have been added. */
  synchronized void endHeight(long height) {
    if (height != lastHeight + 1) {
      forget();
    }
    lastHeight = height;
    if (slabsMax > 0) {
      logged.endHeight(height);
      endByHeight.put(height, end);
      endByHeight.headMap(height - HEIGHTS_MAX).clear();
    }
  }

  /** Serves nothing that came before the next height's end. */
  public synchronized void forget() {
    endByHeight.clear();
    logged.forget();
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

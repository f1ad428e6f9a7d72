package tollgate.validator.snapshot;

import java.io.ByteArrayOutputStream;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import tollgate.host.Disk;
import tollgate.state.store.DamagedStateException;
import tollgate.state.store.NodeLog;
import tollgate.validator.files.FileNames;

/**
 * The store's log, as segment files that are named by their first offset. Nothing in it counts
 * until a {@link Snapshot} names it, so a start needs no scan, and never appends to an old file.
 * The execute worker appends, the bulk worker syncs and deletes, and any thread may read.
 */
final class StateLog implements NodeLog {
  static final FileNames NAMES = new FileNames("state", 1);

  private static final int BUFFER_BYTES = 128 << 10;

  /** A large backlog of dirty pages would delay the syncs that votes wait for. */
  private static final int UNSYNCED_BYTES_MAX = 1 << 20;

  private final Disk disk;
  private final long segmentBytes;
  private final NavigableMap<Long, Disk.File> segments = new ConcurrentSkipListMap<>();

  /** Closing a file waits for those who read it. */
  private final ReadWriteLock closing = new ReentrantReadWriteLock();

  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream(2 * BUFFER_BYTES);
  private Disk.@Nullable File open;
  private volatile long end;
  private volatile long writtenEnd;
  private volatile long syncedEnd;
  private long namedEnd;

  StateLog(Disk disk, long segmentBytes) {
    this.disk = disk;
    this.segmentBytes = segmentBytes;
  }

  synchronized void open() {
    NAMES.sealed(disk).forEach(start -> segments.put(start, disk.open(NAMES.of(start))));
    Map.Entry<Long, Disk.File> last = segments.lastEntry();
    end = last == null ? 0 : last.getKey() + Math.max(1, last.getValue().size());
    writtenEnd = end;
    syncedEnd = end;
    namedEnd = end;
  }

  @Override
  public long end() {
    return end;
  }

  @Override
  public synchronized void append(byte[] bytes) {
    buffer.writeBytes(bytes);
    end = writtenEnd + buffer.size();
    if (buffer.size() >= Math.min(BUFFER_BYTES, segmentBytes)) {
      writeOut();
    }
  }

  @Override
  public byte[] read(long offset, int length) {
    if (offset >= writtenEnd) {
      writeOut();
    }
    closing.readLock().lock();
    try {
      Map.Entry<Long, Disk.File> segment = segments.floorEntry(offset);
      if (segment == null || offset + length > segment.getKey() + segment.getValue().size()) {
        throw new DamagedStateException(offset);
      }
      return segment.getValue().read(offset - segment.getKey(), length);
    } finally {
      closing.readLock().unlock();
    }
  }

  @Override
  public void expect(long offset, int length) {
    closing.readLock().lock();
    try {
      Map.Entry<Long, Disk.File> segment = segments.floorEntry(offset);
      if (segment != null) {
        segment.getValue().expect(offset - segment.getKey(), length);
      }
    } finally {
      closing.readLock().unlock();
    }
  }

  long sizeBytes() {
    return segments.values().stream().mapToLong(Disk.File::size).sum();
  }

  boolean needsSync() {
    return end - syncedEnd >= UNSYNCED_BYTES_MAX;
  }

  /** Makes durable all that has been appended. */
  void sync() {
    long upTo = writeOut();
    NavigableMap<Long, Disk.File> unsynced = segmentsIn(syncedEnd, upTo);
    unsynced.values().forEach(Disk.File::sync);
    if (!unsynced.isEmpty() && unsynced.lastKey() >= namedEnd) {
      disk.syncNames();
      namedEnd = unsynced.lastKey() + 1;
    }
    syncedEnd = upTo;
  }

  /** What follows goes to a new file, so that it does not share the fate of a damaged one. */
  synchronized void endSegment() {
    writeOut();
    open = null;
  }

  /** Deletes the segments that lie wholly in a range, unless they are still being written. */
  void deleteWithin(long fromOffset, long toOffset) {
    segments.forEach(
        (start, file) -> {
          if (start >= fromOffset && start + file.size() <= toOffset && remove(start, file)) {
            disk.delete(NAMES.of(start));
          }
        });
  }

  private synchronized boolean remove(long start, Disk.File file) {
    if (file.equals(open)) {
      return false;
    }
    closing.writeLock().lock();
    try {
      segments.remove(start);
      file.close();
      return true;
    } finally {
      closing.writeLock().unlock();
    }
  }

  private NavigableMap<Long, Disk.File> segmentsIn(long fromOffset, long toOffset) {
    long first = Objects.requireNonNullElse(segments.floorKey(fromOffset), fromOffset);
    var found = new TreeMap<>(segments.subMap(first, Math.max(first, toOffset)));
    found.entrySet().removeIf(it -> it.getKey() + it.getValue().size() <= fromOffset);
    return found;
  }

  /** Returns the offset up to which the files now reach. */
  private synchronized long writeOut() {
    if (buffer.size() > 0) {
      if (open == null || open.size() >= segmentBytes) {
        open = disk.open(NAMES.of(writtenEnd));
        segments.put(writtenEnd, open);
      }
      open.append(buffer.toByteArray());
      buffer.reset();
      writtenEnd = end;
    }
    return writtenEnd;
  }
}

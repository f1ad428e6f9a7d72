package tollgate.validator.snapshot;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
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

  /** A full ledger has tens of thousands, and each that is open may take two descriptors. */
  static final int OPEN_SEGMENTS_MAX = 512;

  private final Disk disk;
  private final long segmentBytes;
  private final int openMax;
  private final NavigableMap<Long, Segment> segments = new ConcurrentSkipListMap<>();

  /** Closing a file waits for those who read it. */
  private final ReadWriteLock closing = new ReentrantReadWriteLock();

  private final Encoder buffer = new Encoder(2 * BUFFER_BYTES);
  private final BlockingQueue<Segment> opened = new LinkedBlockingQueue<>();
  private volatile @Nullable Segment open;
  private volatile long end;
  private volatile long writtenEnd;
  private volatile long syncedEnd;
  private volatile boolean isCramped;
  private long namedEnd;

  StateLog(Disk disk, StateSizes sizes) {
    this.disk = disk;
    this.segmentBytes = sizes.segmentBytes();
    this.openMax = sizes.openSegmentsMax();
  }

  synchronized void open() {
    for (long start : NAMES.sealed(disk)) {
      try (Disk.File file = disk.open(NAMES.of(start))) {
        segments.put(start, new Segment(start, file.size()));
      }
    }
    Map.Entry<Long, Segment> last = segments.lastEntry();
    end = last == null ? 0 : last.getKey() + Math.max(1, last.getValue().size);
    writtenEnd = end;
    syncedEnd = end;
    namedEnd = end;
  }

  @Override
  public long end() {
    return end;
  }

  @Override
  public synchronized void append(byte[] bytes, int length) {
    buffer.raw(bytes, 0, length);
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
      Map.Entry<Long, Segment> segment = segments.floorEntry(offset);
      if (segment == null
          || offset + length > segment.getKey() + segment.getValue().file().size()) {
        throw new DamagedStateException(offset);
      }
      return segment.getValue().file().read(offset - segment.getKey(), length);
    } finally {
      closing.readLock().unlock();
      closeSpare();
    }
  }

  @Override
  public void expect(long offset, int length) {
    closing.readLock().lock();
    try {
      Map.Entry<Long, Segment> segment = segments.floorEntry(offset);
      if (segment != null) {
        segment.getValue().file().expect(offset - segment.getKey(), length);
      }
    } finally {
      closing.readLock().unlock();
      closeSpare();
    }
  }

  @Override
  public boolean isCramped() {
    return isCramped;
  }

  void setCramped(boolean now) {
    isCramped = now;
  }

  /** Whether an offset lies in a segment that has not been deleted. */
  boolean holds(long offset) {
    Map.Entry<Long, Segment> segment = segments.floorEntry(offset);
    return segment != null && offset < segment.getKey() + segment.getValue().size;
  }

  boolean needsSync() {
    return end - syncedEnd >= UNSYNCED_BYTES_MAX;
  }

  /** Makes durable all that has been appended. */
  void sync() {
    long upTo = writeOut();
    NavigableMap<Long, Segment> unsynced = segmentsIn(syncedEnd, upTo);
    unsynced.values().forEach(segment -> segment.file().sync());
    if (!unsynced.isEmpty() && unsynced.lastKey() >= namedEnd) {
      disk.syncNames();
      namedEnd = unsynced.lastKey() + 1;
    }
    syncedEnd = upTo;
    closeSpare();
  }

  /** What follows goes to a new file, so that it does not share the fate of a damaged one. */
  synchronized void endSegment() {
    writeOut();
    open = null;
  }

  /** Deletes the segments that lie wholly in a range, unless they are still being written. */
  void deleteWithin(long fromOffset, long toOffset) {
    segments.forEach(
        (start, segment) -> {
          if (start >= fromOffset && start + segment.size <= toOffset && remove(segment)) {
            disk.delete(NAMES.of(start));
          }
        });
  }

  private synchronized boolean remove(Segment segment) {
    if (segment.equals(open)) {
      return false;
    }
    closing.writeLock().lock();
    try {
      segments.remove(segment.start);
      segment.close();
      return true;
    } finally {
      closing.writeLock().unlock();
    }
  }

  /**
   * Closes those that were opened first. One that has yet to be synced stays, to hear of errors.
   */
  private void closeSpare() {
    if (opened.size() <= openMax) {
      return;
    }
    closing.writeLock().lock();
    try {
      opened.stream()
          .filter(it -> !it.equals(open) && it.start + it.size <= syncedEnd)
          .limit(Math.max(0, opened.size() - openMax))
          .toList()
          .forEach(Segment::close);
    } finally {
      closing.writeLock().unlock();
    }
  }

  private NavigableMap<Long, Segment> segmentsIn(long fromOffset, long toOffset) {
    long first = Objects.requireNonNullElse(segments.floorKey(fromOffset), fromOffset);
    var found = new TreeMap<>(segments.subMap(first, Math.max(first, toOffset)));
    found.entrySet().removeIf(it -> it.getKey() + it.getValue().size <= fromOffset);
    return found;
  }

  /** Returns the offset up to which the files now reach. */
  private synchronized long writeOut() {
    if (buffer.size() > 0) {
      Segment last = open;
      if (last == null || last.size >= segmentBytes) {
        last = new Segment(writtenEnd, 0);
        open = last;
        segments.put(writtenEnd, last);
      }
      buffer.writeTo(last.file()::append);
      last.size = last.file().size();
      buffer.reset();
      writtenEnd = end;
    }
    return writtenEnd;
  }

  private final class Segment {
    final long start;
    volatile long size;
    private Disk.@Nullable File file;

    Segment(long start, long size) {
      this.start = start;
      this.size = size;
    }

    synchronized Disk.File file() {
      if (file == null) {
        file = disk.open(NAMES.of(start));
        opened.add(this);
      }
      return file;
    }

    synchronized void close() {
      if (file != null) {
        file.close();
        file = null;
        opened.remove(this);
      }
    }
  }
}

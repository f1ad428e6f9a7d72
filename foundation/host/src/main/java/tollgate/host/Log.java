package tollgate.host;

import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.codec.Invariant;
import tollgate.codec.MalformedException;

/**
 * An append-only sequence of checksummed records, in segment files named {@code
 * <name>-v1-<position>}. A position is a byte offset from the start of the log, and never moves.
 *
 * <p>After a crash the log holds a prefix of what was appended, which includes all that was synced.
 * Appending only fills a buffer, so it never waits for the disk. Any thread may call any method.
 */
public final class Log {
  /** Receives each record as a log opens. */
  public interface Reader {
    void onRecord(long position, byte[] record);
  }

  private static final System.Logger LOG = System.getLogger(Log.class.getName());
  private static final String VERSION = "-v1-";

  /** Records are gathered into writes of about this size. */
  private static final int WRITE_BYTES = 128 << 10;

  private static final byte[] BLANK_HEADER = new byte[RecordHeader.BYTES];

  /** A record that has yet to be written, and how much was durable when it was appended. */
  private record Waiting(int length, Consumer<Encoder> writer, long synced) {}

  private final Disk disk;
  private final String name;
  private final long segmentBytes;
  private final NavigableMap<Long, Disk.File> segments = new ConcurrentSkipListMap<>();

  private final Object dropLock = new Object();

  // Guarded by bufferLock.
  private final Object bufferLock = new Object();
  private List<Waiting> buffer = new ArrayList<>();
  private long end;

  // Guarded by this.
  private final List<Disk.File> unsynced = new ArrayList<>();
  private boolean hasUnsyncedNames;

  private final Encoder gathered = new Encoder();

  /** The newest segment in which a read has met damage. It takes no more, so that it can go. */
  private long damagedSegment = -1;

  private volatile long written;
  private volatile long synced;

  private Log(Disk disk, String name, long segmentBytes) {
    this.disk = disk;
    this.name = name;
    this.segmentBytes = segmentBytes;
  }

  /**
   * Opens or creates a log, shows every whole record to the reader, and cuts off a torn tail.
   *
   * @param onDamage runs if records that had been synced are corrupt or missing. It runs before
   *     they are cut off, since from then on nothing shows that they were ever there.
   */
  public static Log open(
      Disk disk, String name, long segmentBytes, Reader reader, Runnable onDamage) {
    Log log = new Log(disk, name, segmentBytes);
    log.recover(reader, onDamage);
    return log;
  }

  /** Adds a record, which no one may then change, and returns its position. */
  public long append(byte[] record) {
    return append(record.length, out -> out.raw(record));
  }

  /**
   * The same for a record that is encoded only as it is written, by whichever thread does that. So
   * the caller copies nothing, and the writer may read only what never changes.
   */
  public long append(int length, Consumer<Encoder> writer) {
    synchronized (bufferLock) {
      long position = end;
      buffer.add(new Waiting(length, writer, synced));
      end += RecordHeader.BYTES + length;
      return position;
    }
  }

  /** The position that the next record will have. */
  public long end() {
    synchronized (bufferLock) {
      return end;
    }
  }

  /**
   * The record at a position.
   *
   * @throws MalformedException if it has been dropped or has gone bad
   */
  public synchronized byte[] read(long position) {
    if (position >= written) {
      flush();
    }
    Map.Entry<Long, Disk.File> segment = segments.floorEntry(position);
    if (segment == null) {
      throw new MalformedException(name + " no longer holds position " + position);
    }
    return RecordHeader.readRecord(segment.getValue(), segment.getKey(), position)
        .orElseThrow(() -> onCorrupt(segment.getKey(), position));
  }

  private MalformedException onCorrupt(long segment, long position) {
    String complaint = name + " is corrupt at position " + position;
    if (segment > damagedSegment) {
      damagedSegment = segment;
      LOG.log(Level.WARNING, complaint + ". That file will go once its records are old");
    }
    return new MalformedException(complaint);
  }

  /** Hands the buffer to the operating system, which outlives this process but not a power cut. */
  public synchronized void flush() {
    List<Waiting> taken;
    synchronized (bufferLock) {
      if (buffer.isEmpty()) {
        return;
      }
      taken = buffer;
      buffer = new ArrayList<>();
    }
    if (segments.isEmpty()
        || segments.lastKey() == damagedSegment
        || segments.lastEntry().getValue().size() >= segmentBytes) {
      segments.put(written, disk.open(fileName(written)));
      hasUnsyncedNames = true;
    }
    Disk.File file = segments.lastEntry().getValue();
    long position = written;
    gathered.reset();
    for (Waiting record : taken) {
      gather(record, position);
      position += RecordHeader.BYTES + record.length;
      if (gathered.size() >= WRITE_BYTES) {
        writeGathered(file);
      }
    }
    writeGathered(file);
    written = position;
    if (!unsynced.contains(file)) {
      unsynced.add(file);
    }
  }

  private void gather(Waiting record, long position) {
    int start = gathered.size();
    record.writer.accept(gathered.raw(BLANK_HEADER));
    Invariant.check(
        gathered.size() - start == RecordHeader.BYTES + record.length,
        "a record is as long as was said");
    gathered.writeTo(
        (bytes, _) -> RecordHeader.fillIn(bytes, start, record.length, record.synced, position));
  }

  private void writeGathered(Disk.File file) {
    gathered.writeTo(file::append);
    gathered.reset();
  }

  /** Makes durable all that was appended before the call. */
  public synchronized void sync() {
    flush();
    unsynced.forEach(Disk.File::sync);
    unsynced.clear();
    if (hasUnsyncedNames) {
      disk.syncNames();
      hasUnsyncedNames = false;
    }
    synced = written;
  }

  /** Makes the next syncs quicker. Opening cuts off what is left of the room, as a torn tail. */
  public synchronized void reserve(int bytes) {
    if (!segments.isEmpty()) {
      Disk.File file = segments.lastEntry().getValue();
      file.reserve(Math.min(segmentBytes, file.size() + bytes));
    }
  }

  /** Syncs and lets go of the files. */
  public synchronized void close() {
    sync();
    segments.values().forEach(Disk.File::close);
  }

  /**
   * Deletes the segments that end at or before a position. The last segment always stays. No sync
   * waits for this.
   */
  public void dropBefore(long position) {
    synchronized (dropLock) {
      // One at a time, so that a power cut cannot bring back a segment with a gap after it.
      for (Runnable next = takeFirst(position); next != null; next = takeFirst(position)) {
        next.run();
        disk.syncNames();
      }
    }
  }

  private synchronized @Nullable Runnable takeFirst(long endMax) {
    boolean hasEnded =
        segments.size() > 1
            && Objects.requireNonNull(segments.higherKey(segments.firstKey())) <= endMax;
    return hasEnded ? take(segments.firstKey()) : null;
  }

  private synchronized void recover(Reader reader, Runnable onDamage) {
    for (String file : disk.names()) {
      if (file.startsWith(name + VERSION)) {
        segments.put(Long.parseLong(file.substring((name + VERSION).length())), disk.open(file));
      } else if (file.matches(name + "-v\\d+-\\d+")) {
        throw new MalformedException(file + " was written by a later release");
      }
    }
    // What a killed process wrote may still be only in the page cache.
    segments.values().forEach(Disk.File::settle);
    long position = segments.isEmpty() ? 0 : segments.firstKey();
    for (Map.Entry<Long, Disk.File> segment : segments.entrySet()) {
      if (segment.getKey() != position) {
        break;
      }
      position = RecordHeader.scan(segment.getValue(), position, reader);
    }
    cutAt(position, onDamage);
    segments.values().forEach(Disk.File::sync);
    disk.syncNames();
    written = position;
    synced = position;
    synchronized (bufferLock) {
      end = position;
    }
  }

  private void cutAt(long position, Runnable onDamage) {
    for (Map.Entry<Long, Disk.File> segment : segments.descendingMap().entrySet()) {
      long start = segment.getKey();
      Disk.File file = segment.getValue();
      if (start + file.size() > position || start > position) {
        if (RecordHeader.showsSyncPast(position, file, start)) {
          onDamage.run();
        }
        if (start > position) {
          take(start).run();
        } else {
          file.truncate(position - start);
        }
      }
    }
  }

  /** Forgets a segment, and returns the job that deletes it. */
  private Runnable take(long start) {
    Disk.File file = Objects.requireNonNull(segments.remove(start));
    Invariant.check(!segments.isEmpty(), "a log keeps its last segment");
    unsynced.remove(file);
    return () -> {
      file.close();
      disk.delete(fileName(start));
    };
  }

  private String fileName(long start) {
    String digits = Long.toString(start);
    return name + VERSION + "0".repeat(19 - digits.length()) + digits;
  }
}

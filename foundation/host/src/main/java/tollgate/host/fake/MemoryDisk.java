package tollgate.host.fake;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import tollgate.host.Disk;

/** A disk that knows what has been synced, and can lose or tear the rest. */
public final class MemoryDisk implements Disk {
  private Map<String, MemoryFile> files = new TreeMap<>();
  private Map<String, MemoryFile> syncedNames = new TreeMap<>();
  private boolean isFull;
  private long ballastBytes;
  private int openCount;
  private long capacityBytes = Long.MAX_VALUE;

  @Override
  public List<String> names() {
    return List.copyOf(files.keySet());
  }

  @Override
  public File open(String name) {
    openCount++;
    return files.computeIfAbsent(name, _ -> new MemoryFile());
  }

  @Override
  public void rename(String from, String to) {
    files.put(to, Objects.requireNonNull(files.remove(from), from));
  }

  @Override
  public void delete(String name) {
    files.remove(name);
  }

  @Override
  public void syncNames() {
    syncedNames = new TreeMap<>(files);
  }

  @Override
  public long freeBytes() {
    return capacityBytes - sizeBytes();
  }

  /** It changes only what {@link #freeBytes} says. */
  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** How many more files have been opened than closed. */
  public int openCount() {
    return openCount;
  }

  @Override
  public long sizeBytes() {
    return ballastBytes + files.values().stream().mapToLong(MemoryFile::size).sum();
  }

  /** Counts so much more among its files, to act as a large disk with no memory spent. */
  public void setBallastBytes(long ballastBytes) {
    this.ballastBytes = ballastBytes;
  }

  /** While the disk is full, appends fail. */
  public void setFull(boolean isFull) {
    this.isFull = isFull;
  }

  /** Keeps a random part of what was not synced, and may garble it. */
  public void losePower(RandomGenerator random) {
    if (random.nextBoolean()) {
      files = new TreeMap<>(syncedNames);
    }
    syncNames();
    files.values().forEach(file -> file.tear(random));
  }

  /** Fails a file's sync as Linux does: the bytes still read back, but will never be written. */
  public void failSync(String name) {
    MemoryFile file = Objects.requireNonNull(files.get(name), name);
    file.unwrittenFrom = file.syncedSize;
    file.unwrittenTo = file.size;
  }

  /** Flips one bit of a file, synced or not. */
  public void corrupt(String name, int offset) {
    Objects.requireNonNull(files.get(name), name).bytes[offset] ^= 1;
  }

  /** From now on a read fails if it includes this byte of a file, as over a bad sector. */
  public void spoil(String name, int offset) {
    Objects.requireNonNull(files.get(name), name).unreadable = offset;
  }

  /** While this holds, all reads of the files whose names contain a text fail. */
  public void setUnreadable(String part, boolean isUnreadable) {
    files.forEach((name, file) -> file.isUnreadable = isUnreadable && name.contains(part));
  }

  /** A backup, from which to bring a validator back with an old disk. */
  public MemoryDisk copy() {
    MemoryDisk copy = new MemoryDisk();
    files.forEach(
        (name, file) -> {
          File twin = copy.open(name);
          twin.append(file.read(0, file.size));
          twin.sync();
        });
    copy.syncNames();
    return copy;
  }

  private final class MemoryFile implements File {
    private byte[] bytes = new byte[0];
    private int size;
    private int syncedSize;
    private int unwrittenFrom;
    private int unwrittenTo;
    private int unreadable = -1;
    private boolean isUnreadable;

    @Override
    public long size() {
      return size;
    }

    @Override
    public void append(byte[] more, int length) {
      if (isFull) {
        throw new UncheckedIOException(new IOException("No space left on device"));
      }
      if (size + length > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.max(size + length, 2 * size));
      }
      System.arraycopy(more, 0, bytes, size, length);
      size += length;
    }

    @Override
    public byte[] read(long offset, int length) {
      Objects.checkFromIndexSize(offset, length, size);
      if (isUnreadable || (offset <= unreadable && unreadable < offset + length)) {
        throw new UncheckedIOException(new IOException("Input/output error"));
      }
      return Arrays.copyOfRange(bytes, (int) offset, (int) offset + length);
    }

    @Override
    public void truncate(long newSize) {
      size = (int) Math.min(size, newSize);
      syncedSize = Math.min(syncedSize, size);
    }

    @Override
    public void sync() {
      syncedSize = size;
    }

    @Override
    public void settle() {
      sync();
      dropUnwritten();
    }

    @Override
    public void close() {
      openCount--;
    }

    private void dropUnwritten() {
      Arrays.fill(bytes, unwrittenFrom, unwrittenTo, (byte) 0);
      unwrittenTo = unwrittenFrom;
    }

    private void tear(RandomGenerator random) {
      dropUnwritten();
      size = random.nextBoolean() ? syncedSize : random.nextInt(syncedSize, size + 1);
      if (size > syncedSize && random.nextBoolean()) {
        int from = random.nextInt(syncedSize, size);
        Arrays.fill(bytes, from, random.nextInt(from, size) + 1, (byte) 0);
      }
      syncedSize = size;
    }
  }
}

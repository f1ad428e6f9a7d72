package tollgate.validator.files;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.zip.CRC32C;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;
import tollgate.host.Disk;

/**
 * A file of checksummed frames that is written once and then read at random.
 *
 * <p>Sealing appends a directory frame and its offset, syncs, and only then takes {@link #UNSEALED}
 * off the name. So a sealed file opens without a scan, unlike a log, and is whole unless the disk
 * has gone bad. Damage is thrown as {@link MalformedException}.
 */
public final class FramedFile implements AutoCloseable {
  public static final String UNSEALED = ".open";
  public static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** A large backlog of dirty pages would delay the syncs that votes wait for. */
  public static final int UNSYNCED_BYTES_MAX = 1 << 20;

  /** Frames that are added together are written once they have so much. */
  private static final int WRITE_BYTES = 64 << 10;

  private static final int SPARE_BYTES_MAX = 1 << 20;
  private static final ThreadLocal<Encoder> SPARE = ThreadLocal.withInitial(Encoder::new);

  private final Disk disk;
  private final String name;
  private final Disk.File file;
  private long size;
  private long unsyncedBytes;
  private boolean isReplaceable;
  private boolean hasFailedRead;
  private boolean hasShownDamage;

  /** Opens a file by its whole name, creating it if there is none. */
  public FramedFile(Disk disk, String name) {
    this.disk = disk;
    this.name = name;
    this.file = disk.open(name);
    this.size = file.size();
  }

  /** Opens one whose contents can be had elsewhere, so that a bad sector is only damage. */
  public static FramedFile replaceable(Disk disk, String name) {
    FramedFile opened = new FramedFile(disk, name);
    opened.isReplaceable = true;
    return opened;
  }

  public boolean hasFailedRead() {
    return hasFailedRead;
  }

  public boolean hasShownDamage() {
    return hasShownDamage;
  }

  public long size() {
    return size;
  }

  /** Adds a frame and returns its offset. */
  public long append(byte[] content) {
    return appendAll(1, (out, _) -> out.raw(content))[0];
  }

  /**
   * Adds some frames in few writes, and returns their offsets.
   *
   * @param content writes the one of a number, after what the encoder has. It must use no file
   */
  public long[] appendAll(int count, ObjIntConsumer<Encoder> content) {
    long[] offsets = new long[count];
    Encoder out = SPARE.get().reset();
    for (int i = 0; i < count; i++) {
      int start = out.size();
      long offset = size + start;
      offsets[i] = offset;
      content.accept(out.fixed64(0), i);
      out.writeTo((bytes, end) -> writeHeader(bytes, start, end, offset));
      if (out.size() >= WRITE_BYTES || i == count - 1) {
        if (out.size() > SPARE_BYTES_MAX) {
          SPARE.remove();
        }
        out.writeTo(this::write);
        out.reset();
      }
    }
    return offsets;
  }

  private static void writeHeader(byte[] bytes, int start, int end, long offset) {
    int length = end - start - HEADER_BYTES;
    ByteBuffer.wrap(bytes, start, HEADER_BYTES)
        .putInt(length)
        .putInt(checksum(offset, bytes, start + HEADER_BYTES, length));
  }

  /** So many frames in a row, in one read. They lie within so many bytes. */
  public List<ByteBuffer> readAll(long firstOffset, int count, long bytesMax) {
    requireWhole(firstOffset >= 0 && firstOffset <= size && bytesMax >= 0);
    byte[] bytes = bytesAt(firstOffset, Math.toIntExact(Math.min(bytesMax, size - firstOffset)));
    List<ByteBuffer> frames = new ArrayList<>();
    for (ByteBuffer in = ByteBuffer.wrap(bytes); frames.size() < count; ) {
      long offset = firstOffset + in.position();
      requireWhole(in.remaining() >= HEADER_BYTES);
      int length = in.getInt();
      int checksum = in.getInt();
      requireWhole(length >= 0 && length <= in.remaining());
      requireWhole(checksum == checksum(offset, bytes, in.position(), length));
      frames.add(in.slice(in.position(), length));
      in.position(in.position() + length);
    }
    return frames;
  }

  public byte[] read(long offset) {
    requireWhole(offset >= 0 && offset <= size - HEADER_BYTES);
    ByteBuffer header = ByteBuffer.wrap(bytesAt(offset, HEADER_BYTES));
    int length = header.getInt();
    requireWhole(length >= 0 && length <= size - offset - HEADER_BYTES);
    byte[] content = bytesAt(offset + HEADER_BYTES, length);
    requireWhole(header.getInt() == checksum(offset, content, 0, length));
    return content;
  }

  /** Some of the content of the frame at an offset. No checksum covers that, so the caller must. */
  public byte[] readPart(long offset, int from, int length) {
    requireWhole(from >= 0 && length >= 0 && length <= size - offset - HEADER_BYTES - from);
    return bytesAt(offset + HEADER_BYTES + from, length);
  }

  /** Where the frame at an offset ends by its own header, which may be wrong; or else the size. */
  public long endOf(long offset) {
    try {
      requireWhole(offset <= size - HEADER_BYTES);
      int length = ByteBuffer.wrap(bytesAt(offset, Integer.BYTES)).getInt();
      return length <= 0 ? size : Math.min(size, offset + HEADER_BYTES + length);
    } catch (MalformedException noHeader) {
      return size;
    }
  }

  /** The frame that the file was sealed with. */
  public byte[] directory() {
    requireWhole(size >= Long.BYTES);
    return read(ByteBuffer.wrap(bytesAt(size - Long.BYTES, Long.BYTES)).getLong());
  }

  public void truncate(long newSize) {
    file.truncate(newSize);
    size = newSize;
  }

  public void sync() {
    file.sync();
    unsyncedBytes = 0;
  }

  /** See {@link Disk.File#settle}. */
  public void settle() {
    file.settle();
  }

  /** Makes the file durable under its name less {@link #UNSEALED}, and closes it. */
  public void seal(byte[] directory) {
    write(ByteBuffer.allocate(Long.BYTES).putLong(append(directory)).array(), Long.BYTES);
    file.sync();
    file.close();
    disk.rename(name, name.substring(0, name.length() - UNSEALED.length()));
    disk.syncNames();
  }

  public void delete() {
    file.close();
    disk.delete(name);
  }

  @Override
  public void close() {
    file.close();
  }

  byte[] bytesAt(long offset, int length) {
    try {
      return file.read(offset, length);
    } catch (UncheckedIOException failure) {
      hasFailedRead = true;
      throw isReplaceable ? new MalformedException(failure.toString()) : failure;
    }
  }

  private void write(byte[] bytes, int length) {
    file.append(bytes, length);
    size += length;
    unsyncedBytes += length;
    if (unsyncedBytes >= UNSYNCED_BYTES_MAX) {
      sync();
    }
  }

  /** Covers the offset, and is never zero for zeros, which is what a torn write often leaves. */
  private static int checksum(long offset, byte[] bytes, int from, int length) {
    CRC32C crc = new CRC32C();
    crc.update(ByteBuffer.allocate(Long.BYTES).putLong(~offset).array());
    crc.update(bytes, from, length);
    return (int) crc.getValue() | 1;
  }

  private void requireWhole(boolean isWhole) {
    if (!isWhole) {
      hasShownDamage = true;
      throw new MalformedException(name + " is damaged");
    }
  }
}

package tollgate.host;

import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * What precedes each record of a {@link Log}.
 *
 * @param synced how much of the log was durable when the record was appended. It tells damage from
 *     a torn tail: a bad record below a later record's mark had been synced.
 */
record RecordHeader(int length, long synced, int checksum) {
  static final int BYTES = 20;

  /**
   * Writes the header of the record that follows it in an array. The header's own checksum covers
   * its position, so bytes that look like one elsewhere fail.
   */
  static void fillIn(byte[] bytes, int offset, int length, long synced, long position) {
    ByteBuffer out = ByteBuffer.wrap(bytes, offset, BYTES);
    out.putInt(length).putLong(synced).putInt(crc(bytes, offset + BYTES, length));
    out.putInt(seal(bytes, offset, position));
  }

  static Optional<byte[]> readRecord(Disk.File file, long start, long position) {
    long offset = position - start;
    if (offset + BYTES > file.size()) {
      return Optional.empty();
    }
    return decode(file.read(offset, BYTES), 0, position)
        .filter(header -> header.length <= file.size() - offset - BYTES)
        .flatMap(header -> header.match(file.read(offset + BYTES, header.length)));
  }

  /** Shows the reader a segment's whole records, and returns the position after the last. */
  static long scan(Disk.File file, long start, Log.Reader reader) {
    long position = start;
    for (Optional<byte[]> record = readRecord(file, start, position);
        record.isPresent();
        record = readRecord(file, start, position)) {
      reader.onRecord(position, record.get());
      position += BYTES + record.get().length;
    }
    return position;
  }

  /** Whether any header after {@code position} in the segment says that it had been synced. */
  static boolean showsSyncPast(long position, Disk.File file, long start) {
    long from = Math.max(position, start);
    byte[] rest = file.read(from - start, Math.toIntExact(start + file.size() - from));
    for (int at = 0; at + BYTES <= rest.length; at++) {
      if (decode(rest, at, from + at).filter(header -> header.synced > position).isPresent()) {
        return true;
      }
    }
    return false;
  }

  private Optional<byte[]> match(byte[] record) {
    return crc(record, 0, length) == checksum ? Optional.of(record) : Optional.empty();
  }

  private static Optional<RecordHeader> decode(byte[] bytes, int offset, long position) {
    ByteBuffer in = ByteBuffer.wrap(bytes, offset, BYTES);
    RecordHeader header = new RecordHeader(in.getInt(), in.getLong(), in.getInt());
    int seal = in.getInt();
    boolean isPlausible = header.length >= 0 && header.synced >= 0 && header.synced <= position;
    // At one position in 2^32, reserved zeros would pass for an empty record.
    boolean isBlank = header.length == 0 && header.synced == 0 && seal == 0;
    return isPlausible && !isBlank && seal == seal(bytes, offset, position)
        ? Optional.of(header)
        : Optional.empty();
  }

  private static int seal(byte[] bytes, int offset, long position) {
    return crc(bytes, offset, BYTES - Integer.BYTES) ^ Long.hashCode(position);
  }

  private static int crc(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }
}

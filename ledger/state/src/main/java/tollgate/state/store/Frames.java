package tollgate.state.store;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Checksummed frames in the log. A frame's <i>place</i> is its offset and its length in one number,
 * so that one read fetches it. Places rise, and are never 0.
 */
final class Frames {
  private static final int UNIT_BYTES = 16;
  private static final int LENGTH_BITS = 12;
  private static final int CHECKSUM_BYTES = Integer.BYTES;
  private static final ThreadLocal<ByteBuffer> SPARE =
      ThreadLocal.withInitial(() -> ByteBuffer.allocate(UNIT_BYTES << LENGTH_BITS));

  private Frames() {}

  static long offset(long place) {
    return place >>> LENGTH_BITS;
  }

  static long firstPlaceAt(long offset) {
    return offset << LENGTH_BITS;
  }

  static int length(long place) {
    return UNIT_BYTES * (int) (place & ((1 << LENGTH_BITS) - 1));
  }

  /** A frame for the caller to put its content in. */
  static ByteBuffer begin(int contentBytes) {
    return ByteBuffer.allocate(lengthFor(contentBytes)).position(CHECKSUM_BYTES);
  }

  /** The same in the thread's own buffer, so it must be appended before the next is begun. */
  static ByteBuffer beginSpare(int contentBytes) {
    return SPARE.get().limit(lengthFor(contentBytes)).position(CHECKSUM_BYTES);
  }

  @SuppressWarnings("ByteBufferBackingArray") // It was begun here, at the start of an array.
  static long append(NodeLog log, ByteBuffer frame) {
    long place = firstPlaceAt(log.end()) | frame.limit() / UNIT_BYTES;
    Arrays.fill(frame.array(), frame.position(), frame.limit(), (byte) 0);
    frame.putInt(0, checksum(place, frame.array(), frame.limit()));
    log.append(frame.array(), frame.limit());
    return place;
  }

  /** The content, followed by some padding. */
  static ByteBuffer read(NodeLog log, long place) {
    ByteBuffer frame = ByteBuffer.wrap(log.read(offset(place), length(place)));
    if (frame.getInt() != checksum(place, frame.array(), frame.limit())) {
      throw new DamagedStateException(offset(place));
    }
    return frame;
  }

  private static int lengthFor(int contentBytes) {
    return UNIT_BYTES * Math.ceilDiv(CHECKSUM_BYTES + contentBytes, UNIT_BYTES);
  }

  /** It covers the place, so a frame that has strayed does not pass. Zeros never do. */
  private static int checksum(long place, byte[] frame, int length) {
    CRC32C crc = new CRC32C();
    crc.update(frame, CHECKSUM_BYTES, length - CHECKSUM_BYTES);
    return ((int) crc.getValue() ^ Long.hashCode(place)) | 1;
  }
}

package tollgate.state.store;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Checksummed frames in the log. A frame's <i>place</i> is its offset and its length in one number,
 * so that one read fetches it. Places rise, and are never 0.
 */
final class Frames {
  // A frame's first byte says what it holds. Those below these are the types of node.
  static final byte VERSION = 4;
  static final byte RUN = 5;
  static final byte FIRST_CHANGES = 6;

  /** Reading a gap of this size is cheaper than a second request. */
  private static final int GAP_BYTES_MAX = 32 << 10;

  /** The kernel reads ahead only so much for one request. */
  private static final int EXPECTED_BYTES_MAX = 512 << 10;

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

  /**
   * One of any size in the thread's own buffer, so it must be appended before the next is begun.
   */
  static ByteBuffer beginSpare() {
    return SPARE.get().clear().position(CHECKSUM_BYTES);
  }

  @SuppressWarnings("ByteBufferBackingArray") // It was begun here, at the start of an array.
  static long append(NodeLog log, ByteBuffer frame) {
    frame.limit(lengthFor(frame.position() - CHECKSUM_BYTES));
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

  /** The same after its type, which is wrong only if the frame is from another run's log. */
  static ByteBuffer read(NodeLog log, long place, byte type) {
    ByteBuffer frame = read(log, place);
    if (frame.get() != type) {
      throw new DamagedStateException(offset(place));
    }
    return frame;
  }

  /** Starts reading frames at rising places, those that lie close in one go. */
  static void expect(NodeLog log, long[] places) {
    for (int i = 0; i < places.length; ) {
      long from = offset(places[i]);
      long to = from;
      while (i < places.length
          && offset(places[i]) <= to + GAP_BYTES_MAX
          && to - from < EXPECTED_BYTES_MAX) {
        to = offset(places[i]) + length(places[i++]);
      }
      log.expect(from, (int) (to - from));
    }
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

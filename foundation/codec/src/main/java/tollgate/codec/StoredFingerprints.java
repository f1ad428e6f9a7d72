package tollgate.codec;

import java.nio.ByteBuffer;
import java.util.function.ToLongFunction;
import java.util.zip.CRC32C;

/**
 * {@link Fingerprints} that have gone to a file. A look-up reads one block of about 3 KB, unless a
 * filter shows that it need not.
 */
public final class StoredFingerprints {
  /** Reads from that file. */
  public interface Reader {
    byte[] read(long offset, int length);
  }

  private static final int CELLS_PER_BLOCK = 256;

  /** With four bits for each, about one look-up in fifty is in vain. */
  private static final int KEYS_PER_FILTER_WORD = 6;

  private final int cells;
  private final long[] offsets;
  private final int[] lengths;
  private final long[] filter;

  /**
   * Writes them.
   *
   * @param append returns the offset that some bytes got
   */
  public StoredFingerprints(Fingerprints all, long filterBytesMax, ToLongFunction<byte[]> append) {
    cells = all.cells();
    offsets = new long[Math.ceilDiv(cells, CELLS_PER_BLOCK)];
    lengths = new int[offsets.length];
    filter =
        new long[1 + Math.clamp(filterBytesMax / Long.BYTES, 0, all.size() / KEYS_PER_FILTER_WORD)];
    for (int block = 0; block < offsets.length; block++) {
      Encoder out = new Encoder(16 * CELLS_PER_BLOCK);
      all.forEachNear(
          block * CELLS_PER_BLOCK,
          CELLS_PER_BLOCK,
          (head, tail) -> {
            filter[wordFor(head)] |= bitsOf(tail);
            out.fixed64(head).raw(bytesOf(tail));
          });
      byte[] bytes = out.raw(bytesOf(checksum(out.toArray(), out.size()))).toArray();
      offsets[block] = append.applyAsLong(bytes);
      lengths[block] = bytes.length;
    }
  }

  public boolean has(Hash key, Reader file) {
    long head = Fingerprints.headOf(key);
    int tail = Fingerprints.tailOf(key);
    if ((~filter[wordFor(head)] & bitsOf(tail)) != 0) {
      return false;
    }
    int block = (int) Math.unsignedMultiplyHigh(head, cells) / CELLS_PER_BLOCK;
    ByteBuffer in = ByteBuffer.wrap(file.read(offsets[block], lengths[block]));
    int end = lengths[block] - Integer.BYTES;
    Invariant.check(
        in.getInt(end) == checksum(in.array(), end), "a disk gives back the ids that it was given");
    boolean isFound = false;
    while (in.position() < end) {
      isFound |= ((in.getLong() ^ head) | (in.getInt() ^ tail)) == 0;
    }
    return isFound;
  }

  /** What it takes of the heap. */
  public long bytes() {
    return (long) filter.length * Long.BYTES + (long) offsets.length * (Long.BYTES + Integer.BYTES);
  }

  private static byte[] bytesOf(int word) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(word).array();
  }

  private static int checksum(byte[] bytes, int length) {
    CRC32C sum = new CRC32C();
    sum.update(bytes, 0, length);
    return (int) sum.getValue();
  }

  private int wordFor(long head) {
    return (int) Math.unsignedMultiplyHigh(head, filter.length);
  }

  private static long bitsOf(int tail) {
    return 1L << tail | 1L << (tail >>> 8) | 1L << (tail >>> 16) | 1L << (tail >>> 24);
  }
}

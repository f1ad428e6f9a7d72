package tollgate.state.store;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;

/**
 * Changes as peers exchange them. A strip is a {@link Section}'s number, a length of four bytes,
 * and that much of the section's {@link Changes}. Of one key's changes the last counts.
 */
final class Strips {
  static final int HEADER_BYTES = 1 + Integer.BYTES;

  private static final int OFFSET_BITS = 27;

  private final byte[] bytes;

  /** For each change, its section, the start of its key and then its offset. */
  private long[] order = new long[1024];

  private int count;

  private Strips(byte[] bytes) {
    this.bytes = bytes;
  }

  static byte[] header(Section section, int length) {
    return ByteBuffer.allocate(HEADER_BYTES).put((byte) section.ordinal()).putInt(length).array();
  }

  /** Shows the offset of each change, or throws {@link MalformedException}. */
  static void forEach(byte[] strips, ObjIntConsumer<Section> action) {
    for (ByteBuffer in = ByteBuffer.wrap(strips); in.hasRemaining(); ) {
      require(in.remaining() >= HEADER_BYTES);
      int section = in.get();
      int length = in.getInt();
      require(section >= 0 && section < Section.ALL.size());
      require(length >= 0 && length <= in.remaining());
      int end = in.position() + length;
      for (int at = in.position(); at < end; at += sizeAt(strips, at)) {
        require(end - at >= Changes.VALUE_AT && end - at >= sizeAt(strips, at));
        action.accept(Section.ALL.get(section), at);
      }
      in.position(end);
    }
  }

  /** Our own, in the order of their keys and with hardly any that a later one replaces. */
  static byte[] merged(byte[] strips) {
    Strips all = new Strips(strips);
    forEach(strips, all::add);
    return all.merge();
  }

  /** The same for one section's changes, with no header. */
  static byte[] merged(Section section, byte[] changes) {
    Strips all = new Strips(changes);
    for (int at = 0; at < changes.length; at += sizeAt(changes, at)) {
      all.add(section, at);
    }
    return all.merge();
  }

  static void require(boolean isWellFormed) {
    if (!isWellFormed) {
      throw new MalformedException("the changes are malformed");
    }
  }

  static int sizeAt(byte[] strips, int at) {
    return Changes.VALUE_AT + Changes.valueBytes(strips, at);
  }

  private void add(Section section, int at) {
    order = count == order.length ? Arrays.copyOf(order, 2 * count) : order;
    long start = Words.get(bytes, at) >>> (OFFSET_BITS + 2) << OFFSET_BITS;
    order[count++] = (long) section.ordinal() << (Long.SIZE - 2) | start | at;
  }

  private byte[] merge() {
    Arrays.sort(order, 0, count);
    int[] sizes = new int[Section.ALL.size()];
    int kept = 0;
    for (int i = 0; i < count; i++) {
      if (i + 1 == count || !haveOneKey(i, i + 1)) {
        sizes[sectionOf(i)] += sizeAt(bytes, offsetOf(i));
        order[kept++] = order[i];
      }
    }
    ByteBuffer out = ByteBuffer.allocate(sizes.length * HEADER_BYTES + Arrays.stream(sizes).sum());
    int next = 0;
    for (Section section : Section.ALL) {
      out.put(header(section, sizes[section.ordinal()]));
      for (; next < kept && sectionOf(next) == section.ordinal(); next++) {
        out.put(bytes, offsetOf(next), sizeAt(bytes, offsetOf(next)));
      }
    }
    return out.array();
  }

  private boolean haveOneKey(int a, int b) {
    int atA = offsetOf(a);
    int atB = offsetOf(b);
    return order[a] >>> OFFSET_BITS == order[b] >>> OFFSET_BITS
        && Arrays.equals(bytes, atA, atA + Hash.BYTES, bytes, atB, atB + Hash.BYTES);
  }

  private int sectionOf(int index) {
    return (int) (order[index] >>> (Long.SIZE - 2));
  }

  private int offsetOf(int index) {
    return (int) order[index] & ((1 << OFFSET_BITS) - 1);
  }
}

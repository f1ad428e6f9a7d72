package tollgate.codec;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Reads what {@link Encoder} wrote, and throws {@link MalformedException} on anything else. */
public final class Decoder {
  private final byte[] buffer;
  private final int end;
  private int position;
  private long itemsLeft = Long.MAX_VALUE;

  public Decoder(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public Decoder(byte[] buffer, int offset, int length) {
    this.buffer = buffer;
    this.position = offset;
    this.end = offset + length;
  }

  /** Reads one value that must fill the bytes. */
  public static <T> T whole(byte[] bytes, Function<Decoder, T> read) {
    Decoder in = new Decoder(bytes);
    T value = read.apply(in);
    in.finish();
    return value;
  }

  /** Limits the items of all lists together. One byte can make an item that takes fifty. */
  public Decoder withItemsMax(long itemsMax) {
    itemsLeft = itemsMax;
    return this;
  }

  public int u8() {
    return buffer[take(1)] & 0xFF;
  }

  public boolean bool() {
    int value = u8();
    if (value > 1) {
      throw new MalformedException("a boolean must be 0 or 1");
    }
    return value == 1;
  }

  public <E extends Enum<E>> E tag(E[] constants) {
    int index = u8();
    if (index >= constants.length) {
      throw new MalformedException("unknown tag " + index);
    }
    return constants[index];
  }

  /** Reads a format's version byte, and refuses any but the one that this release knows. */
  public void version(int known, String format) {
    int found = u8();
    if (found != known) {
      throw new MalformedException(
          format + " has version " + found + ", but this release reads version " + known);
    }
  }

  public long nat() {
    long value = unsigned();
    if (value < 0) {
      throw new MalformedException("a number is too large");
    }
    return value;
  }

  /** A number from 0 to {@code max}, both included. */
  public int natUpTo(int max) {
    long value = nat();
    if (value > max) {
      throw new MalformedException(value + " is over the limit of " + max);
    }
    return (int) value;
  }

  /** A count of items that each take at least one of the remaining bytes. */
  public int count(int max) {
    int count = natUpTo(max);
    if (count > remaining()) {
      throw new MalformedException("the bytes end early");
    }
    return count;
  }

  public long signed() {
    long zigzag = unsigned();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  public long fixed64() {
    return (long) Hash.WORD.get(buffer, take(Long.BYTES));
  }

  public Hash hash() {
    return Hash.read(buffer, take(Hash.BYTES));
  }

  public byte[] raw(int length) {
    int start = take(length);
    return Arrays.copyOfRange(buffer, start, start + length);
  }

  public byte[] bytes(int lengthMax) {
    return raw(count(lengthMax));
  }

  public String text(int bytesMax) {
    int length = count(bytesMax);
    if (isAscii(length)) {
      return length == 0
          ? ""
          : new String(buffer, take(length), length, StandardCharsets.ISO_8859_1);
    }
    try {
      return StandardCharsets.UTF_8
          .newDecoder()
          .decode(ByteBuffer.wrap(buffer, take(length), length))
          .toString();
    } catch (CharacterCodingException e) {
      throw new MalformedException("text is not UTF-8");
    }
  }

  /** In the form that {@link List#copyOf} keeps, which for up to two items is one object. */
  public <T> List<T> list(int countMax, Function<Decoder, T> readItem) {
    return items(listCount(countMax), readItem);
  }

  /** How a {@link #list} begins. */
  public int listCount(int countMax) {
    int count = count(countMax);
    itemsLeft -= count;
    if (itemsLeft < 0) {
      throw new MalformedException("the lists hold too many items in all");
    }
    return count;
  }

  /** A list whose count the reader knows. */
  public <T> List<T> items(int count, Function<Decoder, T> readItem) {
    if (count <= 1) {
      return count == 0 ? List.of() : List.of(readItem.apply(this));
    }
    if (count == 2) {
      return List.of(readItem.apply(this), readItem.apply(this));
    }
    @SuppressWarnings("unchecked") // It is only copied.
    T[] items = (T[]) new Object[count];
    for (int i = 0; i < count; i++) {
      items[i] = readItem.apply(this);
    }
    return List.of(items);
  }

  public void skip(int length) {
    take(length);
  }

  /** If the next bytes are the same as all since a position, skips them and says so. */
  public boolean skipRepeat(int from) {
    int length = position - from;
    boolean repeats = length <= remaining() && isSame(from, position, position, position + length);
    position += repeats ? length : 0;
    return repeats;
  }

  /** The offset of the next byte in the underlying array. */
  public int position() {
    return position;
  }

  /** The hash of a tag, and then of what has been read since a position. */
  public Hash hashSince(int from, int tag) {
    return Hash.of(tag, buffer, from, position - from);
  }

  /** Whether two ranges of positions hold the same bytes. */
  public boolean isSame(int aFrom, int aTo, int bFrom, int bTo) {
    return Arrays.equals(buffer, aFrom, aTo, buffer, bFrom, bTo);
  }

  public int remaining() {
    return end - position;
  }

  /** Refuses bytes left over. */
  public void finish() {
    if (position != end) {
      throw new MalformedException(remaining() + " bytes follow the end");
    }
  }

  /** Most numbers are one byte, and this much is small enough to be inlined everywhere. */
  private long unsigned() {
    int first = u8();
    return first < 0x80 ? first : unsignedAfter(first);
  }

  private long unsignedAfter(int first) {
    long value = first & 0x7F;
    for (int shift = 7; ; shift += 7) {
      int next = u8();
      if (shift == 63 && next > 1) {
        throw new MalformedException("a number is too large");
      }
      value |= (long) (next & 0x7F) << shift;
      if (next == 0) {
        throw new MalformedException("a number is not in its shortest form");
      }
      if (next < 0x80) {
        return value;
      }
    }
  }

  /** Whether the next bytes need no decoder, which takes far longer to make than to run. */
  private boolean isAscii(int length) {
    int all = 0;
    for (int at = position; at < position + length; at++) {
      all |= buffer[at];
    }
    return all >= 0;
  }

  private int take(int length) {
    if (length < 0 || length > end - position) {
      throw new MalformedException("the bytes end early");
    }
    int start = position;
    position += length;
    return start;
  }
}

package tollgate.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;

/** Writes values for {@link Decoder} to read. */
public final class Encoder {
  /** A thread keeps its buffer only up to this size, which holds a full cut's receipts. */
  private static final int SPARE_BYTES_MAX = 1 << 20;

  /** Past so many characters, the library encodes a text sooner than a loop looks through it. */
  private static final int SHORT_TEXT = 32;

  private static final ThreadLocal<Encoder> SPARE = ThreadLocal.withInitial(Encoder::new);

  private byte[] buffer;
  private int size;
  private boolean isLent;

  public Encoder() {
    this(128);
  }

  public Encoder(int capacityBytes) {
    buffer = new byte[capacityBytes];
  }

  /** The hash of what a writer writes. The encoder is the thread's own, and must not be kept. */
  public static Hash hashOf(Consumer<Encoder> writer) {
    return withSpare(writer, Encoder::digest);
  }

  /** Likewise the bytes, for which it makes one array of just their size. */
  public static byte[] bytesOf(Consumer<Encoder> writer) {
    return withSpare(writer, Encoder::toArray);
  }

  /** The length of a text in UTF-8. */
  public static int sizeOfText(String text) {
    boolean isPlain = text.length() <= SHORT_TEXT && isAscii(text);
    return isPlain ? text.length() : text.getBytes(StandardCharsets.UTF_8).length;
  }

  public static boolean isAscii(String text) {
    int all = 0;
    for (int i = 0; i < text.length(); i++) {
      all |= text.charAt(i);
    }
    return all < 0x80;
  }

  public Encoder u8(int value) {
    reserve(1);
    buffer[size++] = (byte) value;
    return this;
  }

  public Encoder bool(boolean value) {
    return u8(value ? 1 : 0);
  }

  /** A constant's position in its enum, so constants may only be appended. */
  public Encoder tag(Enum<?> value) {
    return u8(value.ordinal());
  }

  /** A number that is not negative. */
  public Encoder nat(long value) {
    if (value < 0) {
      throw new IllegalArgumentException("negative: " + value);
    }
    return unsigned(value);
  }

  /** Any number, in zigzag form. */
  public Encoder signed(long value) {
    return unsigned((value << 1) ^ (value >> 63));
  }

  /** Eight big-endian bytes. */
  public Encoder fixed64(long value) {
    reserve(Long.BYTES);
    Hash.WORD.set(buffer, size, value);
    size += Long.BYTES;
    return this;
  }

  public Encoder hash(Hash value) {
    reserve(Hash.BYTES);
    value.write(buffer, size);
    size += Hash.BYTES;
    return this;
  }

  /** Bytes whose length the reader knows. */
  public Encoder raw(byte[] value) {
    return raw(value, 0, value.length);
  }

  public Encoder raw(byte[] value, int offset, int length) {
    reserve(length);
    System.arraycopy(value, offset, buffer, size, length);
    size += length;
    return this;
  }

  /** A length, then the bytes. */
  public Encoder bytes(byte[] value) {
    return nat(value.length).raw(value);
  }

  public Encoder text(String value) {
    return value.isEmpty() ? u8(0) : bytes(value.getBytes(StandardCharsets.UTF_8));
  }

  /** A count, then each item. */
  public <T> Encoder list(Collection<T> items, BiConsumer<? super T, Encoder> writeItem) {
    nat(items.size());
    if (items.isEmpty()) {
      return this;
    }
    for (T item : items) {
      writeItem.accept(item, this);
    }
    return this;
  }

  public int size() {
    return size;
  }

  /** Empties the encoder and keeps its buffer. */
  public Encoder reset() {
    size = 0;
    return this;
  }

  public byte[] toArray() {
    return Arrays.copyOf(buffer, size);
  }

  /** Lends the buffer, with the size of what has been written, in place of a copy. */
  public void writeTo(ObjIntConsumer<byte[]> sink) {
    sink.accept(buffer, size);
  }

  /** The hash of all that has been written. */
  public Hash digest() {
    return Hash.of(buffer, 0, size);
  }

  private static <T> T withSpare(Consumer<Encoder> writer, Function<Encoder, T> result) {
    Encoder spare = SPARE.get();
    Encoder out = spare.isLent ? new Encoder() : spare.reset();
    out.isLent = true;
    try {
      writer.accept(out);
      return result.apply(out);
    } finally {
      out.isLent = false;
      if (out.buffer.length > SPARE_BYTES_MAX) {
        SPARE.remove();
      }
    }
  }

  private Encoder unsigned(long value) {
    reserve(10);
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      buffer[size++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    buffer[size++] = (byte) rest;
    return this;
  }

  private void reserve(int more) {
    if (more > buffer.length - size) {
      buffer = Arrays.copyOf(buffer, Math.max(size + more, 2 * buffer.length));
    }
  }
}

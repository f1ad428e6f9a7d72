package tollgate.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.NoSuchProviderException;
import java.util.HexFormat;

/** A SHA-256 digest, as four big-endian words. Hashes order as their bytes do. */
public record Hash(long w0, long w1, long w2, long w3) implements Comparable<Hash> {
  public static final int BYTES = 32;
  public static final Hash ZERO = new Hash(0, 0, 0, 0);

  static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final ThreadLocal<Hasher> HASHER = ThreadLocal.withInitial(Hasher::new);

  /** One thread's digest, with room for its result so that hashing leaves no garbage. */
  private static final class Hasher {
    final MessageDigest digest = sha256();
    final byte[] result = new byte[BYTES];

    void digest(byte[] data, int offset, int length, byte[] to, int toOffset) {
      digest.update(data, offset, length);
      try {
        digest.digest(to, toOffset, BYTES);
      } catch (DigestException e) {
        throw new IllegalArgumentException(e);
      }
    }

    Hash of(byte[] data, int offset, int length) {
      digest(data, offset, length, result, 0);
      return read(result, 0);
    }
  }

  public static Hash of(byte[] data) {
    return of(data, 0, data.length);
  }

  public static Hash of(byte[] data, int offset, int length) {
    return HASHER.get().of(data, offset, length);
  }

  /** The hash of one byte, and then of a range. */
  static Hash of(int tag, byte[] data, int offset, int length) {
    Hasher hasher = HASHER.get();
    hasher.digest.update((byte) tag);
    return hasher.of(data, offset, length);
  }

  /** Hashes some bytes straight into an array, which may be the same one. */
  public static void digest(byte[] data, int offset, int length, byte[] to, int toOffset) {
    HASHER.get().digest(data, offset, length, to, toOffset);
  }

  public static Hash ofText(String text) {
    return of(text.getBytes(StandardCharsets.UTF_8));
  }

  /** Reads the 32 bytes at an offset as they are, without hashing them. */
  public static Hash read(byte[] from, int offset) {
    return new Hash(
        (long) WORD.get(from, offset),
        (long) WORD.get(from, offset + 8),
        (long) WORD.get(from, offset + 16),
        (long) WORD.get(from, offset + 24));
  }

  public static Hash fromHex(String hex) {
    if (hex.length() != 2 * BYTES || !hex.chars().allMatch(HexFormat::isHexDigit)) {
      throw new MalformedException("expected 64 hexadecimal digits");
    }
    return read(HexFormat.of().parseHex(hex), 0);
  }

  /** A digest of one's own, for hashing in a tight loop or in pieces. */
  public static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256", "SUN");
    } catch (NoSuchAlgorithmException | NoSuchProviderException e) {
      throw new IllegalStateException(e);
    }
  }

  public void write(byte[] to, int offset) {
    WORD.set(to, offset, w0);
    WORD.set(to, offset + 8, w1);
    WORD.set(to, offset + 16, w2);
    WORD.set(to, offset + 24, w3);
  }

  public static Hash read(long[] from, int at) {
    return new Hash(from[at], from[at + 1], from[at + 2], from[at + 3]);
  }

  public void write(long[] to, int at) {
    to[at] = w0;
    to[at + 1] = w1;
    to[at + 2] = w2;
    to[at + 3] = w3;
  }

  /** Whether {@link #read(long[], int)} would give this. */
  public boolean isAt(long[] words, int at) {
    return words[at] == w0 && words[at + 1] == w1 && words[at + 2] == w2 && words[at + 3] == w3;
  }

  public byte[] toBytes() {
    byte[] bytes = new byte[BYTES];
    write(bytes, 0);
    return bytes;
  }

  /** The hash of its bytes. */
  public Hash hashed() {
    Hasher hasher = HASHER.get();
    write(hasher.result, 0);
    return hasher.of(hasher.result, 0, BYTES);
  }

  // These two say what a record's own do. Those go through method handles, which a validator's
  // limits on inlining leave as calls.
  @Override
  public boolean equals(Object other) {
    return other instanceof Hash it && w0 == it.w0 && w1 == it.w1 && w2 == it.w2 && w3 == it.w3;
  }

  @Override
  public int hashCode() {
    return 31 * (31 * (31 * Long.hashCode(w0) + Long.hashCode(w1)) + Long.hashCode(w2))
        + Long.hashCode(w3);
  }

  @Override
  public int compareTo(Hash other) {
    if (w0 != other.w0) {
      return Long.compareUnsigned(w0, other.w0);
    }
    if (w1 != other.w1) {
      return Long.compareUnsigned(w1, other.w1);
    }
    if (w2 != other.w2) {
      return Long.compareUnsigned(w2, other.w2);
    }
    return Long.compareUnsigned(w3, other.w3);
  }

  /** The hash in lower-case hexadecimal. */
  @Override
  public String toString() {
    return HexFormat.of().formatHex(toBytes());
  }
}

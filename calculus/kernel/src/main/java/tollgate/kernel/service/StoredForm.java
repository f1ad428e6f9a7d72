package tollgate.kernel.service;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/**
 * How a service's values are stored, for the runtime and for readers of proofs: a tag, and what it
 * calls for. The bytes of keys of one shape are in the order of the keys, and a tuple's first
 * fields are a prefix of it.
 */
public final class StoredForm {
  public static final int FALSE = 0;
  public static final int TRUE = 1;
  public static final int BYTES = 2;
  public static final int TEXT = 3;

  // In a key a length would spoil the order. There each 0 is followed by 1, and 0, 0 is the end.
  public static final int KEY_BYTES = 4;
  public static final int KEY_TEXT = 5;

  public static final int TUPLE = 6;
  public static final int LIST = 7;
  public static final int TOKENS = 8;
  public static final int OTHER_ASSET = 9;

  // An Int's tag is as far above ZERO, or below ZERO - 1, as it has bytes.
  private static final int ZERO = 32;
  public static final int NEGATIVE_WIDE = ZERO - 2 - Long.BYTES;
  public static final int POSITIVE_WIDE = ZERO + 1 + Long.BYTES;

  private StoredForm() {}

  /** With its tag. */
  public static Encoder writeInt(long number, Encoder out) {
    int bits = Long.SIZE - Long.numberOfLeadingZeros(number < 0 ? ~number : number);
    int length = Math.ceilDiv(bits, Byte.SIZE);
    out.u8(number < 0 ? ZERO - 1 - length : ZERO + length);
    for (int i = length - 1; i >= 0; i--) {
      out.u8((int) (number >> (Byte.SIZE * i)));
    }
    return out;
  }

  public static long readInt(int tag, Decoder in) {
    long number = tag < ZERO ? -1 : 0;
    for (int left = tag < ZERO ? ZERO - 1 - tag : tag - ZERO; left > 0; left--) {
      number = number << Byte.SIZE | in.u8();
    }
    return number;
  }

  public static Encoder writeEscaped(byte[] bytes, Encoder out) {
    int from = 0;
    for (int at = 0; at < bytes.length; at++) {
      if (bytes[at] == 0) {
        out.raw(bytes, from, at + 1 - from).u8(1);
        from = at + 1;
      }
    }
    return out.raw(bytes, from, bytes.length - from).u8(0).u8(0);
  }

  public static byte[] readEscaped(Decoder in) {
    Encoder bytes = new Encoder(Hash.BYTES);
    for (int next = in.u8(); next != 0 || in.u8() != 0; next = in.u8()) {
      bytes.u8(next);
    }
    return bytes.toArray();
  }
}

package tollgate.crypto;

import java.util.Arrays;
import java.util.stream.IntStream;

/** A number below L, the order of the base point. It is set in place, and allocates nothing. */
final class Scalar {
  /** No scalar has more. */
  static final int BITS = 253;

  private static final int DIGIT_BITS = 28;
  private static final long DIGIT_MASK = (1L << DIGIT_BITS) - 1;

  /** The digit whose unit is 2^252. L is that unit, and a tail below 2^125. */
  private static final int TOP = 9;

  private static final long[] TAIL =
      IntStream.range(0, TOP)
          .mapToLong(i -> Edwards.L.shiftRight(i * DIGIT_BITS).longValue() & DIGIT_MASK)
          .toArray();
  private static final byte[] ORDER = Edwards.toBytes(Edwards.L);

  /** The last stays zero, for combs that reach past bit 255. */
  private final long[] words = new long[5];

  /** Scratch space for 512 bits. */
  private final long[] digits = new long[2 * TOP + 1];

  int bit(int place) {
    return (int) (words[place >> 6] >>> place) & 1;
  }

  /** The 64 from a place up to 255. */
  long bitsFrom(int place) {
    return words[place >> 6] >>> place | words[(place >> 6) + 1] << 1 << ~place;
  }

  /** Takes 32 little-endian bytes. If they are L or more, it returns false and is not changed. */
  boolean setCanonical(byte[] bytes, int from) {
    int at = ORDER.length - 1;
    while (at > 0 && bytes[from + at] == ORDER[at]) {
      at--;
    }
    if (Byte.compareUnsigned(bytes[from + at], ORDER[at]) >= 0) {
      return false;
    }
    Arrays.fill(words, 0);
    for (int i = 0; i < ORDER.length; i++) {
      words[i / 8] |= (bytes[from + i] & 0xFFL) << (i % 8 * 8);
    }
    return true;
  }

  /** Takes 64 little-endian bytes, modulo L. */
  void setReduced(byte[] bytes) {
    for (int i = 0; i < digits.length; i++) {
      int first = i * DIGIT_BITS / 8;
      long bits = 0;
      for (int at = Math.min(first + 3, bytes.length - 1); at >= first; at--) {
        bits = bits << 8 | (bytes[at] & 0xFF);
      }
      digits[i] = (bits >> (i * DIGIT_BITS % 8)) & DIGIT_MASK;
    }
    // Long division. Each remainder is above -2^154 and below L, so a quotient is from -1 to 2^28.
    for (int top = digits.length - 1; top >= TOP; top--) {
      subtractTails(digits[top], top - TOP);
    }
    if (digits[TOP - 1] < 0) {
      digits[TOP - 1] += 1L << DIGIT_BITS;
      subtractTails(-1, 0);
    }
    Arrays.fill(words, 0);
    for (int i = 0; i < TOP; i++) {
      int word = i * DIGIT_BITS / 64;
      int shift = i * DIGIT_BITS % 64;
      words[word] |= digits[i] << shift;
      words[word + 1] |= (digits[i] >>> 1) >>> (63 - shift);
    }
  }

  /** Of the nine digits that it changes, the highest keeps the sign and whatever is carried. */
  private void subtractTails(long times, int from) {
    long carry = 0;
    for (int i = 0; i < TOP - 1; i++) {
      long digit = digits[from + i] - times * TAIL[i] + carry;
      digits[from + i] = digit & DIGIT_MASK;
      carry = digit >> DIGIT_BITS;
    }
    digits[from + TOP - 1] += carry;
  }
}

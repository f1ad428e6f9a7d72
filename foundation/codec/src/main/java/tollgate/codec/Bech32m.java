package tollgate.codec;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/**
 * The checksummed text of BIP-350. Any four wrong characters are noticed.
 *
 * @param prefix in lower case
 * @param words five bits in each byte
 */
record Bech32m(String prefix, Bytes words) {
  private static final String ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l";
  private static final int[] GENERATOR = {
    0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3
  };
  private static final int VALID_RESIDUE = 0x2bc830a3;
  private static final int CHECKSUM_WORDS = 6;
  private static final int CHARS_MAX = 90;

  static Bech32m of(String prefix, byte[] bytes) {
    return new Bech32m(prefix, Bytes.wrap(regroup(bytes, 8, 5, Math.ceilDiv(8 * bytes.length, 5))));
  }

  static Optional<Bech32m> parse(String text) {
    String lower = text.toLowerCase(Locale.ROOT);
    int start = lower.lastIndexOf('1') + 1;
    boolean isWellFormed =
        text.length() <= CHARS_MAX
            && text.chars().allMatch(c -> c >= '!' && c <= '~')
            && (text.equals(lower) || text.equals(text.toUpperCase(Locale.ROOT)))
            && start > 1
            && start + CHECKSUM_WORDS <= text.length()
            && lower.chars().skip(start).allMatch(c -> ALPHABET.indexOf(c) >= 0);
    if (!isWellFormed) {
      return Optional.empty();
    }
    byte[] words = new byte[lower.length() - CHECKSUM_WORDS - start];
    for (int i = 0; i < words.length; i++) {
      words[i] = (byte) ALPHABET.indexOf(lower.charAt(start + i));
    }
    return Optional.of(new Bech32m(lower.substring(0, start - 1), Bytes.wrap(words)))
        .filter(parsed -> parsed.toString().equals(lower));
  }

  /** The bytes that {@link #of} was given, unless no bytes give these words. */
  Optional<byte[]> bytes() {
    return Optional.of(regroup(words.array(), 5, 8, 5 * words.length() / 8))
        .filter(bytes -> of(prefix, bytes).equals(this));
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder(prefix).append('1');
    for (byte word : words.array()) {
      text.append(ALPHABET.charAt(word));
    }
    int checksum = checksum();
    for (int i = CHECKSUM_WORDS - 1; i >= 0; i--) {
      text.append(ALPHABET.charAt((checksum >>> (5 * i)) & 31));
    }
    return text.toString();
  }

  private int checksum() {
    int residue = prefix.chars().map(c -> c >>> 5).reduce(1, Bech32m::step);
    residue = prefix.chars().map(c -> c & 31).reduce(step(residue, 0), Bech32m::step);
    for (byte word : Arrays.copyOf(words.array(), words.length() + CHECKSUM_WORDS)) {
      residue = step(residue, word);
    }
    return residue ^ VALID_RESIDUE;
  }

  /** One step of the long division by the code's generator. */
  private static int step(int residue, int word) {
    int next = ((residue & 0x1ffffff) << 5) ^ word;
    for (int i = 0; i < GENERATOR.length; i++) {
      next ^= ((residue >>> (25 + i)) & 1) * GENERATOR[i];
    }
    return next;
  }

  /** The same bits in {@code count} groups of another width, cut short or filled with zeros. */
  private static byte[] regroup(byte[] from, int fromBits, int toBits, int count) {
    byte[] to = new byte[count];
    for (int at = 0; at < Math.min(from.length * fromBits, count * toBits); at++) {
      int bit = (from[at / fromBits] >> (fromBits - 1 - at % fromBits)) & 1;
      to[at / toBits] |= (byte) (bit << (toBits - 1 - at % toBits));
    }
    return to;
  }
}

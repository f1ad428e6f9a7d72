package tollgate.crypto;

import java.math.BigInteger;

/** The numbers of Ed25519's curve, from RFC 8032, and their little-endian form. */
final class Edwards {
  static final BigInteger P = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));

  /** The order of the base point. */
  static final BigInteger L =
      BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));

  private Edwards() {}

  /** The base point's encoding. */
  static byte[] base() {
    return toBytes(fraction(4, 5));
  }

  static BigInteger fraction(int numerator, int denominator) {
    return BigInteger.valueOf(denominator)
        .modInverse(P)
        .multiply(BigInteger.valueOf(numerator))
        .mod(P);
  }

  static BigInteger toNumber(byte[] bytes, int from, int to) {
    byte[] bigEndian = new byte[to - from];
    for (int i = 0; i < bigEndian.length; i++) {
      bigEndian[i] = bytes[to - 1 - i];
    }
    return new BigInteger(1, bigEndian);
  }

  /** For a number from 0 to 2^256 - 1. */
  static byte[] toBytes(BigInteger number) {
    byte[] bigEndian = number.toByteArray();
    byte[] bytes = new byte[PublicKey.BYTES];
    for (int i = 0; i < Math.min(bytes.length, bigEndian.length); i++) {
      bytes[i] = bigEndian[bigEndian.length - 1 - i];
    }
    return bytes;
  }
}

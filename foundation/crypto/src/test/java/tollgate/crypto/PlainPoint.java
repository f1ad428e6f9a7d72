package tollgate.crypto;

import static java.math.BigInteger.ONE;
import static java.math.BigInteger.TWO;
import static java.math.BigInteger.ZERO;
import static tollgate.crypto.Edwards.P;

import java.math.BigInteger;
import java.util.List;
import java.util.stream.Stream;

/** The curve by the textbook, to make keys and signatures that no library would. */
record PlainPoint(BigInteger x, BigInteger y) {
  private static final BigInteger D = Edwards.fraction(-121665, 121666);
  static final PlainPoint BASE = withEvenX(Edwards.fraction(4, 5));
  private static final PlainPoint OF_ORDER_EIGHT =
      withEvenX(
          new BigInteger("05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826", 16));

  private static PlainPoint withEvenX(BigInteger y) {
    BigInteger xx = divide(y.pow(2).subtract(ONE), D.multiply(y.pow(2)).add(ONE));
    BigInteger x = xx.modPow(P.shiftRight(3).add(ONE), P);
    if (!x.modPow(TWO, P).equals(xx)) {
      x = x.multiply(TWO.modPow(P.shiftRight(2), P)).mod(P);
    }
    return new PlainPoint(x.testBit(0) ? P.subtract(x) : x, y);
  }

  PlainPoint times(BigInteger k) {
    PlainPoint sum = new PlainPoint(ZERO, ONE);
    for (int bit = k.bitLength() - 1; bit >= 0; bit--) {
      sum = k.testBit(bit) ? sum.plus(sum).plus(this) : sum.plus(sum);
    }
    return sum;
  }

  List<byte[]> withEachSmallOrderPart() {
    return Stream.iterate(this, OF_ORDER_EIGHT::plus).limit(8).map(PlainPoint::encode).toList();
  }

  private byte[] encode() {
    return Edwards.toBytes(x.testBit(0) ? y.setBit(255) : y);
  }

  private PlainPoint plus(PlainPoint other) {
    BigInteger xx = x.multiply(other.x);
    BigInteger yy = y.multiply(other.y);
    BigInteger both = D.multiply(xx).multiply(yy);
    return new PlainPoint(
        divide(x.multiply(other.y).add(y.multiply(other.x)), ONE.add(both)),
        divide(yy.add(xx), ONE.subtract(both)));
  }

  private static BigInteger divide(BigInteger numerator, BigInteger denominator) {
    return numerator.multiply(denominator.modInverse(P)).mod(P);
  }
}

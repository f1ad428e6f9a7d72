package tollgate.crypto;

import static java.math.BigInteger.ONE;
import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.crypto.Edwards.L;

import java.math.BigInteger;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Against {@link BigInteger}. */
final class ScalarTest {
  private final Random random = new Random(1);
  private final Scalar scalar = new Scalar();

  @Test
  void wideNumbersAreReducedToTheirLeastResidue() {
    for (BigInteger number : edges(512).toList()) {
      scalar.setReduced(wide(number));
      assertThat(value()).isEqualTo(number.mod(L));
    }
  }

  @Test
  void onlyNumbersBelowTheOrderAreCanonical() {
    for (BigInteger number : edges(256).toList()) {
      boolean isTaken = scalar.setCanonical(wide(number.shiftLeft(256)), 32);
      assertThat(isTaken).isEqualTo(number.compareTo(L) < 0);
      assertThat(value().equals(number)).isEqualTo(isTaken);
    }
  }

  /** Only near a multiple of L is a remainder negative, which random numbers never show. */
  private Stream<BigInteger> edges(int bitsMax) {
    return IntStream.rangeClosed(0, bitsMax)
        .boxed()
        .flatMap(
            bits ->
                Stream.of(
                    ONE.shiftLeft(bits),
                    L.shiftLeft(bits),
                    new BigInteger(bits, random),
                    new BigInteger(bits, random).multiply(L),
                    new BigInteger(bits / 4, random).multiply(L).shiftLeft(bits / 4),
                    L.flipBit(bits)))
        .flatMap(
            middle ->
                Stream.of(BigInteger.ZERO, ONE, new BigInteger(random.nextInt(260), random))
                    .flatMap(step -> Stream.of(middle.add(step), middle.subtract(step))))
        .filter(number -> number.signum() >= 0 && number.bitLength() <= bitsMax);
  }

  private static byte[] wide(BigInteger number) {
    byte[] bytes = new byte[64];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = number.shiftRight(8 * i).byteValue();
    }
    return bytes;
  }

  private BigInteger value() {
    return IntStream.range(0, 320)
        .filter(place -> scalar.bit(place) == 1)
        .mapToObj(ONE::shiftLeft)
        .reduce(BigInteger.ZERO, BigInteger::add);
  }
}

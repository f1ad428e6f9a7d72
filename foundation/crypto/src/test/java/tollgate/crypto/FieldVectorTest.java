package tollgate.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.crypto.Edwards.P;
import static tollgate.crypto.FieldVector.LANES;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Against {@link BigInteger}. */
final class FieldVectorTest {
  private static final int[] STARTS = {0, 43, 85, 128, 170, 213, 255};

  private final Random random = new Random(1);

  @Test
  void productsAreExactUpToTheLargestSizes() {
    int[][] sizes = {{1, 1}, {2, 6}, {3, 4}, {4, 3}, {12, 1}, {1, 12}};
    for (int round = 0; round < 6_000; round++) {
      FieldVector a = nearTheEdge(sizes[round % sizes.length][0], round % 7 == 0);
      FieldVector b = nearTheEdge(sizes[round % sizes.length][1], round % 7 == 0);
      assertIsProduct(new FieldVector().setProduct(a, b), a, b);
    }
  }

  @Test
  void squaresInPlaceAreExactUpToTheLargestSize() {
    for (int round = 0; round < 3_000; round++) {
      FieldVector a = nearTheEdge(1 + round % 3, round % 7 == 0);
      FieldVector square = new FieldVector().set(a);
      assertIsProduct(square.setSquare(square), a, a);
    }
  }

  private static void assertIsProduct(FieldVector product, FieldVector a, FieldVector b) {
    for (int lane = 0; lane < LANES; lane++) {
      assertThat(encoded(product, lane))
          .isEqualTo(valueOf(a, lane).multiply(valueOf(b, lane)).mod(P));
      double[] limbs = limbsOf(product, lane);
      for (int i = 0; i < limbs.length; i++) {
        assertThat(Math.abs(limbs[i])).isLessThan(Math.scalb(0.5001, STARTS[i + 1]));
      }
    }
  }

  @Test
  void numbersAroundZeroAndThePrimeEncodeToTheirLeastResidue() {
    FieldVector top = FieldVector.of(P.add(BigInteger.valueOf(18)));
    FieldVector zero = new FieldVector();
    for (int i = 0; i < 80; i++) {
      FieldVector small = FieldVector.of(BigInteger.valueOf(i));
      FieldVector near = new FieldVector().setDifference(top, small);
      for (FieldVector each :
          new FieldVector[] {
            small,
            new FieldVector().setDifference(zero, small),
            near,
            new FieldVector().setDifference(zero, near),
            new FieldVector().setSum(near, top)
          }) {
        assertThat(encoded(each, 0)).isEqualTo(valueOf(each, 0).mod(P));
      }
    }
  }

  @Test
  void anInverseUndoesAProduct() {
    BigInteger number = new BigInteger(255, random);
    FieldVector inverse = new FieldVector().setInverse(FieldVector.of(number), new FieldVector());
    assertThat(encoded(inverse, LANES - 1)).isEqualTo(number.modInverse(P));
  }

  private static BigInteger encoded(FieldVector element, int lane) {
    byte[] bytes = new byte[32];
    element.encode(lane, bytes);
    return Edwards.toNumber(bytes, 0, bytes.length);
  }

  /** Limbs of one sign give the largest columns. */
  private FieldVector nearTheEdge(int size, boolean isOfOneSign) {
    FieldVector result = new FieldVector();
    for (int lane = 0; lane < LANES; lane++) {
      double[] limbs = new double[FieldVector.LIMBS];
      for (int i = 0; i < limbs.length; i++) {
        long most = (long) size << (STARTS[i + 1] - STARTS[i] - 1);
        long digit = most - random.nextLong(isOfOneSign || random.nextBoolean() ? 1000 : most);
        limbs[i] =
            Math.scalb((double) (isOfOneSign || random.nextBoolean() ? digit : -digit), STARTS[i]);
      }
      result.loadLane(lane, limbs, 0, 1);
    }
    return result;
  }

  private static double[] limbsOf(FieldVector element, int lane) {
    double[] limbs = new double[FieldVector.LIMBS];
    element.storeLane(lane, limbs, 0);
    return limbs;
  }

  private static BigInteger valueOf(FieldVector element, int lane) {
    BigInteger sum = BigInteger.ZERO;
    for (double limb : limbsOf(element, lane)) {
      sum = sum.add(new BigDecimal(limb).toBigIntegerExact());
    }
    return sum;
  }
}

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
      FieldVector product = a.times(b);
      for (int lane = 0; lane < LANES; lane++) {
        assertThat(Edwards.toNumber(product.encode(lane), 0, 32))
            .isEqualTo(valueOf(a, lane).multiply(valueOf(b, lane)).mod(P));
        double[] limbs = limbsOf(product, lane);
        for (int i = 0; i < limbs.length; i++) {
          assertThat(Math.abs(limbs[i])).isLessThan(Math.scalb(0.5001, STARTS[i + 1]));
        }
      }
    }
  }

  @Test
  void numbersAroundZeroAndThePrimeEncodeToTheirLeastResidue() {
    FieldVector top = FieldVector.of(P.add(BigInteger.valueOf(18)));
    FieldVector zero = new FieldVector();
    for (int i = 0; i < 80; i++) {
      FieldVector small = FieldVector.of(BigInteger.valueOf(i));
      FieldVector near = top.minus(small);
      for (FieldVector each :
          new FieldVector[] {small, zero.minus(small), near, zero.minus(near), near.plus(top)}) {
        assertThat(Edwards.toNumber(each.encode(0), 0, 32)).isEqualTo(valueOf(each, 0).mod(P));
      }
    }
  }

  @Test
  void anInverseUndoesAProduct() {
    BigInteger number = new BigInteger(255, random);
    assertThat(FieldVector.of(number).inverse().encode(LANES - 1))
        .isEqualTo(Edwards.toBytes(number.modInverse(P)));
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
      result.loadLane(lane, limbs, 0);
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

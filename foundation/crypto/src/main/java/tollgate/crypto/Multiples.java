package tollgate.crypto;

import static tollgate.crypto.FieldVector.LANES;

import java.math.BigInteger;
import tollgate.crypto.PointVector.Addend;

/** Small multiples of each lane's point: one for each signed digit of a few bits. */
final class Multiples {
  private final int bits;
  private final int half;
  private final double[][] rows;

  /** Half the radix in every digit. Adding it to a scalar turns signed digits into plain ones. */
  private final BigInteger bias;

  /**
   * @param bits 4 or 8
   * @param points {@code LANES}, or 1 if all lanes have the same
   */
  Multiples(int bits, int points) {
    this.bits = bits;
    this.half = 1 << (bits - 1);
    this.rows = new double[points][2 * half * Addend.DOUBLES];
    this.bias =
        BigInteger.TWO
            .pow(256)
            .divide(BigInteger.valueOf(2L * half - 1))
            .multiply(BigInteger.valueOf(half));
  }

  void fill(Addend point) {
    PointVector multiple = new PointVector();
    store(0, multiple.toAddend());
    for (int digit = 1; digit <= half; digit++) {
      multiple.add(point);
      Addend addend = multiple.toAddend();
      store(-digit, addend.negated());
      if (digit < half) {
        store(digit, addend);
      }
    }
  }

  /** The digits of a scalar below 2^254, as {@link #select} takes them. */
  byte[] toDigits(BigInteger scalar) {
    return Edwards.toBytes(scalar.add(bias));
  }

  /** Picks for each lane the multiple that its digit at this bit names. */
  Addend select(byte[][] digits, int bit, Addend into) {
    for (int lane = 0; lane < LANES; lane++) {
      int index = digits[lane][bit / 8] >> bit % 8 & ((1 << bits) - 1);
      into.loadLane(lane, rows[Math.min(lane, rows.length - 1)], index * Addend.DOUBLES);
    }
    return into;
  }

  private void store(int digit, Addend addend) {
    for (int lane = 0; lane < rows.length; lane++) {
      addend.storeLane(lane, rows[lane], (half + digit) * Addend.DOUBLES);
    }
  }
}

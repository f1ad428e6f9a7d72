package tollgate.crypto;

import java.util.Arrays;
import tollgate.crypto.PointVector.Addend;

/**
 * The layout of a point's table for the signed comb method, which needs one doubling for each
 * column and not for each bit.
 *
 * <p>An odd k below 2^n is the sum of ±2^i for all i below n: plus where bit i + 1 of k is set, and
 * for the highest. With n = teeth × columns, column c has the terms whose i is c + tooth × columns.
 * Entry e of P's table is the sum of ±2^(tooth × columns) P: plus where bit {@code tooth} of e is
 * set, and for the highest tooth. The other half of the sums are the opposites of these. A last
 * entry is P, since an even k is taken as (k + 1) - 1.
 *
 * <p>All this holds in the integers, so it holds for points of any order.
 */
record Comb(int teeth, int columns) {
  static final Comb OF_KEYS = new Comb(5);
  static final Comb OF_BASE = new Comb(10);

  private Comb(int teeth) {
    this(teeth, Math.ceilDiv(Scalar.BITS, teeth));
  }

  /** How many entries are sums, which is also the place of the last entry. */
  int sums() {
    return 1 << (teeth - 1);
  }

  int tableDoubles() {
    return (sums() + 1) * Addend.DOUBLES;
  }

  /** Sets each column's signs, a bit for each tooth. There are at most 64 columns. */
  void findSigns(Scalar k, int[] signs) {
    Arrays.fill(signs, 0);
    signs[columns - 1] = sums();
    for (int tooth = 0; tooth < teeth; tooth++) {
      long bits = k.bitsFrom(tooth * columns + 1);
      for (int column = 0; column < columns; column++, bits >>>= 1) {
        signs[column] |= ((int) bits & 1) << tooth;
      }
    }
  }

  /** Loads a column's part of [k]P, which is still to be multiplied by 2^column. */
  void loadColumn(double[] table, int signs, Addend into, int lane) {
    int opposite = 1 - (signs >> (teeth - 1));
    int entry = (signs ^ -opposite) & (sums() - 1);
    into.loadLane(lane, table, entry * Addend.DOUBLES, opposite);
  }

  /** Loads what the columns lack of [k]P. */
  void loadRemainder(double[] table, Scalar k, Addend into, int lane) {
    if (k.bit(0) == 0) {
      into.loadLane(lane, table, sums() * Addend.DOUBLES, 1);
    } else {
      into.setNeutral(lane);
    }
  }
}

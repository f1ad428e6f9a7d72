package tollgate.crypto;

import static tollgate.crypto.FieldVector.LANES;
import static tollgate.crypto.FieldVector.LIMBS;

import java.math.BigInteger;
import java.util.BitSet;

/**
 * One point of the curve in each lane, in the extended coordinates of RFC 8032, section 5.1. Its
 * formulas hold for all points, of whatever order. Coordinates have a size of at most 2.
 */
final class PointVector {
  private static final FieldVector ZERO = FieldVector.of(BigInteger.ZERO);
  private static final FieldVector ONE = FieldVector.of(BigInteger.ONE);
  private static final FieldVector D = FieldVector.of(Edwards.fraction(-121665, 121666));
  private static final FieldVector TWO_D = D.plus(D);
  private static final FieldVector ROOT_OF_MINUS_ONE =
      FieldVector.of(BigInteger.TWO.modPow(Edwards.P.shiftRight(2), Edwards.P));

  /** A point in the form that is quickest to add: y + x, y - x, 2z and 2dt. */
  record Addend(FieldVector sum, FieldVector difference, FieldVector twoZ, FieldVector twoDt) {
    static final int DOUBLES = 4 * LIMBS;

    Addend() {
      this(new FieldVector(), new FieldVector(), new FieldVector(), new FieldVector());
    }

    Addend negated() {
      return new Addend(/* sum= */ difference, /* difference= */ sum, twoZ, ZERO.minus(twoDt));
    }

    void storeLane(int lane, double[] row, int offset) {
      sum.storeLane(lane, row, offset);
      difference.storeLane(lane, row, offset + LIMBS);
      twoZ.storeLane(lane, row, offset + 2 * LIMBS);
      twoDt.storeLane(lane, row, offset + 3 * LIMBS);
    }

    void loadLane(int lane, double[] row, int offset) {
      sum.loadLane(lane, row, offset);
      difference.loadLane(lane, row, offset + LIMBS);
      twoZ.loadLane(lane, row, offset + 2 * LIMBS);
      twoDt.loadLane(lane, row, offset + 3 * LIMBS);
    }
  }

  private final FieldVector x = new FieldVector();
  private final FieldVector y = new FieldVector().set(ONE);
  private final FieldVector z = new FieldVector().set(ONE);
  private final FieldVector t = new FieldVector();

  // Scratch space, named as in the RFC.
  private final FieldVector a = new FieldVector();
  private final FieldVector b = new FieldVector();
  private final FieldVector c = new FieldVector();
  private final FieldVector d = new FieldVector();
  private final FieldVector e = new FieldVector();
  private final FieldVector f = new FieldVector();
  private final FieldVector g = new FieldVector();
  private final FieldVector h = new FieldVector();

  void setNeutral() {
    x.set(ZERO);
    y.set(ONE);
    z.set(ONE);
    t.set(ZERO);
  }

  /** Takes an encoding for each lane, with y reduced and x not 0. Returns those on the curve. */
  BitSet decode(byte[][] encodings) {
    for (int lane = 0; lane < LANES; lane++) {
      y.decode(lane, encodings[lane]);
    }
    FieldVector yy = y.times(y);
    FieldVector u = yy.minus(ONE);
    FieldVector v = yy.times(D).plus(ONE);
    x.setProduct(u, u.times(v).toRootPower());
    FieldVector vxx = x.times(x).times(v);
    FieldVector zeroIfRoot = vxx.minus(u);
    FieldVector zeroIfTurned = vxx.plus(u);
    FieldVector turned = x.times(ROOT_OF_MINUS_ONE);
    BitSet onCurve = new BitSet();
    for (int lane = 0; lane < LANES; lane++) {
      if (zeroIfTurned.isZero(lane)) {
        x.copyLane(lane, turned);
        onCurve.set(lane);
      } else {
        onCurve.set(lane, zeroIfRoot.isZero(lane));
      }
    }
    FieldVector opposite = ZERO.minus(x);
    for (int lane = 0; lane < LANES; lane++) {
      if (x.isOdd(lane) != (encodings[lane][PublicKey.BYTES - 1] < 0)) {
        x.copyLane(lane, opposite);
      }
    }
    z.set(ONE);
    t.setProduct(x, y);
    return onCurve;
  }

  /** Each lane's canonical encoding. */
  byte[][] encode() {
    FieldVector inverse = z.inverse();
    a.setProduct(x, inverse);
    b.setProduct(y, inverse);
    byte[][] encodings = new byte[LANES][];
    for (int lane = 0; lane < LANES; lane++) {
      encodings[lane] = b.encode(lane);
      encodings[lane][PublicKey.BYTES - 1] |= (byte) (a.isOdd(lane) ? 0x80 : 0);
    }
    return encodings;
  }

  /** Its parts have a size of at most 3. */
  Addend toAddend() {
    return new Addend(y.plus(x), y.minus(x), z.plus(z), t.times(TWO_D));
  }

  void add(Addend other) {
    a.setDifference(y, x);
    b.setSum(y, x);
    c.setProduct(t, other.twoDt());
    d.setProduct(z, other.twoZ());
    a.setProduct(a, other.difference());
    b.setProduct(b, other.sum());
    f.setDifference(d, c);
    g.setSum(d, c);
    e.setDifference(b, a);
    h.setSum(b, a);
    finish();
    t.setProduct(e, h);
  }

  /** Multiplies by 2^bits, for 1 bit or more. */
  void shiftLeft(int bits) {
    for (int i = 0; i < bits; i++) {
      e.setSum(x, x);
      c.setSum(z, z);
      a.setProduct(x, x);
      b.setProduct(y, y);
      c.setProduct(c, z);
      e.setProduct(e, y);
      // The signs are those of Hisil, Wong, Carter and Dawson.
      g.setDifference(b, a);
      h.setDifference(ZERO, a).setDifference(h, b);
      f.setDifference(g, c);
      finish();
    }
    t.setProduct(e, h);
  }

  private void finish() {
    z.setProduct(f, g);
    x.setProduct(e, f);
    y.setProduct(g, h);
  }
}

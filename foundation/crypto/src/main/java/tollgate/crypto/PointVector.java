package tollgate.crypto;

import static tollgate.crypto.FieldVector.LANES;
import static tollgate.crypto.FieldVector.LIMBS;
import static tollgate.crypto.FieldVector.ONE;
import static tollgate.crypto.FieldVector.ZERO;

import java.math.BigInteger;

/**
 * One point of the curve in each lane, in the extended coordinates of RFC 8032, section 5.1. Its
 * formulas hold for all points, of whatever order. Between steps, x and z have a size of at most 1,
 * y and h of 2, and e of 3.
 */
final class PointVector {
  private static final FieldVector D = FieldVector.of(Edwards.fraction(-121665, 121666));
  private static final FieldVector TWO_D = new FieldVector().setSum(D, D);
  private static final FieldVector ROOT_OF_MINUS_ONE =
      FieldVector.of(BigInteger.TWO.modPow(Edwards.P.shiftRight(2), Edwards.P));

  /** A point in the form that is quickest to add: y + x, y - x and 2dt. Its z is kept apart. */
  record Addend(FieldVector sum, FieldVector difference, FieldVector twoDt) {
    static final int DOUBLES = 3 * LIMBS;

    Addend() {
      this(new FieldVector(), new FieldVector(), new FieldVector());
    }

    void scale(FieldVector factor) {
      sum.setProduct(sum, factor);
      difference.setProduct(difference, factor);
      twoDt.setProduct(twoDt, factor);
    }

    void setNeutral(int lane) {
      sum.copyLane(lane, ONE);
      difference.copyLane(lane, ONE);
      twoDt.copyLane(lane, ZERO);
    }

    void storeLane(int lane, double[] row, int offset) {
      sum.storeLane(lane, row, offset);
      difference.storeLane(lane, row, offset + LIMBS);
      twoDt.storeLane(lane, row, offset + 2 * LIMBS);
    }

    /** With {@code opposite} 1 and not 0, it loads the point's opposite. A branch would be slow. */
    void loadLane(int lane, double[] row, int offset, int opposite) {
      sum.loadLane(lane, row, offset + opposite * LIMBS, 1);
      difference.loadLane(lane, row, offset + (1 - opposite) * LIMBS, 1);
      twoDt.loadLane(lane, row, offset + 2 * LIMBS, 1 - 2 * opposite);
    }
  }

  private final FieldVector x = new FieldVector();
  private final FieldVector y = new FieldVector().set(ONE);
  private final FieldVector z = new FieldVector().set(ONE);

  // The coordinate t is the product of these two. Doubling does not need it, so it is not kept.
  private final FieldVector e = new FieldVector();
  private final FieldVector h = new FieldVector();

  // Scratch space, named as in the RFC.
  private final FieldVector a = new FieldVector();
  private final FieldVector b = new FieldVector();
  private final FieldVector c = new FieldVector();
  private final FieldVector d = new FieldVector();
  private final FieldVector f = new FieldVector();
  private final FieldVector g = new FieldVector();

  void setNeutral() {
    x.set(ZERO);
    y.set(ONE);
    z.set(ONE);
    e.set(ZERO);
    h.set(ZERO);
  }

  void negate() {
    x.setDifference(ZERO, x);
    e.setDifference(ZERO, e);
  }

  /**
   * Takes an encoding for each lane, with y reduced and x not 0.
   *
   * @return a bit for each lane whose point is on the curve
   */
  int decode(byte[][] encodings) {
    for (int lane = 0; lane < LANES; lane++) {
      y.decode(lane, encodings[lane]);
    }
    FieldVector yy = a.setSquare(y);
    FieldVector u = b.setDifference(yy, ONE);
    FieldVector v = c.setProduct(yy, D).setSum(c, ONE);
    x.setRootPower(a.setProduct(u, v), d).setProduct(x, u);
    FieldVector vxx = a.setSquare(x).setProduct(a, v);
    FieldVector zeroIfRoot = f.setDifference(vxx, u);
    FieldVector zeroIfTurned = g.setSum(vxx, u);
    FieldVector turned = d.setProduct(x, ROOT_OF_MINUS_ONE);
    int onCurve = 0;
    for (int lane = 0; lane < LANES; lane++) {
      if (zeroIfTurned.isZero(lane)) {
        x.copyLane(lane, turned);
        onCurve |= 1 << lane;
      } else if (zeroIfRoot.isZero(lane)) {
        onCurve |= 1 << lane;
      }
    }
    FieldVector opposite = d.setDifference(ZERO, x);
    for (int lane = 0; lane < LANES; lane++) {
      if (x.isOdd(lane) != (encodings[lane][PublicKey.BYTES - 1] < 0)) {
        x.copyLane(lane, opposite);
      }
    }
    z.set(ONE);
    e.set(x);
    h.set(y);
    return onCurve;
  }

  FieldVector z() {
    return z;
  }

  /** Writes the canonical encodings of the first few lanes, given the inverse of {@link #z}. */
  void encode(byte[][] encodings, int lanes, FieldVector inverse) {
    a.setProduct(x, inverse);
    b.setProduct(y, inverse);
    for (int lane = 0; lane < lanes; lane++) {
      b.encode(lane, encodings[lane]);
      encodings[lane][PublicKey.BYTES - 1] |= (byte) (a.isOdd(lane) ? 0x80 : 0);
    }
  }

  /** The addend's parts get a size of at most 3, and its z of 1. */
  void toAddend(Addend addend, FieldVector itsZ) {
    addend.sum().setSum(y, x);
    addend.difference().setDifference(y, x);
    addend.twoDt().setProduct(c.setProduct(e, h), TWO_D);
    itsZ.set(z);
  }

  /** For a point whose z is 1. */
  void add(Addend other) {
    addGiven(z, other);
  }

  void add(Addend other, FieldVector itsZ) {
    addGiven(d.setProduct(z, itsZ), other);
  }

  private void addGiven(FieldVector productOfZs, Addend other) {
    c.setProduct(e, h);
    d.setSum(productOfZs, productOfZs);
    a.setDifference(y, x);
    b.setSum(y, x);
    c.setProduct(c, other.twoDt());
    a.setProduct(a, other.difference());
    b.setProduct(b, other.sum());
    f.setDifference(d, c);
    g.setSum(d, c);
    e.setDifference(b, a);
    h.setSum(b, a);
    finish();
  }

  /** Multiplies by 2^bits. */
  void shiftLeft(int bits) {
    for (int i = 0; i < bits; i++) {
      e.setSum(x, y);
      c.setSquare(z);
      a.setSquare(x);
      b.setSquare(y);
      e.setSquare(e);
      h.setSum(a, b);
      g.setDifference(a, b);
      // These get the sizes 4 and 3, the most that a product allows.
      f.setSum(g, c, 2);
      e.setDifference(h, e);
      finish();
    }
  }

  private void finish() {
    z.setProduct(f, g);
    x.setProduct(e, f);
    y.setProduct(g, h);
  }
}

package tollgate.crypto;

import static tollgate.crypto.FieldVector.LANES;

import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.stream.Stream;
import tollgate.crypto.PointVector.Addend;

/**
 * Verifies one signature in each lane, by the rule of {@link PublicKey}: [S]B - [k]A must encode to
 * R. Groups of lanes share only an inversion, of numbers that are never zero, so no verdict depends
 * on its neighbours. It serves one thread.
 */
final class VectorVerifier {
  /** How many it takes at once. Their verdicts fit in a long. */
  static final int PLACES = Long.SIZE;

  private static final int GROUPS = PLACES / LANES;
  private static final int BYTES = PublicKey.BYTES;
  private static final int DOUBLES_IN_A_CACHE_LINE = 8;
  private static final double[] OF_MINUS_BASE = tableOfMinusBase();

  private final MessageDigest sha512;
  private final byte[] digest = new byte[64];
  private final PointVector[] points =
      Stream.generate(PointVector::new).limit(GROUPS).toArray(PointVector[]::new);
  private final FieldVector[] zs =
      Stream.of(points).map(PointVector::z).toArray(FieldVector[]::new);
  private final Inverter inverter = new Inverter(GROUPS);
  private final Addend ofKey = new Addend();
  private final Addend ofBase = new Addend();
  private final byte[][] results = new byte[LANES][BYTES];
  private final int[][] keySigns = new int[LANES][Comb.OF_KEYS.columns()];
  private final int[][] baseSigns = new int[LANES][Comb.OF_BASE.columns()];

  private final byte[][] signatures = new byte[PLACES][];
  private final double[][] tables = new double[PLACES][];
  private final Scalar[] ss = Stream.generate(Scalar::new).limit(PLACES).toArray(Scalar[]::new);
  private final Scalar[] ks = Stream.generate(Scalar::new).limit(PLACES).toArray(Scalar[]::new);
  private final boolean[] isCanonical = new boolean[PLACES];

  /** Keeps the compiler from dropping the reads that bring tables into the cache. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  VectorVerifier() {
    try {
      sha512 = MessageDigest.getInstance("SHA-512");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** It must have passed {@link PublicKey#mayVerify}, and its key must be on the curve. */
  void set(int place, Signed signed, double[] tableOfKey) {
    byte[] signature = signed.signature().array();
    sha512.update(signature, 0, BYTES);
    sha512.update(signed.key().bytes().array());
    sha512.update(signed.message().array());
    try {
      sha512.digest(digest, 0, digest.length);
    } catch (DigestException e) {
      throw new IllegalStateException(e);
    }
    ks[place].setReduced(digest);
    isCanonical[place] = ss[place].setCanonical(signature, BYTES);
    signatures[place] = signature;
    tables[place] = tableOfKey;
  }

  /** A bit for each of the first few places, set if its signature is valid. */
  long verify(int count) {
    int groups = Math.ceilDiv(count, LANES);
    for (int group = 0; group < groups; group++) {
      combine(points[group], group * LANES, Math.min(LANES, count - group * LANES));
    }
    FieldVector[] inverses = inverter.invert(zs, groups);
    long valid = 0;
    for (int place = 0; place < count; place++) {
      int lane = place % LANES;
      if (lane == 0) {
        int lanes = Math.min(LANES, count - place);
        points[place / LANES].encode(results, lanes, inverses[place / LANES]);
      }
      if (isCanonical[place]
          && Arrays.equals(results[lane], 0, BYTES, signatures[place], 0, BYTES)) {
        valid |= 1L << place;
      }
    }
    return valid;
  }

  /** Finds -([k]A + [S](-B)). Both products share their doublings. */
  private void combine(PointVector point, int first, int lanes) {
    touchTables(first, lanes);
    for (int lane = 0; lane < lanes; lane++) {
      Comb.OF_KEYS.findSigns(ks[first + lane], keySigns[lane]);
      Comb.OF_BASE.findSigns(ss[first + lane], baseSigns[lane]);
    }
    // A spare lane must hold a point too, since its z is inverted with those of other groups.
    for (int lane = lanes; lane < LANES; lane++) {
      ofKey.setNeutral(lane);
      ofBase.setNeutral(lane);
    }
    point.setNeutral();
    for (int column = Comb.OF_KEYS.columns() - 1; column >= 0; column--) {
      addColumn(point, column, first, lanes);
    }
    for (int lane = 0; lane < lanes; lane++) {
      Comb.OF_KEYS.loadRemainder(tables[first + lane], ks[first + lane], ofKey, lane);
      Comb.OF_BASE.loadRemainder(OF_MINUS_BASE, ss[first + lane], ofBase, lane);
    }
    point.add(ofKey);
    point.add(ofBase);
    point.negate();
  }

  /** Most are out of the cache. Read together, their misses overlap. */
  private void touchTables(int first, int lanes) {
    long bits = 0;
    for (int place = first; place < first + lanes; place++) {
      double[] table = tables[place];
      for (int at = 0; at < table.length; at += DOUBLES_IN_A_CACHE_LINE) {
        bits ^= Double.doubleToRawLongBits(table[at]);
      }
    }
    touched = bits;
  }

  /** The loads come first, so that the doubling hides their wait. */
  private void addColumn(PointVector point, int column, int first, int lanes) {
    boolean hasBase = column < Comb.OF_BASE.columns();
    for (int lane = 0; lane < lanes; lane++) {
      Comb.OF_KEYS.loadColumn(tables[first + lane], keySigns[lane][column], ofKey, lane);
    }
    for (int lane = 0; hasBase && lane < lanes; lane++) {
      Comb.OF_BASE.loadColumn(OF_MINUS_BASE, baseSigns[lane][column], ofBase, lane);
    }
    point.shiftLeft(1);
    point.add(ofKey);
    if (hasBase) {
      point.add(ofBase);
    }
  }

  private static double[] tableOfMinusBase() {
    byte[] opposite = Edwards.base();
    opposite[BYTES - 1] ^= (byte) 0x80;
    TableMaker maker = new TableMaker(Comb.OF_BASE);
    maker.make(Stream.generate(() -> opposite).limit(LANES).toArray(byte[][]::new));
    return maker.table(0);
  }
}

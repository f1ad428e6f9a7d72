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
 * R. Lanes share nothing, so no verdict depends on its neighbours. It serves one thread.
 */
final class VectorVerifier {
  private static final int BYTES = PublicKey.BYTES;
  private static final double[] OF_MINUS_BASE = tableOfMinusBase();

  private final MessageDigest sha512;
  private final byte[] digest = new byte[64];
  private final PointVector point = new PointVector();
  private final Addend ofKey = new Addend();
  private final Addend ofBase = new Addend();
  private final byte[][] results = new byte[LANES][BYTES];

  private final byte[][] signatures = new byte[LANES][];
  private final double[][] tables = new double[LANES][];
  private final Scalar[] ss = Stream.generate(Scalar::new).limit(LANES).toArray(Scalar[]::new);
  private final Scalar[] ks = Stream.generate(Scalar::new).limit(LANES).toArray(Scalar[]::new);
  private final boolean[] isCanonical = new boolean[LANES];

  VectorVerifier() {
    try {
      sha512 = MessageDigest.getInstance("SHA-512");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** It must have passed {@link PublicKey#mayVerify}, and its key must be on the curve. */
  void set(int lane, Signed signed, double[] tableOfKey) {
    byte[] signature = signed.signature().array();
    sha512.update(signature, 0, BYTES);
    sha512.update(signed.key().bytes().array());
    sha512.update(signed.message().array());
    try {
      sha512.digest(digest, 0, digest.length);
    } catch (DigestException e) {
      throw new IllegalStateException(e);
    }
    ks[lane].setReduced(digest);
    isCanonical[lane] = ss[lane].setCanonical(signature, BYTES);
    signatures[lane] = signature;
    tables[lane] = tableOfKey;
  }

  /** A bit for each of the first few lanes, set if its signature is valid. */
  int verify(int lanes) {
    combine(lanes);
    point.negate();
    point.encode(results, lanes);
    int valid = 0;
    for (int lane = 0; lane < lanes; lane++) {
      if (isCanonical[lane] && Arrays.equals(results[lane], 0, BYTES, signatures[lane], 0, BYTES)) {
        valid |= 1 << lane;
      }
    }
    return valid;
  }

  /** Finds [k]A + [S](-B). Both products share their doublings. */
  private void combine(int lanes) {
    point.setNeutral();
    for (int column = Comb.OF_KEYS.columns() - 1; column >= 0; column--) {
      addColumn(column, lanes);
    }
    for (int lane = 0; lane < lanes; lane++) {
      Comb.OF_KEYS.loadRemainder(tables[lane], ks[lane], ofKey, lane);
      Comb.OF_BASE.loadRemainder(OF_MINUS_BASE, ss[lane], ofBase, lane);
    }
    point.add(ofKey);
    point.add(ofBase);
  }

  /** The loads come first, so that the doubling hides their wait. */
  private void addColumn(int column, int lanes) {
    boolean hasBase = column < Comb.OF_BASE.columns();
    for (int lane = 0; lane < lanes; lane++) {
      Comb.OF_KEYS.loadColumn(tables[lane], ks[lane], column, ofKey, lane);
      if (hasBase) {
        Comb.OF_BASE.loadColumn(OF_MINUS_BASE, ss[lane], column, ofBase, lane);
      }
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

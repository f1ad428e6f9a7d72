package tollgate.crypto;

import static tollgate.crypto.FieldVector.LANES;

import java.math.BigInteger;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import tollgate.crypto.PointVector.Addend;

/**
 * Verifies one signature in each lane, by the rule of {@link PublicKey}: [S]B - [k]A must encode to
 * R. Lanes share nothing, so no verdict depends on its neighbours.
 */
final class VectorVerifier {
  private static final int KEY_BITS = 4;
  private static final int BASE_BITS = 8;
  private static final int BYTES = PublicKey.BYTES;
  private static final byte[] BASE = Edwards.toBytes(Edwards.fraction(4, 5));
  private static final Multiples OF_BASE = multiplesOfBase();
  private static final ThreadLocal<VectorVerifier> OF_THREAD =
      ThreadLocal.withInitial(VectorVerifier::new);

  private final MessageDigest sha512;
  private final Multiples ofKeys = new Multiples(KEY_BITS, LANES);
  private final PointVector point = new PointVector();
  private final Addend addend = new Addend();

  private VectorVerifier() {
    try {
      sha512 = MessageDigest.getInstance("SHA-512");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  static VectorVerifier ofThread() {
    return OF_THREAD.get();
  }

  /** Which of these, at most one for each lane, are valid. */
  BitSet verify(List<Signed> group) {
    byte[][] keys = inEachLane(BASE);
    byte[][] baseDigits = inEachLane(new byte[BYTES]);
    byte[][] keyDigits = inEachLane(new byte[BYTES]);
    BitSet valid = new BitSet();
    for (int lane = 0; lane < group.size(); lane++) {
      Signed signed = group.get(lane);
      byte[] signature = signed.signature().array();
      if (signed.key().mayVerify(signature)) {
        BigInteger s = Edwards.toNumber(signature, BYTES, 2 * BYTES);
        if (s.compareTo(Edwards.L) < 0) {
          valid.set(lane);
          keys[lane] = signed.key().bytes().array();
          baseDigits[lane] = OF_BASE.toDigits(s);
          keyDigits[lane] = ofKeys.toDigits(challenge(signed));
        }
      }
    }
    valid.and(point.decode(keys));
    ofKeys.fill(point.toAddend().negated());
    byte[][] results = combine(baseDigits, keyDigits);
    for (int lane = valid.nextSetBit(0); lane >= 0; lane = valid.nextSetBit(lane + 1)) {
      byte[] signature = group.get(lane).signature().array();
      valid.set(lane, Arrays.equals(results[lane], 0, BYTES, signature, 0, BYTES));
    }
    return valid;
  }

  private BigInteger challenge(Signed signed) {
    sha512.update(signed.signature().array(), 0, BYTES);
    sha512.update(signed.key().bytes().array());
    byte[] digest = sha512.digest(signed.message().array());
    return Edwards.toNumber(digest, 0, digest.length).mod(Edwards.L);
  }

  /** Straus's method: both products share their doublings. */
  private byte[][] combine(byte[][] baseDigits, byte[][] keyDigits) {
    point.setNeutral();
    for (int bit = 256 - KEY_BITS; bit >= 0; bit -= KEY_BITS) {
      point.add(ofKeys.select(keyDigits, bit, addend));
      if (bit % BASE_BITS == 0) {
        point.add(OF_BASE.select(baseDigits, bit, addend));
      }
      if (bit > 0) {
        point.shiftLeft(KEY_BITS);
      }
    }
    return point.encode();
  }

  private static Multiples multiplesOfBase() {
    PointVector base = new PointVector();
    base.decode(inEachLane(BASE));
    Multiples multiples = new Multiples(BASE_BITS, 1);
    multiples.fill(base.toAddend());
    return multiples;
  }

  private static byte[][] inEachLane(byte[] bytes) {
    byte[][] all = new byte[LANES][];
    Arrays.fill(all, bytes);
    return all;
  }
}

package tollgate.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.SignatureException;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.HexFormat;
import org.bouncycastle.util.BigIntegers;
import tollgate.codec.Bytes;
import tollgate.codec.MalformedException;

/**
 * ECDSA on P-256 with SHA-256. AWS-LC checks the point and the equation. This class adds that s is
 * low, so that no one can make a second signature of a first.
 */
final class P256 {
  static final int NUMBER_BYTES = 32;
  static final int POINT_BYTES = 2 * NUMBER_BYTES;
  static final int SIGNATURE_BYTES = 2 * NUMBER_BYTES;
  static final BigInteger ORDER =
      new BigInteger("ffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551", 16);
  static final byte[] X509_PREFIX =
      HexFormat.of().parseHex("3059301306072a8648ce3d020106082a8648ce3d03010703420004");

  private static final BigInteger HALF_ORDER = ORDER.shiftRight(1);

  private P256() {}

  static boolean verifies(Bytes point, byte[] message, byte[] signature) {
    BigInteger r = number(signature, 0);
    BigInteger s = number(signature, 1);
    if (r.signum() == 0
        || r.compareTo(ORDER) >= 0
        || s.signum() == 0
        || s.compareTo(HALF_ORDER) > 0) {
      return false;
    }
    byte[] encoded = Arrays.copyOf(X509_PREFIX, X509_PREFIX.length + POINT_BYTES);
    System.arraycopy(point.array(), 0, encoded, X509_PREFIX.length, POINT_BYTES);
    Library library = Library.OF_THREAD.get();
    try {
      library.verifier.initVerify(library.keys.generatePublic(new X509EncodedKeySpec(encoded)));
      library.verifier.update(message);
      return library.verifier.verify(signature);
    } catch (InvalidKeySpecException | InvalidKeyException | SignatureException _) {
      return false;
    }
  }

  /** The one of a signature and its twin that counts. */
  static byte[] lowered(byte[] signature) {
    if (signature.length != SIGNATURE_BYTES) {
      throw new MalformedException("an ECDSA signature has 64 bytes, not " + signature.length);
    }
    BigInteger s = number(signature, 1);
    return pair(number(signature, 0), s.min(ORDER.subtract(s).abs()));
  }

  static byte[] pair(BigInteger first, BigInteger second) {
    byte[] both = new byte[2 * NUMBER_BYTES];
    BigIntegers.asUnsignedByteArray(first, both, 0, NUMBER_BYTES);
    BigIntegers.asUnsignedByteArray(second, both, NUMBER_BYTES, NUMBER_BYTES);
    return both;
  }

  private static BigInteger number(byte[] pair, int index) {
    return new BigInteger(1, pair, index * NUMBER_BYTES, NUMBER_BYTES);
  }

  private record Library(KeyFactory keys, Signature verifier) {
    static final ThreadLocal<Library> OF_THREAD = ThreadLocal.withInitial(Library::create);

    private static Library create() {
      try {
        return new Library(
            KeyFactory.getInstance("EC", AmazonCorrettoCryptoProvider.INSTANCE),
            Signature.getInstance(
                "SHA256withECDSAinP1363Format", AmazonCorrettoCryptoProvider.INSTANCE));
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException(e);
      }
    }
  }
}

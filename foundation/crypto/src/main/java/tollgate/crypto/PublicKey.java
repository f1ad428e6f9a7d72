package tollgate.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.Signature;
import java.security.SignatureException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Set;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.codec.TextForm;

/**
 * An Ed25519 public key. Among users, it may also be the name of a {@link Credential}.
 *
 * <p>Libraries disagree on which signatures are valid, and validators must not. The rule here is:
 * the cofactorless equation; canonical S, R and key; and no key of small order. AWS-LC supplies the
 * equation and the checks on S and R, and this class those on the key.
 */
public record PublicKey(Bytes bytes) implements Comparable<PublicKey> {
  public static final int BYTES = 32;
  public static final int SIGNATURE_BYTES = 64;

  static final byte[] X509_PREFIX = HexFormat.of().parseHex("302a300506032b6570032100");
  private static final BigInteger ORDER_EIGHT_Y =
      new BigInteger("05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826", 16);
  private static final Set<BigInteger> SMALL_ORDER_YS =
      Set.of(
          BigInteger.ZERO,
          BigInteger.ONE,
          Edwards.P.subtract(BigInteger.ONE),
          ORDER_EIGHT_Y,
          Edwards.P.subtract(ORDER_EIGHT_Y));

  public PublicKey {
    if (bytes.length() != BYTES) {
      throw new MalformedException("a public key has 32 bytes, not " + bytes.length());
    }
  }

  public static PublicKey of(Hash bytes) {
    return new PublicKey(Bytes.wrap(bytes.toBytes()));
  }

  /** Reads the form that people type: {@code tgpub1…}. */
  public static PublicKey parse(String text) {
    return of(TextForm.PUBLIC_KEY.parse(text));
  }

  /** The form for people to copy. {@link #toString} is hexadecimal. */
  public String toText() {
    return TextForm.PUBLIC_KEY.format(Hash.read(bytes.array(), 0));
  }

  public static PublicKey decode(Decoder in) {
    return new PublicKey(Bytes.wrap(in.raw(BYTES)));
  }

  public void encode(Encoder out) {
    out.raw(bytes.array());
  }

  public boolean verifies(byte[] message, byte[] signature) {
    if (!mayVerify(signature)) {
      return false;
    }
    try {
      Signature verifier = Verifier.OF_THREAD.get();
      verifier.initVerify(new X509Form(bytes));
      verifier.update(message);
      return verifier.verify(signature);
    } catch (InvalidKeyException | SignatureException e) {
      return false;
    }
  }

  // A record's own two go through method handles, which a validator's limits on inlining leave as
  // calls.
  @Override
  public boolean equals(Object other) {
    return this == other || (other instanceof PublicKey it && bytes.equals(it.bytes));
  }

  @Override
  public int hashCode() {
    return bytes.hashCode();
  }

  @Override
  public int compareTo(PublicKey other) {
    return bytes.compareTo(other.bytes);
  }

  @Override
  public String toString() {
    return bytes.toString();
  }

  /** Whether the signature has the right length, and this key is canonical and of large order. */
  boolean mayVerify(byte[] signature) {
    BigInteger y = Edwards.toNumber(bytes.array(), 0, BYTES).clearBit(255);
    return signature.length == SIGNATURE_BYTES
        && y.compareTo(Edwards.P) < 0
        && !SMALL_ORDER_YS.contains(y);
  }

  /** Apart, because a class that names the provider makes the JVM check its signed jar: 0.1 s. */
  private static final class Verifier {
    static final ThreadLocal<Signature> OF_THREAD = ThreadLocal.withInitial(Verifier::create);

    private static Signature create() {
      try {
        return Signature.getInstance("Ed25519", AmazonCorrettoCryptoProvider.INSTANCE);
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  /** Hands the provider the raw key, which spares the JDK's slow decoding of the point. */
  private record X509Form(Bytes key) implements java.security.PublicKey {
    @Override
    public String getAlgorithm() {
      return "EdDSA";
    }

    @Override
    public String getFormat() {
      return "X.509";
    }

    @Override
    public byte[] getEncoded() {
      byte[] encoded = Arrays.copyOf(X509_PREFIX, X509_PREFIX.length + BYTES);
      System.arraycopy(key.array(), 0, encoded, X509_PREFIX.length, BYTES);
      return encoded;
    }
  }
}

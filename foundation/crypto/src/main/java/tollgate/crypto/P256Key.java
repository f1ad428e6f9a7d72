package tollgate.crypto;

import java.math.BigInteger;
import java.security.SecureRandom;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.crypto.params.ECDomainParameters;
import org.bouncycastle.crypto.params.ECPrivateKeyParameters;
import org.bouncycastle.crypto.signers.ECDSASigner;
import org.bouncycastle.crypto.signers.HMacDSAKCalculator;
import org.bouncycastle.math.ec.ECPoint;
import org.bouncycastle.math.ec.FixedPointCombMultiplier;
import org.bouncycastle.util.BigIntegers;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;

/** A P-256 private key, which signs as RFC 6979 says. Its signatures need rules 8. */
public final class P256Key implements UserKey {
  static final ECDomainParameters CURVE =
      new ECDomainParameters(CustomNamedCurves.getByName("P-256"));

  private final BigInteger secret;
  private final Credential.Plain credential;

  public P256Key(byte[] secret) {
    this.secret = new BigInteger(1, secret);
    if (secret.length != P256.NUMBER_BYTES
        || this.secret.signum() == 0
        || this.secret.compareTo(P256.ORDER) >= 0) {
      throw new MalformedException("a P-256 private key is 32 bytes, from 1 to below the order");
    }
    ECPoint point = new FixedPointCombMultiplier().multiply(CURVE.getG(), this.secret).normalize();
    this.credential =
        new Credential.Plain(
            Bytes.wrap(
                P256.pair(
                    point.getAffineXCoord().toBigInteger(),
                    point.getAffineYCoord().toBigInteger())));
  }

  public static P256Key generate() {
    BigInteger secret =
        BigIntegers.createRandomInRange(
            BigInteger.ONE, P256.ORDER.subtract(BigInteger.ONE), new SecureRandom());
    return new P256Key(BigIntegers.asUnsignedByteArray(P256.NUMBER_BYTES, secret));
  }

  public byte[] secret() {
    return BigIntegers.asUnsignedByteArray(P256.NUMBER_BYTES, secret);
  }

  public Credential.Plain credential() {
    return credential;
  }

  @Override
  public PublicKey publicKey() {
    return credential.name();
  }

  @Override
  public byte[] sign(byte[] statement) {
    return credential.envelope(ecdsa(statement));
  }

  byte[] ecdsa(byte[] message) {
    ECDSASigner signer = new ECDSASigner(new HMacDSAKCalculator(new SHA256Digest()));
    signer.init(true, new ECPrivateKeyParameters(secret, CURVE));
    BigInteger[] signature = signer.generateSignature(Hash.of(message).toBytes());
    return P256.pair(signature[0], signature[1]);
  }
}

package tollgate.crypto;

import java.security.SecureRandom;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import tollgate.codec.Bytes;
import tollgate.codec.MalformedException;

/** An Ed25519 private key: the 32-byte seed of RFC 8032. */
public final class SigningKey implements UserKey {
  public static final int SEED_BYTES = 32;

  private final byte[] seed;
  private final PublicKey publicKey;

  public SigningKey(byte[] seed) {
    if (seed.length != SEED_BYTES) {
      throw new MalformedException("a private key has 32 bytes, not " + seed.length);
    }
    this.seed = seed.clone();
    byte[] point = new byte[PublicKey.BYTES];
    Ed25519.generatePublicKey(seed, 0, point, 0);
    this.publicKey = new PublicKey(Bytes.wrap(point));
  }

  public static SigningKey generate() {
    byte[] seed = new byte[SEED_BYTES];
    new SecureRandom().nextBytes(seed);
    return new SigningKey(seed);
  }

  public byte[] seed() {
    return seed.clone();
  }

  @Override
  public PublicKey publicKey() {
    return publicKey;
  }

  @Override
  public byte[] sign(byte[] message) {
    byte[] signature = new byte[PublicKey.SIGNATURE_BYTES];
    Ed25519.sign(seed, 0, publicKey.bytes().array(), 0, message, 0, message.length, signature, 0);
    return signature;
  }
}

package tollgate.load.drive;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import tollgate.crypto.SigningKey;

/**
 * Gives the signatures that {@link SigningKey#sign} does, in a quarter of the time, by keeping each
 * key open in AWS-LC. That suits only keys that are no secret, and few. Any thread may use it.
 */
final class NativeSigner {
  private static final byte[] PKCS8_PREFIX =
      HexFormat.of().parseHex("302e020100300506032b657004220420");

  private final Map<SigningKey, Signature> opened = new ConcurrentHashMap<>();

  byte[] sign(SigningKey key, byte[] message) {
    Signature signer = opened.computeIfAbsent(key, NativeSigner::open);
    synchronized (signer) {
      try {
        signer.update(message);
        return signer.sign();
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  private static Signature open(SigningKey key) {
    try {
      Signature signer = Signature.getInstance("Ed25519", AmazonCorrettoCryptoProvider.INSTANCE);
      signer.initSign(new Pkcs8Form(key));
      return signer;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private record Pkcs8Form(SigningKey key) implements PrivateKey {
    @Override
    public String getAlgorithm() {
      return "EdDSA";
    }

    @Override
    public String getFormat() {
      return "PKCS#8";
    }

    @Override
    public byte[] getEncoded() {
      return ByteBuffer.allocate(PKCS8_PREFIX.length + SigningKey.SEED_BYTES)
          .put(PKCS8_PREFIX)
          .put(key.seed())
          .array();
    }
  }
}

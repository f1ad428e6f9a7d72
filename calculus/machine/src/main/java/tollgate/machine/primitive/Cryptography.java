package tollgate.machine.primitive;

import java.io.IOException;
import java.math.BigInteger;
import org.bouncycastle.crypto.Digest;
import org.bouncycastle.crypto.digests.Blake2bDigest;
import org.bouncycastle.crypto.digests.KeccakDigest;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.crypto.params.ECDomainParameters;
import org.bouncycastle.crypto.params.ECPublicKeyParameters;
import org.bouncycastle.crypto.signers.ECDSASigner;
import org.bouncycastle.crypto.signers.StandardDSAEncoding;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.PublicKey;
import tollgate.kernel.Op;
import tollgate.machine.value.Detour;
import tollgate.machine.value.Value;

/** Hashes and signature checks. A malformed key or signature does not verify, and is no fault. */
public final class Cryptography {
  private static final int HASH_TICKS = 64;
  private static final int DIGEST_BITS = 256;

  /** The longest DER signature on a 256-bit curve. Longer input never reaches the parser. */
  private static final int DER_BYTES_MAX = 72;

  private Cryptography() {}

  static Value hash(Op op, byte[] data, Meter meter) {
    meter.charge(HASH_TICKS + data.length / 2);
    return new Value.Blob(digest(op, data));
  }

  public static byte[] digest(Op op, byte[] data) {
    if (op == Op.SHA_256) {
      return Hash.of(data).toBytes();
    }
    Digest digest =
        op == Op.KECCAK_256 ? new KeccakDigest(DIGEST_BITS) : new Blake2bDigest(DIGEST_BITS);
    byte[] result = new byte[Hash.BYTES];
    digest.update(data, 0, data.length);
    digest.doFinal(result, 0);
    return result;
  }

  static boolean verify(Op op, Value[] dataSignatureAndKey, Meter meter) {
    byte[] data = Operands.blob(dataSignatureAndKey[0]);
    byte[] signature = Operands.blob(dataSignatureAndKey[1]);
    byte[] key = Operands.blob(dataSignatureAndKey[2]);
    meter.charge(Detour.checkTicksOf(op) + (op == Op.VERIFY_SECP256K1 ? 0 : data.length / 2));
    return verifies(op, data, signature, key);
  }

  public static boolean verifies(Op op, byte[] data, byte[] signature, byte[] key) {
    if (op == Op.VERIFY_SECP256K1) {
      return Secp256k1.verifies(data, signature, key);
    }
    return key.length == PublicKey.BYTES
        && new PublicKey(Bytes.wrap(key)).verifies(data, signature);
  }

  /** ECDSA over a 32-byte hash, with a DER signature. The curve loads on first use. */
  private static final class Secp256k1 {
    private static final ECDomainParameters CURVE =
        new ECDomainParameters(CustomNamedCurves.getByName("secp256k1"));

    static boolean verifies(byte[] hash, byte[] signature, byte[] key) {
      if (hash.length != Hash.BYTES || signature.length > DER_BYTES_MAX) {
        return false;
      }
      try {
        BigInteger[] rs = StandardDSAEncoding.INSTANCE.decode(CURVE.getN(), signature);
        ECDSASigner verifier = new ECDSASigner();
        verifier.init(false, new ECPublicKeyParameters(CURVE.getCurve().decodePoint(key), CURVE));
        return verifier.verifySignature(hash, rs[0], rs[1]);
      } catch (IOException | RuntimeException malformed) {
        // The library reports bad DER and bad points with several unchecked types.
        return false;
      }
    }
  }
}

package tollgate.machine.primitive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigInteger;
import java.util.HexFormat;
import java.util.Random;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.crypto.params.ECDomainParameters;
import org.bouncycastle.crypto.params.ECPrivateKeyParameters;
import org.bouncycastle.crypto.signers.ECDSASigner;
import org.bouncycastle.crypto.signers.HMacDSAKCalculator;
import org.bouncycastle.crypto.signers.StandardDSAEncoding;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.kernel.Op;
import tollgate.machine.value.Printer;
import tollgate.machine.value.Value;

class CryptographyTest {
  @Test
  void hashesOfNoBytesAreThePublishedOnes() {
    assertThat(hash(Op.SHA_256)).startsWith("e3b0c44298fc1c149afbf4c8996fb924");
    assertThat(hash(Op.KECCAK_256)).startsWith("c5d2460186f7233c927e7db2dcc703c0");
    assertThat(hash(Op.BLAKE2B_256)).startsWith("0e5751c026e543b2e8ab2eb06099daa1");
  }

  @Test
  void verifiesTheFirstEd25519VectorOfRfc8032() {
    byte[] key = hex("d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a");
    byte[] signature =
        hex(
            "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155"
                + "5fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b");
    assertThat(verify(Op.VERIFY_ED25519, new byte[0], signature, key)).isTrue();
    assertThat(verify(Op.VERIFY_ED25519, new byte[1], signature, key)).isFalse();
  }

  @Test
  void verifiesSecp256k1UnderEitherFormOfTheKey() throws IOException {
    ECDomainParameters curve = new ECDomainParameters(CustomNamedCurves.getByName("secp256k1"));
    BigInteger secret = BigInteger.valueOf(123_456_789);
    byte[] digest = Hash.ofText("load 7").toBytes();
    ECDSASigner signer = new ECDSASigner(new HMacDSAKCalculator(new SHA256Digest()));
    signer.init(true, new ECPrivateKeyParameters(secret, curve));
    BigInteger[] rs = signer.generateSignature(digest);
    byte[] signature = StandardDSAEncoding.INSTANCE.encode(curve.getN(), rs[0], rs[1]);
    for (boolean compressed : new boolean[] {false, true}) {
      byte[] key = curve.getG().multiply(secret).getEncoded(compressed);
      assertThat(verify(Op.VERIFY_SECP256K1, digest, signature, key)).isTrue();
      assertThat(verify(Op.VERIFY_SECP256K1, new byte[32], signature, key)).isFalse();
      assertThat(verify(Op.VERIFY_SECP256K1, digest, signature, new byte[0])).isFalse();
    }
  }

  @Test
  void junkDoesNotVerifyAndDoesNotThrow() {
    Random random = new Random(3);
    for (int round = 0; round < 2_000; round++) {
      byte[] signature = new byte[random.nextInt(80)];
      byte[] key = new byte[random.nextInt(31, 35)];
      random.nextBytes(signature);
      random.nextBytes(key);
      assertThat(verify(Op.VERIFY_SECP256K1, new byte[32], signature, key)).isFalse();
      assertThat(verify(Op.VERIFY_ED25519, new byte[32], signature, key)).isFalse();
    }
  }

  private static String hash(Op op) {
    return Printer.print(Cryptography.hash(op, new byte[0], new Meter()));
  }

  private static boolean verify(Op op, byte[] data, byte[] signature, byte[] key) {
    Value[] operands = {new Value.Blob(data), new Value.Blob(signature), new Value.Blob(key)};
    return Cryptography.verify(op, operands, new Meter());
  }

  private static byte[] hex(String digits) {
    return HexFormat.of().parseHex(digits);
  }
}

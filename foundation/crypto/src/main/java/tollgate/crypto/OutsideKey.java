package tollgate.crypto;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.bouncycastle.crypto.signers.StandardDSAEncoding;
import tollgate.codec.Bytes;
import tollgate.codec.MalformedException;

/**
 * The public half of an Ed25519 or P-256 key that a key service or a smart card keeps.
 *
 * @param x509 its SubjectPublicKeyInfo, as {@code java.security.PublicKey.getEncoded} gives it
 */
public record OutsideKey(Bytes x509) {
  /** As long as a deployment's statement, which is a hash and so never this. */
  private static final String TEST = "tollgate: a test of a new signer";

  public OutsideKey {
    if (after(PublicKey.X509_PREFIX, PublicKey.BYTES, x509).isEmpty()
        && after(P256.X509_PREFIX, P256.POINT_BYTES, x509).isEmpty()) {
      throw new MalformedException("the key is neither Ed25519 nor an uncompressed P-256 point");
    }
  }

  /**
   * Its name, once it has made a signature that the ledger would accept. So nothing is paid to a
   * key that cannot sign. Keep the name, and the service need not be asked again.
   *
   * @param sign the service's answer to a statement
   * @throws MalformedException unless that is this key's signature
   */
  public PublicKey publicKey(UnaryOperator<byte[]> sign) {
    byte[] statement = TEST.getBytes(StandardCharsets.UTF_8);
    signatureOf(statement, sign.apply(statement.clone()));
    return publicKey();
  }

  /** Whether a name that was kept is this key's. */
  public boolean is(PublicKey name) {
    return publicKey().equals(name);
  }

  private PublicKey publicKey() {
    return credential()
        .map(Credential::name)
        .orElseGet(
            () -> new PublicKey(after(PublicKey.X509_PREFIX, PublicKey.BYTES, x509).orElseThrow()));
  }

  /**
   * What a deployment carries, of what the service has answered. ECDSA may come in DER.
   *
   * @throws MalformedException unless that is this key's signature on the statement
   */
  public byte[] signatureOf(byte[] statement, byte[] answer) {
    byte[] signature = credential().map(it -> it.envelope(withoutDer(answer))).orElse(answer);
    if (!new Signed(publicKey(), Bytes.wrap(statement), Bytes.wrap(signature)).isValid()) {
      throw new MalformedException("that is no signature by key " + publicKey().toText());
    }
    return signature;
  }

  private Optional<Credential.Plain> credential() {
    return after(P256.X509_PREFIX, P256.POINT_BYTES, x509).map(Credential.Plain::new);
  }

  private static byte[] withoutDer(byte[] answer) {
    try {
      BigInteger[] numbers = StandardDSAEncoding.INSTANCE.decode(P256.ORDER, answer);
      return P256.pair(numbers[0], numbers[1]);
    } catch (IOException | RuntimeException _) {
      // The parser throws several unchecked kinds on what is not DER.
      return answer;
    }
  }

  private static Optional<Bytes> after(byte[] prefix, int length, Bytes whole) {
    return whole.length() == prefix.length + length
            && Arrays.equals(prefix, 0, prefix.length, whole.array(), 0, prefix.length)
        ? Optional.of(Bytes.wrap(Arrays.copyOfRange(whole.array(), prefix.length, whole.length())))
        : Optional.empty();
  }
}

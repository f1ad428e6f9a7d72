package tollgate.crypto;

import java.util.function.Supplier;

/** What signs deployments: a key in memory, or one that is kept elsewhere. */
public interface UserKey {
  /** An Ed25519 key, or the name of a {@link Credential}. */
  PublicKey publicKey();

  /** An Ed25519 signature, or a credential's envelope. */
  byte[] sign(byte[] statement);

  /** The same, for a signer that looks at the bytes of the deployment first. */
  default byte[] sign(byte[] statement, Supplier<byte[]> deployment) {
    return sign(statement);
  }
}

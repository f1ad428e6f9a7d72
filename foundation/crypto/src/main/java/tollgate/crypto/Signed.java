package tollgate.crypto;

import tollgate.codec.Bytes;

/** A message with what is said to be a key's signature on it. */
public record Signed(PublicKey key, Bytes message, Bytes signature) {
  public boolean isValid() {
    return Credential.isEnvelope(signature)
        ? Credential.verifies(key, message.array(), signature.array())
        : key.verifies(message.array(), signature.array());
  }
}

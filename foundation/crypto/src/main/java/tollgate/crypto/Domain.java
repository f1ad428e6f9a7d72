package tollgate.crypto;

import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/** The network and epoch in which a signature holds. */
public record Domain(Hash networkId, long epoch) {
  /**
   * The 32 bytes to sign in order to say {@code content} for one purpose, here and nowhere else.
   */
  public Hash statement(String purpose, Hash content) {
    return Encoder.hashOf(
        out -> out.text("tollgate/" + purpose).hash(networkId).nat(epoch).hash(content));
  }
}

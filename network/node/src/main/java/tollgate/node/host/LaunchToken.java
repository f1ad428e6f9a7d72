package tollgate.node.host;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import tollgate.codec.Hash;
import tollgate.crypto.PublicKey;

/**
 * Says that a validator is being launched, from its formatting to its first vote. The formatted
 * disk cannot say so, since an image of it would say the same for ever. So this is a name in the
 * machine's shared memory, which no backup holds. Without it a launch only waits for more peers.
 */
public final class LaunchToken {
  private static final System.Logger LOG = System.getLogger(LaunchToken.class.getName());

  private final SharedName name;

  /** {@code network} is the fingerprint of the network file. */
  public LaunchToken(Hash network, PublicKey identity) {
    name = new SharedName(SharedName.MEMORY, "launch", network, identity);
  }

  public void issue() {
    try {
      Files.deleteIfExists(name.path());
      Files.createFile(name.path());
    } catch (IOException e) {
      LOG.log(Level.WARNING, "the first start will wait for its peers as a restart does: " + e);
    }
  }

  public boolean exists() {
    return name.exists();
  }

  public void spend() {
    name.delete();
  }
}

package tollgate.node.host;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import tollgate.codec.Hash;
import tollgate.crypto.PublicKey;

/**
 * Says that a validator is being launched, from its formatting to its first vote. The formatted
 * disk cannot say so, since an image of it would say the same for ever. So this is a name in the
 * machine's shared memory, which no backup holds. Without it a launch only waits for more peers.
 */
public final class LaunchToken {
  private static final System.Logger LOG = System.getLogger(LaunchToken.class.getName());

  private final Path path;

  /** {@code network} is the fingerprint of the network file. */
  public LaunchToken(Hash network, PublicKey identity) {
    path = Path.of("/dev/shm", "tollgate-launch-" + network + "-" + identity);
  }

  public void issue() {
    try {
      Files.deleteIfExists(path);
      Files.createFile(path);
    } catch (IOException e) {
      LOG.log(Level.WARNING, "the first start will wait for its peers as a restart does: " + e);
    }
  }

  /** Anyone may make a name there, so only this user's counts. */
  public boolean exists() {
    try {
      return Files.getOwner(path, NOFOLLOW_LINKS).equals(Files.getOwner(Path.of("/proc/self")));
    } catch (IOException absent) {
      return false;
    }
  }

  public void spend() {
    try {
      if (exists()) {
        Files.deleteIfExists(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

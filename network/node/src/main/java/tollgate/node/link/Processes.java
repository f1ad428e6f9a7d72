package tollgate.node.link;

import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/**
 * Which process holds each peer's key, as told by the TLS certificate that each makes when it
 * starts. After a restart the earlier one never comes back. A twin does, again and again.
 */
final class Processes {
  /** A single return could be a dead process's hello that was read late. */
  private static final int RETURNS_OF_TWINS = 2;

  private final @Nullable Hash[] current;
  private final @Nullable Hash[] displaced;
  private final int[] returns;

  Processes(int peers) {
    current = new Hash[peers];
    displaced = new Hash[peers];
    returns = new int[peers];
  }

  /** Notes a new link, and says whether it is from another process than the last. */
  boolean onLinked(int peer, Hash certificate) {
    if (certificate.equals(current[peer])) {
      return false;
    }
    returns[peer] = certificate.equals(displaced[peer]) ? returns[peer] + 1 : 0;
    displaced[peer] = current[peer];
    current[peer] = certificate;
    return true;
  }

  boolean areTwins(int peer) {
    return returns[peer] >= RETURNS_OF_TWINS;
  }
}

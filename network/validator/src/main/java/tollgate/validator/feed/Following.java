package tollgate.validator.feed;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import tollgate.validator.answer.Unavailable;

/**
 * What makes a node a follower. Its host's network then reaches its sources, the preferred first.
 *
 * @param sources how many there are
 * @param isAuditor whether it runs every cut from the genesis, and waits rather than skip one
 * @param hasLeft whether it was a member once, so that members may come to it for history
 */
public record Following(int sources, Upstream upstream, boolean isAuditor, boolean hasLeft) {
  /** The doors of the sources. */
  public interface Upstream {
    /**
     * Submits deployments, and answers once and within seconds, on the loop, with why each was not
     * admitted, if it was not.
     */
    void forward(int source, List<byte[]> deployments, Consumer<List<Optional<Unavailable>>> done);
  }
}

package tollgate.state.store;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that a store had in memory when it was last saved, for one that opens the same version
 * in the same process. That spares it the warming and the replay.
 */
public final class KeptTree {
  public static final KeptTree NONE = new KeptTree(null);

  /** No node is of a later generation. */
  record Nodes(SavedRoot saved, Branch root, long generation) {}

  private final AtomicReference<@Nullable Nodes> nodes;

  KeptTree(@Nullable Nodes nodes) {
    this.nodes = new AtomicReference<>(nodes);
  }

  /** It lets them go in any case, since there is memory for only one tree. */
  @Nullable Nodes takeFor(SavedRoot saved) {
    Nodes taken = nodes.getAndSet(null);
    return taken != null && taken.saved.equals(saved) ? taken : null;
  }
}

package tollgate.validator.execution;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.consensus.Anchor;
import tollgate.protocol.Checkpoint;
import tollgate.state.Applied;
import tollgate.validator.epoch.Ending;
import tollgate.validator.snapshot.Pin;

/**
 * A cut that has run here, and is not yet certified.
 *
 * @param pinned the ledger just after it, if a snapshot is due.
 * @param ending what its checkpoint seals, if it is the last of its epoch
 */
public record Executed(
    Anchor anchor,
    List<CheckedBlock> blocks,
    Checkpoint previous,
    Applied applied,
    @Nullable Pin pinned,
    @Nullable Ending ending,
    Times times) {

  /** When the cut was handed over, when it began to run, and when it had run. */
  public record Times(long finalMicros, long begunMicros, long doneMicros) {}

  public Checkpoint checkpoint() {
    return applied.checkpoint();
  }

  public boolean hasBlockOf(int lane) {
    return blocks.stream().anyMatch(block -> block.lane() == lane);
  }

  public long height() {
    return checkpoint().height();
  }

  public void release() {
    if (pinned != null) {
      pinned.release();
    }
  }
}

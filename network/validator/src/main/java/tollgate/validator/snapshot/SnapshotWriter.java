package tollgate.validator.snapshot;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.host.Loop;
import tollgate.state.store.SavedRoot;

/** Makes pinned views into snapshots on the disk, one at a time. */
public final class SnapshotWriter {
  private record Job(Source source, boolean isOffered) {}

  private final Loop loop;
  private final Snapshots snapshots;
  private final Consumer<Runnable> syncHistory;
  private final Runnable onWritten;
  private boolean isWriting;
  private @Nullable Job next;

  /**
   * A restart replays only from the snapshot, so {@code syncHistory} must make earlier receipts
   * durable first.
   */
  public SnapshotWriter(
      Loop loop, Snapshots snapshots, Consumer<Runnable> syncHistory, Runnable onWritten) {
    this.loop = loop;
    this.snapshots = snapshots;
    this.syncHistory = syncHistory;
    this.onWritten = onWritten;
  }

  public boolean isWriting() {
    return isWriting;
  }

  /**
   * Closes the view when done. While one is being written, only the newest that is offered waits.
   */
  public void write(Source source, boolean isOffered) {
    if (!isWriting) {
      isWriting = true;
      save(new Job(source, isOffered));
    } else if (isOffered) {
      if (next != null) {
        next.source.view().close();
      }
      next = new Job(source, true);
    } else {
      source.view().close();
    }
  }

  private void save(Job job) {
    SlicedSave.start(loop, job.source.view(), root -> onSaved(job, root));
  }

  private void onSaved(Job job, SavedRoot root) {
    job.source.view().close();
    var snapshot = new Snapshot(job.source.anchor(), job.source.certified(), root, job.isOffered);
    syncHistory.accept(() -> snapshots.add(snapshot, this::finish));
  }

  private void finish() {
    onWritten.run();
    isWriting = next != null;
    if (next != null) {
      save(next);
      next = null;
    }
  }
}

package tollgate.validator.snapshot;

import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.host.Loop;
import tollgate.state.store.SavedRoot;

/**
 * Saves what a pinned view has changed, a slice at a time, with pauses that leave the core to cuts.
 */
public final class SnapshotWriter {
  /** A slice waits behind cuts, so it makes up for the time since the last, at this pace. */
  private static final int BYTES_PER_MICRO = 25;

  private static final int SLICE_BYTES_MAX = 4 << 20;
  private static final long PAUSE_MICROS = 10_000;

  private record Job(Source source, boolean isOffered) {}

  private final Loop loop;
  private final Snapshots snapshots;
  private final Consumer<Runnable> syncHistory;
  private final Runnable onWritten;
  private boolean isWriting;
  private long slicedMicros;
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
      slicedMicros = loop.nowMicros() - PAUSE_MICROS;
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
    long bytes = Math.min(SLICE_BYTES_MAX, BYTES_PER_MICRO * (loop.nowMicros() - slicedMicros));
    slicedMicros = loop.nowMicros();
    loop.work(Loop.Worker.EXECUTE, () -> job.source.view().save(bytes), root -> onSlice(job, root));
  }

  private void onSlice(Job job, Optional<SavedRoot> root) {
    if (root.isEmpty()) {
      loop.after(PAUSE_MICROS, () -> save(job));
      return;
    }
    job.source.view().close();
    var snapshot =
        new Snapshot(job.source.anchor(), job.source.certified(), root.get(), job.isOffered);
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

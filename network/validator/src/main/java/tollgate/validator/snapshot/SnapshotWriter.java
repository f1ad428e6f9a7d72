package tollgate.validator.snapshot;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.host.Loop;
import tollgate.state.store.NodeLog;
import tollgate.state.store.SavedRoot;

/**
 * Makes pinned views into snapshots on the disk, one at a time. Each save is spread out, by the
 * size of those before. The longer a view stays open, though, the more pages must be copied for it.
 */
public final class SnapshotWriter {
  /** All validators save these at once, so a burst would slow a whole quorum. */
  private static final long OFFERED_MICROS = 8_000_000;

  private static final long RESTART_MICROS = 2_500_000;
  private static final double BYTES_PER_MICRO_MIN = 1;

  private record Job(Source source, boolean isOffered) {}

  private final Loop loop;
  private final Snapshots snapshots;
  private final Consumer<Runnable> syncHistory;
  private final Runnable onWritten;
  private final BooleanSupplier isUrgent;
  private long lastBytes;
  private boolean isWriting;
  private boolean isPaced = true;
  private @Nullable Job next;

  /**
   * A restart replays only from the snapshot, so {@code syncHistory} must make earlier receipts
   * durable first. While {@code isUrgent}, saves go at full pace.
   */
  public SnapshotWriter(
      Loop loop,
      Snapshots snapshots,
      Consumer<Runnable> syncHistory,
      Runnable onWritten,
      BooleanSupplier isUrgent) {
    this.loop = loop;
    this.snapshots = snapshots;
    this.syncHistory = syncHistory;
    this.onWritten = onWritten;
    this.isUrgent = isUrgent;
  }

  /** Says that no more cuts will run in this epoch, and that the next waits for the last save. */
  public void stopPacing() {
    isPaced = false;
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
    long beganMicros = loop.nowMicros();
    NodeLog log = snapshots.saved().storage().log();
    long beganOffset = log.end();
    Consumer<SavedRoot> done =
        root -> {
          lastBytes = Math.max(lastBytes * 3 / 4, log.end() - beganOffset);
          onSaved(job, root);
        };
    new SlicedSave(loop, job.source.view(), () -> bytesPerMicro(job, beganMicros), done).start();
  }

  private double bytesPerMicro(Job job, long beganMicros) {
    if (!isPaced) {
      return Double.POSITIVE_INFINITY;
    }
    long spreadMicros = job.isOffered ? OFFERED_MICROS : RESTART_MICROS;
    boolean isOverdue =
        (next != null && job.isOffered) || loop.nowMicros() - beganMicros > spreadMicros * 5 / 4;
    return isOverdue || isUrgent.getAsBoolean()
        ? SlicedSave.BYTES_PER_MICRO_MAX
        : Math.clamp(
            (double) lastBytes / spreadMicros, BYTES_PER_MICRO_MIN, SlicedSave.BYTES_PER_MICRO_MAX);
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

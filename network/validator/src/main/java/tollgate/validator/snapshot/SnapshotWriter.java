package tollgate.validator.snapshot;

import java.util.function.Consumer;
import java.util.function.LongConsumer;
import tollgate.consensus.Anchor;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.state.LedgerView;

/**
 * Writes a pinned view of the ledger a chunk at a time, with pauses that leave the core to cuts.
 */
public final class SnapshotWriter {
  private static final long PAUSE_MICROS_MAX = 200_000;

  /**
   * The share of the interval between snapshots over which one is spread. It is drawn anew each
   * time, or all validators would sync one file and delete another at the same moment.
   */
  private static final double SPREAD_MIN = 0.15;

  private static final double SPREAD_MAX = 0.25;

  private final Host host;
  private final Snapshots snapshots;
  private final long intervalMs;
  private final Consumer<Runnable> syncHistory;
  private final LongConsumer onWritten;
  private boolean isWriting;

  /**
   * A restart replays only from the snapshot, so {@code syncHistory} must make earlier receipts
   * durable first.
   */
  public SnapshotWriter(
      Host host,
      Snapshots snapshots,
      long intervalMs,
      Consumer<Runnable> syncHistory,
      LongConsumer onWritten) {
    this.host = host;
    this.snapshots = snapshots;
    this.intervalMs = intervalMs;
    this.syncHistory = syncHistory;
    this.onWritten = onWritten;
  }

  public boolean isWriting() {
    return isWriting;
  }

  /** Closes the view when done. It writes nothing if the last one is still being written. */
  public void write(LedgerView view, Anchor anchor, CertifiedCheckpoint certified) {
    if (isWriting || anchor.height() <= snapshots.newestHeight()) {
      view.close();
      return;
    }
    isWriting = true;
    SnapshotFile file = new SnapshotFile(host.disk(), anchor.height());
    host.loop()
        .work(
            Loop.Worker.BULK,
            () -> file.draft(Head.of(view, anchor, certified), view.chunkCount()),
            draft -> new Job(view, draft, anchor.height()).writeFrom(0));
  }

  private final class Job {
    private final LedgerView view;
    private final SnapshotFile.Draft draft;
    private final long height;
    private final long pauseMicros;

    Job(LedgerView view, SnapshotFile.Draft draft, long height) {
      this.view = view;
      this.draft = draft;
      this.height = height;
      double spreadMicros = intervalMs * 1000 * host.random().nextDouble(SPREAD_MIN, SPREAD_MAX);
      this.pauseMicros = Math.min(PAUSE_MICROS_MAX, (long) spreadMicros / (view.chunkCount() + 1));
    }

    void writeFrom(int chunk) {
      Loop loop = host.loop();
      if (chunk == view.chunkCount()) {
        view.close();
        syncHistory.accept(() -> loop.work(Loop.Worker.BULK, draft::seal, this::finish));
        return;
      }
      loop.work(
          Loop.Worker.BULK,
          () -> draft.add(chunk, view.chunk(chunk)),
          () -> loop.after(pauseMicros, () -> writeFrom(chunk + 1)));
    }

    private void finish() {
      isWriting = false;
      snapshots.add(height);
      onWritten.accept(height);
    }
  }
}

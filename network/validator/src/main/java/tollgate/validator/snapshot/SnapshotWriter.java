package tollgate.validator.snapshot;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.consensus.Anchor;
import tollgate.host.Loop;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.state.LedgerView;
import tollgate.state.store.ChangedKeys;

/**
 * Makes certified pins into snapshots, one at a time. Their state is already in the log, so all
 * that is left is for the bulk worker: a few syncs, a small file and some deletions.
 */
public final class SnapshotWriter {
  private final Loop loop;
  private final Snapshots snapshots;
  private final Consumer<Runnable> syncHistory;
  private final Runnable onWritten;
  private final BooleanSupplier isUrgent;
  private boolean isWriting;
  private long begunHeight;
  private @Nullable Snapshot awaitingTurn;
  private final Deque<Snapshot> next = new ArrayDeque<>();
  private final Set<Long> owedHandovers = new HashSet<>();

  /**
   * A restart replays only from the snapshot, so {@code syncHistory} must make earlier receipts
   * durable before any later job of the bulk worker. While {@code isUrgent}, no snapshot waits for
   * our turn.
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

  /** Whether an epoch's last state has yet to be written, in the place of any earlier run's. */
  public boolean owesHandoverAt(long height) {
    return owedHandovers.contains(height);
  }

  public boolean isWriting() {
    return isWriting;
  }

  /**
   * A live one is only held. While one is being written, only the newest that is offered waits, and
   * the newest landing.
   */
  public void write(Pin pin, Anchor anchor, CertifiedCheckpoint certified) {
    LedgerView view = pin.view();
    boolean isHandover = pin.purpose() == Pin.Purpose.HANDOVER;
    boolean isLanding = pin.purpose() == Pin.Purpose.LANDING;
    var snapshot =
        new Snapshot(
            anchor, certified, pin.root(), isHandover || pin.purpose() == Pin.Purpose.OFFER);
    if (isHandover) {
      owedHandovers.add(snapshot.height());
    }
    if (isHandover || isLanding) {
      loop.after(0, this::takeTurn);
    }
    if (view != null) {
      var keys = new ChangedKeys(snapshots.saved().storage().log(), pin.root());
      snapshots.hold(new Source(view, keys, anchor, certified), pin.root());
    } else if (!isWriting) {
      begin(snapshot);
    } else if (snapshot.isOffered()) {
      next.removeIf(older -> !owesHandoverAt(older.height()));
      next.add(snapshot);
    } else if (isLanding
        && (next.isEmpty() ? begunHeight : next.getLast().height()) != snapshot.height()) {
      next.removeIf(older -> !older.isOffered());
      next.add(snapshot);
    }
  }

  /**
   * All validators offer the same heights, so they take turns to sync them. Any other waits for the
   * present task, which has yet to give history the receipts that must be synced first.
   */
  private void begin(Snapshot snapshot) {
    isWriting = true;
    begunHeight = snapshot.height();
    awaitingTurn = snapshot;
    boolean waits =
        snapshot.isOffered() && !owesHandoverAt(snapshot.height()) && !isUrgent.getAsBoolean();
    loop.after(waits ? snapshots.turnMicros() : 0, this::takeTurn);
  }

  private void takeTurn() {
    Snapshot snapshot = awaitingTurn;
    awaitingTurn = null;
    if (snapshot != null) {
      syncHistory.accept(() -> snapshots.add(snapshot, () -> finish(snapshot)));
    }
  }

  private void finish(Snapshot written) {
    owedHandovers.remove(written.height());
    Snapshot waiting = next.poll();
    isWriting = false;
    if (waiting != null) {
      begin(waiting);
    }
    onWritten.run();
  }
}

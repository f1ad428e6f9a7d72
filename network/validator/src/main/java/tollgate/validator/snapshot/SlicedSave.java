package tollgate.validator.snapshot;

import java.util.function.Consumer;
import tollgate.host.Loop;
import tollgate.state.LedgerView;
import tollgate.state.store.SavedRoot;

/** Saves what a view has changed, a slice at a time, with pauses that leave the core to cuts. */
record SlicedSave(Loop loop, LedgerView view, Consumer<SavedRoot> done) {
  /** A slice waits behind cuts, so it makes up for the time since the last, at this pace. */
  private static final int BYTES_PER_MICRO = 25;

  private static final int SLICE_BYTES_MAX = 4 << 20;
  private static final long PAUSE_MICROS = 10_000;

  /** The view must stay open until {@code done} has its root. */
  static void start(Loop loop, LedgerView view, Consumer<SavedRoot> done) {
    new SlicedSave(loop, view, done).slice(loop.nowMicros() - PAUSE_MICROS);
  }

  private void slice(long lastMicros) {
    long now = loop.nowMicros();
    long bytes = Math.min(SLICE_BYTES_MAX, BYTES_PER_MICRO * (now - lastMicros));
    loop.work(
        Loop.Worker.EXECUTE,
        () -> view.save(bytes),
        root -> root.ifPresentOrElse(done, () -> loop.after(PAUSE_MICROS, () -> slice(now))));
  }
}

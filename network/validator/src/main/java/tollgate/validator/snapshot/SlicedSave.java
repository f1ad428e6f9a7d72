package tollgate.validator.snapshot;

import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import tollgate.host.Loop;
import tollgate.state.LedgerView;
import tollgate.state.store.SavedRoot;

/** Saves what a view has changed, a slice at a time, with pauses that leave the core to cuts. */
record SlicedSave(
    Loop loop, LedgerView view, DoubleSupplier bytesPerMicro, Consumer<SavedRoot> done) {
  static final double BYTES_PER_MICRO_MAX = 25;

  private static final int SLICE_BYTES_MAX = 4 << 20;
  private static final long PAUSE_MICROS = 20_000;

  /** The view must stay open until {@code done} has its root. */
  void start() {
    slice(loop.nowMicros() - PAUSE_MICROS);
  }

  /** A slice waits behind cuts, so it makes up for the time since the last. */
  private void slice(long lastMicros) {
    long now = loop.nowMicros();
    long bytes =
        Math.min(SLICE_BYTES_MAX, (long) (bytesPerMicro.getAsDouble() * (now - lastMicros)));
    loop.work(
        Loop.Worker.EXECUTE,
        () -> view.save(bytes),
        root -> root.ifPresentOrElse(done, () -> loop.after(PAUSE_MICROS, () -> slice(now))));
  }
}

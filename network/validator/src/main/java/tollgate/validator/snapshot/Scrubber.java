package tollgate.validator.snapshot;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.host.Loop;
import tollgate.state.LedgerView;
import tollgate.state.store.DamagedStateException;

/**
 * Reads once through the state that a start found on the disk. Cuts read only what they touch, so
 * damage could otherwise lie hidden until others were out, and take one validator too many.
 */
final class Scrubber {
  /** It does not rest at first, so that a small state is read before the validator is ready. */
  private static final long EAGER_MICROS = 3_000_000;

  /** A state of more chunks would not be read in that time, and its replay needs the disk. */
  private static final int SMALL_CHUNKS_MAX = 1024;

  /** After that it takes a tenth of the bulk worker's time, or half while it is hurried. */
  private static final int REST_PER_WORK = 9;

  private static final long RETRY_MICROS = 100_000;

  private final Loop loop;
  private final SavedSnapshots saved;
  private final Consumer<DamagedStateException> onDamage;
  private final long eagerUntilMicros;
  private boolean isStopped;
  private boolean isHurried;
  private boolean hasEnded;

  // Only the bulk worker uses these.
  private @Nullable LedgerView view;
  private int nextChunk;

  Scrubber(Loop loop, SavedSnapshots saved, Consumer<DamagedStateException> onDamage) {
    this.loop = loop;
    this.saved = saved;
    this.onDamage = onDamage;
    this.eagerUntilMicros = loop.nowMicros() + EAGER_MICROS;
  }

  /** Each step takes the newest snapshot, which shares all that is unchanged with the first. */
  void step() {
    Snapshot snapshot = saved.newest().orElse(null);
    if (isStopped) {
      return;
    }
    if (snapshot == null) {
      loop.after(RETRY_MICROS, this::step);
      return;
    }
    long begunMicros = loop.nowMicros();
    loop.<Runnable>work(
        Loop.Worker.BULK,
        () -> {
          try {
            int chunks = readNextChunk(snapshot);
            return nextChunk < chunks
                ? () -> restAndStep(begunMicros, chunks)
                : () -> hasEnded = true;
          } catch (DamagedStateException damage) {
            return () -> report(snapshot, damage);
          }
        },
        Runnable::run);
  }

  /** Whether it has read everything, and found it whole. */
  boolean hasEnded() {
    return hasEnded;
  }

  void setHurried(boolean isHurried) {
    this.isHurried = isHurried;
  }

  void stop() {
    isStopped = true;
  }

  /** Returns how many there are. */
  private int readNextChunk(Snapshot snapshot) {
    if (view == null || view.checkpoint().height() != snapshot.height()) {
      view = snapshot.source(saved.storage().log()).view();
    }
    if (nextChunk < view.chunkCount()) {
      view.chunk(nextChunk++);
    }
    return view.chunkCount();
  }

  private void restAndStep(long begunMicros, int chunks) {
    long now = loop.nowMicros();
    boolean isEager = chunks <= SMALL_CHUNKS_MAX && now < eagerUntilMicros;
    loop.after(isEager ? 0 : (isHurried ? 1 : REST_PER_WORK) * (now - begunMicros), this::step);
  }

  private void report(Snapshot snapshot, DamagedStateException damage) {
    if (saved.at(snapshot.height()).isEmpty()) {
      // It was pruned, and its part of the log with it.
      step();
    } else if (!isStopped) {
      onDamage.accept(damage);
    }
  }
}

package tollgate.validator.snapshot;

import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.host.Loop;
import tollgate.state.LedgerView;
import tollgate.state.store.DamagedStateException;
import tollgate.state.store.NodeLog;
import tollgate.state.store.SavedRoot;
import tollgate.validator.peers.Message;

/**
 * A view that is held for as long as peers read it. It keeps in memory all that later cuts change,
 * so after some seconds it is <i>spilled</i>: served from the log, which has the same height with
 * no sync and no name.
 */
final class LiveSnapshot {
  private static final long IDLE_MICROS_MAX = 8_000_000;
  private static final long IN_MEMORY_MICROS_MAX = 10_000_000;

  /** The log that it needs cannot be freed, so a peer may not hold one for ever. */
  private static final long AGE_MICROS_MAX = 600_000_000;

  private final Loop loop;
  private final SavedSnapshots saved;
  private final SavedRoot root;
  private final long sinceMicros;
  private long usedMicros;
  private boolean isInMemory = true;

  /** Absent once closed. Only the bulk worker uses it. */
  private @Nullable Source source;

  LiveSnapshot(Loop loop, SavedSnapshots saved, Source pinned, SavedRoot root) {
    this.root = root;
    this.loop = loop;
    this.saved = saved;
    this.source = pinned;
    this.sinceMicros = loop.nowMicros();
    this.usedMicros = sinceMicros;
  }

  long ageMicros() {
    return loop.nowMicros() - sinceMicros;
  }

  /** What reads a piece on the bulk worker. */
  Supplier<Bytes> reader(Message.PieceRequest request) {
    usedMicros = loop.nowMicros();
    return () -> source == null ? Bytes.EMPTY : source.piece(request, saved.sizes());
  }

  boolean isInMemory() {
    return isInMemory;
  }

  boolean isDueToSpill() {
    return isInMemory() && ageMicros() > IN_MEMORY_MICROS_MAX;
  }

  long keepFromOffset() {
    return root.keepFromOffset();
  }

  void spill() {
    isInMemory = false;
    replaceSource(this::reopened);
  }

  /** Returns whether it has closed. */
  boolean closeIfSpent() {
    boolean isSpent =
        loop.nowMicros() - usedMicros > IDLE_MICROS_MAX || ageMicros() > AGE_MICROS_MAX;
    if (isSpent) {
      close();
    }
    return isSpent;
  }

  void close() {
    replaceSource(_ -> null);
  }

  private @Nullable Source reopened(Source pinned) {
    try {
      NodeLog log = saved.storage().log();
      return pinned.through(LedgerView.saved(pinned.view().checkpoint(), log, root));
    } catch (DamagedStateException gone) {
      return null;
    }
  }

  private void replaceSource(Function<Source, @Nullable Source> next) {
    Runnable job =
        () -> {
          if (source != null) {
            source.view().close();
            source = next.apply(source);
          }
        };
    loop.work(Loop.Worker.BULK, job, () -> {});
  }
}

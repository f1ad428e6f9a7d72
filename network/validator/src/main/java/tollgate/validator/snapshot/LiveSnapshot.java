package tollgate.validator.snapshot;

import java.util.Objects;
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
 * so after some seconds it is <i>spilled</i>: written to the log, with no sync and no name, and
 * served from there.
 */
final class LiveSnapshot {
  private static final long IDLE_MICROS_MAX = 8_000_000;
  private static final long IN_MEMORY_MICROS_MAX = 10_000_000;

  /** The log that it needs cannot be freed, so a peer may not hold one for ever. */
  private static final long AGE_MICROS_MAX = 600_000_000;

  private final Loop loop;
  private final NodeLog log;
  private final long sinceMicros;
  private long usedMicros;
  private boolean isSpilling;
  private @Nullable SavedRoot spilled;

  /** Absent once closed. Only the bulk worker sets it, and the loop reads it only to spill it. */
  private @Nullable Source source;

  LiveSnapshot(Loop loop, NodeLog log, Source pinned) {
    this.loop = loop;
    this.log = log;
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
    return () -> source == null ? Bytes.EMPTY : source.piece(request);
  }

  boolean isInMemory() {
    return spilled == null;
  }

  boolean isSpilling() {
    return isSpilling;
  }

  boolean isDueToSpill() {
    return isInMemory() && ageMicros() > IN_MEMORY_MICROS_MAX;
  }

  /** Until it is spilled it is younger than the snapshots that are kept, and needs no more. */
  long keepFromOffset() {
    return spilled == null ? Long.MAX_VALUE : spilled.keepFromOffset();
  }

  void spill() {
    Source pinned = Objects.requireNonNull(source);
    isSpilling = true;
    new SlicedSave(
            loop,
            pinned.view(),
            () -> SlicedSave.BYTES_PER_MICRO_MAX,
            root -> {
              isSpilling = false;
              spilled = root;
              replaceSource(() -> reopened(pinned, root));
            })
        .start();
  }

  /** Returns whether it has closed. */
  boolean closeIfSpent() {
    boolean isSpent =
        !isSpilling
            && (loop.nowMicros() - usedMicros > IDLE_MICROS_MAX || ageMicros() > AGE_MICROS_MAX);
    if (isSpent) {
      close();
    }
    return isSpent;
  }

  void close() {
    replaceSource(() -> null);
  }

  private @Nullable Source reopened(Source pinned, SavedRoot root) {
    try {
      LedgerView view = LedgerView.saved(pinned.view().checkpoint(), log, root);
      return new Source(view, pinned.anchor(), pinned.certified());
    } catch (DamagedStateException gone) {
      return null;
    }
  }

  private void replaceSource(Supplier<@Nullable Source> next) {
    Runnable job =
        () -> {
          if (source != null) {
            source.view().close();
          }
          source = next.get();
        };
    loop.work(Loop.Worker.BULK, job, () -> {});
  }
}

package tollgate.validator.snapshot;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.consensus.Anchor;
import tollgate.host.Loop;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.state.Ledger;
import tollgate.state.LedgerView;

/**
 * A snapshot that is never written: a view of the present, pinned when a peer asks and served from
 * memory. The peer then replays seconds, where a snapshot from disk would leave it over a minute.
 * All who are asked pin the first cut of the next second, so most pin the same one.
 */
final class LiveSnapshot {
  private static final long GRID_MS = 1_000;
  private static final long IDLE_MICROS_MAX = 5_000_000;
  private static final long OFFERED_MICROS_MAX = 20_000_000;

  /** A view keeps all that later cuts change, so a peer may not hold one for ever. */
  static final long AGE_MICROS_MAX = 60_000_000;

  private static final class Held {
    private final LedgerView view;
    private final Anchor anchor;
    private final CertifiedCheckpoint certified;
    private final long sinceMicros;
    private long usedMicros;

    /** Only the bulk worker reads or sets this. */
    private boolean isClosed;

    Held(LedgerView view, Anchor anchor, CertifiedCheckpoint certified, long nowMicros) {
      this.view = view;
      this.anchor = anchor;
      this.certified = certified;
      this.sinceMicros = nowMicros;
      this.usedMicros = nowMicros;
    }

    Bytes piece(int piece) {
      if (isClosed || piece > view.chunkCount()) {
        return Bytes.EMPTY;
      }
      return Bytes.wrap(
          piece == 0 ? Head.of(view, anchor, certified).toBytes() : view.chunk(piece - 1));
    }

    void close() {
      isClosed = true;
      view.close();
    }
  }

  private final Loop loop;
  private final AtomicBoolean isWanted = new AtomicBoolean();
  private @Nullable Held held;

  LiveSnapshot(Loop loop) {
    this.loop = loop;
  }

  /** Decides after each cut, on the worker that runs them, whether to pin the ledger. */
  Function<Ledger, Optional<Pin>> pinner(Schedule schedule) {
    return ledger -> {
      boolean opensSecond =
          ledger.checkpoint().timeMs() / GRID_MS > schedule.lastTimeMs() / GRID_MS;
      boolean isForDisk = schedule.test(ledger.checkpoint());
      return isForDisk || (opensSecond && isWanted.getAndSet(false))
          ? Optional.of(new Pin(ledger.view(), isForDisk))
          : Optional.empty();
    };
  }

  void want() {
    if (held == null) {
      isWanted.set(true);
    }
  }

  void hold(LedgerView view, Anchor anchor, CertifiedCheckpoint certified) {
    if (held == null) {
      held = new Held(view, anchor, certified, loop.nowMicros());
    } else {
      view.close();
    }
  }

  /** The height to offer, or 0. One that may go before it is fetched is not offered. */
  long offeredHeight() {
    return held == null || loop.nowMicros() - held.sinceMicros > OFFERED_MICROS_MAX
        ? 0
        : held.anchor.height();
  }

  /** What reads a piece on the bulk worker, if this is the height that is held. */
  Optional<Supplier<Bytes>> reader(long height, int piece) {
    Held current = held;
    if (current == null || current.anchor.height() != height) {
      return Optional.empty();
    }
    current.usedMicros = loop.nowMicros();
    return Optional.of(() -> current.piece(piece));
  }

  void tick() {
    if (held != null
        && (loop.nowMicros() - held.usedMicros > IDLE_MICROS_MAX
            || loop.nowMicros() - held.sinceMicros > AGE_MICROS_MAX)) {
      loop.work(Loop.Worker.BULK, held::close, () -> {});
      held = null;
    }
  }
}

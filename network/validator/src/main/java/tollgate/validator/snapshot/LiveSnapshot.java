package tollgate.validator.snapshot;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.host.Loop;
import tollgate.validator.peers.Message;

/**
 * A snapshot that is never written: a view of the present, pinned when a peer asks and served from
 * memory. The peer then replays seconds, where an offered one would leave it up to a minute. All
 * who are asked pin the first cut of the next second, so most pin the same one.
 */
final class LiveSnapshot {
  private static final long GRID_MS = 1_000;
  private static final long IDLE_MICROS_MAX = 5_000_000;
  private static final long OFFERED_MICROS_MAX = 20_000_000;

  /** A view keeps all that later cuts change, so a peer may not hold one for ever. */
  static final long AGE_MICROS_MAX = 60_000_000;

  private static final class Held {
    private final Source source;
    private final long sinceMicros;
    private long usedMicros;

    /** Only the bulk worker reads or sets this. */
    private boolean isClosed;

    Held(Source source, long nowMicros) {
      this.source = source;
      this.sinceMicros = nowMicros;
      this.usedMicros = nowMicros;
    }

    Bytes piece(Message.PieceRequest request) {
      return isClosed ? Bytes.EMPTY : source.piece(request);
    }

    void close() {
      isClosed = true;
      source.view().close();
    }
  }

  private final Loop loop;
  private final AtomicBoolean isWanted = new AtomicBoolean();
  private @Nullable Held held;

  LiveSnapshot(Loop loop) {
    this.loop = loop;
  }

  /** Whether to pin the ledger at a cut. For the worker that runs cuts. */
  boolean takeWish(long previousTimeMs, long timeMs) {
    return timeMs / GRID_MS > previousTimeMs / GRID_MS && isWanted.getAndSet(false);
  }

  void want() {
    if (held == null) {
      isWanted.set(true);
    }
  }

  void hold(Source source) {
    if (held == null) {
      held = new Held(source, loop.nowMicros());
    } else {
      source.view().close();
    }
  }

  /** The height to offer, or 0. One that may go before it is fetched is not offered. */
  long offeredHeight() {
    return held == null || loop.nowMicros() - held.sinceMicros > OFFERED_MICROS_MAX
        ? 0
        : held.source.height();
  }

  /** What reads a piece on the bulk worker, if this is the height that is held. */
  Optional<Supplier<Bytes>> reader(Message.PieceRequest request) {
    Held current = held;
    if (current == null || current.source.height() != request.height()) {
      return Optional.empty();
    }
    current.usedMicros = loop.nowMicros();
    return Optional.of(() -> current.piece(request));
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

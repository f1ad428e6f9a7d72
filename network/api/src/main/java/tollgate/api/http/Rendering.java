package tollgate.api.http;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.api.http.Crowd.Phase;
import tollgate.validator.pace.TokenBucket;

/** Makes one {@link Draft} into bytes. Its memory and each step's time are reserved first. */
final class Rendering implements Workshop.Job {
  private static final long PIECE_MICROS = 300;

  /** Past this, a step was most likely held up by a pause of the whole process. */
  private static final int OVERRUN_MAX = 10;

  /** While others wait for the room, a client gets this long for each piece. */
  private static final long HURRIED_MICROS = 2_000_000;

  private final Connection connection;
  private final Exchange exchange;
  private final Budget budget;
  private final Draft draft;
  private final Consumer<byte[]> onLastPiece;
  private Runnable release = () -> {};
  private Runnable leaveWorkshop = () -> {};
  private @Nullable Spool spool;
  private boolean isSending;
  private long sendingSinceMicros;
  private long sendingMicros;

  /** All pieces but the last are sent from here. */
  Rendering(
      Connection connection,
      Exchange exchange,
      Budget budget,
      Draft draft,
      Consumer<byte[]> onLastPiece) {
    this.connection = connection;
    this.exchange = exchange;
    this.budget = budget;
    this.draft = draft;
    this.onLastPiece = onLastPiece;
  }

  /** {@code unpaidMicros} is what a brief draft must still pay. */
  void start(long unpaidMicros) {
    if (draft.isBrief() && (unpaidMicros == 0 || budget.tryTake(unpaidMicros))) {
      makeAtOnce();
      return;
    }
    Optional<Runnable> held = crowd().holdings().hold(draft.weight(), this::turnAway);
    if (held.isEmpty()) {
      turnAway();
      return;
    }
    release = held.get();
    if (draft.isBrief()) {
      connection.pay(budget, unpaidMicros, () -> exchange.run(this::makeAtOnce));
    } else {
      connection.leaveQueue();
      connection.enter(Phase.HELD);
      long bytes = draft.weight().bytes() + draft.weight().scratchBytes() + 2L * Spool.PIECE_BYTES;
      leaveWorkshop = crowd().workshop().add(bytes, draft.micros(), this);
      crowd().workshop().admit();
    }
  }

  void stop() {
    release.run();
    if (spool != null) {
      spool.cancel();
    }
    leaveWorkshop.run();
  }

  @Override
  public void begin() {
    // The workshop counts it from here on, so no newcomer can cut it short.
    release.run();
    Executor loop = connection.channel().eventLoop();
    spool =
        new Spool(
            draft.writer(),
            piece -> loop.execute(() -> onPiece(piece)),
            cause -> loop.execute(() -> exchange.onBug(cause)));
    connection.enter(Phase.SERVED);
    payForNextPiece();
  }

  @Override
  public void hurry() {
    long pieceMicros = isSending ? crowd().nowMicros() - sendingSinceMicros : 0;
    if (pieceMicros > HURRIED_MICROS || sendingMicros > 1_000 * crowd().limits().transferMsMax()) {
      crowd().drop(connection);
    }
  }

  private void turnAway() {
    connection.onRefused(draft);
    exchange.turnAway();
  }

  private void makeAtOnce() {
    long begunMicros = crowd().nowMicros();
    byte[] bytes = draft.writer() instanceof Draft.Whole whole ? whole.bytes() : gather();
    stop();
    onLastPiece.accept(bytes);
    long tookMicros = crowd().nowMicros() - begunMicros;
    budget.take(Math.clamp(tookMicros - draft.micros(), 0, OVERRUN_MAX * draft.micros()));
  }

  private byte[] gather() {
    ByteArrayOutputStream out = new ByteArrayOutputStream(1024);
    try {
      draft.writer().writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  private void payForNextPiece() {
    if (spool != null) {
      connection.pay(budget, PIECE_MICROS, spool::makeNextPiece);
    }
  }

  private void onPiece(Spool.Piece piece) {
    budget.takeOverrun(TokenBucket.workIn(piece.micros() - PIECE_MICROS));
    exchange.run(
        () -> {
          if (piece.isLast()) {
            stop();
            onLastPiece.accept(piece.bytes().array());
          } else {
            isSending = true;
            sendingSinceMicros = crowd().nowMicros();
            exchange.send(draft.mediaType(), piece.bytes().array(), this::onSent);
          }
        });
  }

  private void onSent() {
    isSending = false;
    sendingMicros += crowd().nowMicros() - sendingSinceMicros;
    payForNextPiece();
  }

  private Crowd crowd() {
    return connection.crowd();
  }
}

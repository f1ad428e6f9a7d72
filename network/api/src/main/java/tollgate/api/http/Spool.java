package tollgate.api.http;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import tollgate.codec.Bytes;

/**
 * Runs a writer on a thread of its own, a piece at a time and only when asked. So an answer of any
 * size takes the memory of one piece, and no time once its client has left.
 */
final class Spool {
  static final int PIECE_BYTES = 128 << 10;

  /** Some of the bytes, and the time that went into them. */
  record Piece(Bytes bytes, long micros, boolean isLast) {}

  private final Semaphore turns = new Semaphore(0);
  private final Consumer<Piece> onPiece;
  private final Thread thread;
  private volatile boolean isCancelled;

  /** Both callbacks run on the writer's thread. */
  Spool(Draft.Writer writer, Consumer<Piece> onPiece, Consumer<Throwable> onFailure) {
    this.onPiece = onPiece;
    this.thread =
        Thread.ofVirtual()
            .name("api-render")
            .uncaughtExceptionHandler((_, cause) -> report(cause, onFailure))
            .unstarted(() -> write(writer, onFailure));
  }

  void makeNextPiece() {
    turns.release();
    if (thread.getState() == Thread.State.NEW) {
      thread.start();
    }
  }

  void cancel() {
    isCancelled = true;
    turns.release();
  }

  private void write(Draft.Writer writer, Consumer<Throwable> onFailure) {
    try {
      Pieces out = new Pieces();
      out.awaitTurn();
      writer.writeTo(out);
      out.handOver(true);
    } catch (IOException e) {
      report(e, onFailure);
    }
  }

  private void report(Throwable cause, Consumer<Throwable> onFailure) {
    if (!isCancelled) {
      onFailure.accept(cause);
    }
  }

  private final class Pieces extends OutputStream {
    private final byte[] buffer = new byte[PIECE_BYTES];
    private int size;
    private long begunNanos;

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      for (int done = 0; done < length; ) {
        if (size == buffer.length) {
          handOver(false);
          awaitTurn();
        }
        int taken = Math.min(length - done, buffer.length - size);
        System.arraycopy(bytes, offset + done, buffer, size, taken);
        size += taken;
        done += taken;
      }
    }

    void handOver(boolean isLast) {
      long micros = TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - begunNanos);
      onPiece.accept(new Piece(Bytes.wrap(Arrays.copyOf(buffer, size)), micros, isLast));
      size = 0;
    }

    void awaitTurn() throws InterruptedIOException {
      if (!isCancelled) {
        turns.acquireUninterruptibly();
      }
      if (isCancelled) {
        throw new InterruptedIOException("the client has left");
      }
      begunNanos = System.nanoTime();
    }
  }
}

package tollgate.client;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import tollgate.schema.ErrorCode;
import tollgate.schema.Problem;

/**
 * Where one validator's answers to reads are decoded and checked, in turn. Each validator has its
 * own, so a liar's dear answers hold up only its others. The thread ends when it is idle.
 */
final class Desk implements Executor {
  static final int WAITING_BYTES_MAX = 48 << 20;

  private static final long IDLE_SECONDS = 5;
  private static final ThreadFactory THREADS = new DefaultThreadFactory("tollgate-reader", true);
  private static final Problem BACKLOG =
      new Problem(ErrorCode.BUSY, "too many of this validator's answers wait to be read");

  private final Executor thread =
      new ThreadPoolExecutor(
          0, 1, IDLE_SECONDS, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), THREADS);
  private final Semaphore room = new Semaphore(WAITING_BYTES_MAX);

  /** Fails as {@code busy} if too much waits already. */
  <T> CompletableFuture<T> read(byte[] answer, Function<byte[], T> decode) {
    if (!room.tryAcquire(answer.length)) {
      return CompletableFuture.failedFuture(new ApiException(BACKLOG));
    }
    return CompletableFuture.supplyAsync(() -> decode.apply(answer), thread)
        .whenComplete((_, _) -> room.release(answer.length));
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(task);
  }
}

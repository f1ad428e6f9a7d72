package tollgate.client;

import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Receipt;
import tollgate.schema.Cuts;
import tollgate.schema.ErrorCode;
import tollgate.schema.Problem;

/**
 * Every receipt of the network, in order. Each cut is checked against a certified checkpoint, so a
 * liar can neither alter a receipt nor leave one out. To resume, store a cut's height together with
 * what was made of it, and pass that to {@link Client#feed}. It is for one reader at a time.
 */
public final class Feed {
  private static final int FEW_HEIGHTS = 16;
  private static final long PAUSE_MS = 200;

  /** All the receipts of one height. */
  public record Cut(Checkpoint checkpoint, List<Receipt> receipts) {}

  /** What a handler returned. */
  public record Handled<T>(T join) {}

  private final Client client;
  private long height;
  private CompletableFuture<List<Cut>> latest = new CompletableFuture<>();

  /** It grows while pages come, and shrinks if one does not, so that a thin link gets on too. */
  private volatile int limit = FEW_HEIGHTS;

  Feed(Client client, long afterHeight) {
    this.client = client;
    moveTo(afterHeight);
  }

  /** The last that a {@link Next} has returned, or that was passed to {@link #next(long)}. */
  public synchronized long height() {
    return height;
  }

  /** Asks for the cuts above {@link #height}, as {@link #next(long)} does. */
  public synchronized Next next() {
    return new Next(next(height));
  }

  /**
   * The cuts above the last height that the caller has handled, at least one. It waits while
   * current validators have none. If it fails, try again, unless the problem {@linkplain
   * tollgate.schema.Problem#needsArchive needs an archive}. The next call cancels it.
   */
  public synchronized CompletableFuture<List<Cut>> next(long afterHeight) {
    moveTo(afterHeight);
    latest.cancel(false);
    Step step = new Step(afterHeight);
    latest = step.result;
    client.dispatch().open(step);
    return latest;
  }

  private void moveTo(long handledHeight) {
    if (handledHeight < 0) {
      throw new IllegalArgumentException("a height cannot be negative");
    }
    height = handledHeight;
  }

  /**
   * Cuts that are on their way. The feed moves past them only as one of these methods returns them,
   * and not if it throws. This is no future, since a stage could run after its reader had stopped
   * waiting, and the cuts would go to no one. To compose futures, use {@link #next(long)}.
   */
  public final class Next {
    private final CompletableFuture<List<Cut>> coming;
    private boolean isTaken;

    private Next(CompletableFuture<List<Cut>> coming) {
      this.coming = coming;
    }

    /** See {@link CompletableFuture#orTimeout}. */
    public Next orTimeout(long timeout, TimeUnit unit) {
      var _ = coming.orTimeout(timeout, unit);
      return this;
    }

    public List<Cut> join() {
      return take(coming.join());
    }

    public List<Cut> get() throws InterruptedException, ExecutionException {
      return take(coming.get());
    }

    public List<Cut> get(long timeout, TimeUnit unit)
        throws InterruptedException, ExecutionException, TimeoutException {
      return take(coming.get(timeout, unit));
    }

    /**
     * Waits, and then gives the cuts or the failure to a handler, on the caller's thread. The feed
     * has moved by then, and goes back if the handler throws before it asks for more.
     */
    public <T> Handled<T> handle(BiFunction<@Nullable List<Cut>, @Nullable Throwable, T> handler) {
      Throwable thrown = coming.handle((_, failure) -> failure).join();
      if (thrown != null) {
        return new Handled<>(handler.apply(null, thrown));
      }
      List<Cut> cuts = join();
      try {
        return new Handled<>(handler.apply(cuts, null));
      } catch (RuntimeException | Error failure) {
        putBack(cuts);
        throw failure;
      }
    }

    private void putBack(List<Cut> cuts) {
      synchronized (Feed.this) {
        if (isLatest()) {
          isTaken = false;
          moveTo(cuts.getFirst().checkpoint().height() - 1);
        }
      }
    }

    private List<Cut> take(List<Cut> cuts) {
      synchronized (Feed.this) {
        if (!isTaken) {
          if (!isLatest()) {
            throw new CancellationException("a later call of next() has these cuts");
          }
          isTaken = true;
          moveTo(cuts.getLast().checkpoint().height());
        }
        return cuts;
      }
    }

    @SuppressWarnings("ReferenceEquality") // Each call has its own future.
    private boolean isLatest() {
      return coming == latest;
    }
  }

  /** One call of {@link #next(long)}. */
  private final class Step implements Dispatch.Job {
    final CompletableFuture<List<Cut>> result = new CompletableFuture<>();
    private final long afterHeight;

    Step(long afterHeight) {
      this.afterHeight = afterHeight;
    }

    @Override
    public void start() {
      if (result.isDone()) {
        client.dispatch().onClosed(this);
      } else {
        var _ =
            client
                .cuts(afterHeight + 1, limit)
                .whenComplete(
                    (cuts, thrown) -> {
                      if (thrown == null) {
                        offer(cuts);
                      } else {
                        onProblem(thrown);
                      }
                    });
      }
    }

    @Override
    public void giveUp() {
      onProblem(new ApiException(new Problem(ErrorCode.UNREACHABLE, "the client is closed")));
    }

    private void offer(Cuts cuts) {
      limit = Math.clamp(2L * cuts.receipts().size(), limit, Cuts.HEIGHTS_MAX);
      List<Cut> offered =
          IntStream.range(0, cuts.receipts().size())
              .mapToObj(i -> new Cut(cuts.checkpoints().get(i), cuts.receipts().get(i)))
              .toList();
      end(() -> result.complete(offered));
    }

    private void onProblem(Throwable thrown) {
      Dispatch dispatch = client.dispatch();
      if (ApiException.problemOf(thrown).code() == ErrorCode.BEHIND) {
        dispatch.threads().onLoop(() -> dispatch.after(PAUSE_MS, this::start));
      } else {
        limit = 1;
        end(() -> result.completeExceptionally(thrown));
      }
    }

    private void end(Runnable completion) {
      client.dispatch().onClosed(this);
      Callbacks.run(completion);
    }
  }
}

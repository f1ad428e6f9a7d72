package tollgate.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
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
  private static final int UNREAD_PAGES_MAX = 256;

  /** All the receipts of one height. */
  public record Cut(Checkpoint checkpoint, List<Receipt> receipts) {}

  private final Client client;
  private Unread<Cut> unread = new Unread<>();
  private Step last;

  /** It grows while pages come, and shrinks if one does not, so that a thin link gets on too. */
  private volatile int limit = FEW_HEIGHTS;

  Feed(Client client, long afterHeight) {
    this.client = client;
    this.last = new Step(afterHeight);
  }

  /** That of the last cut given, even if the caller has yet to read it. */
  public synchronized long height() {
    return last.reached();
  }

  /**
   * The next cuts, at least one. It waits while current validators have none. If it fails, the feed
   * has not moved: try again, unless the problem {@linkplain tollgate.schema.Problem#needsArchive
   * needs an archive}. It also fails once a wait for it times out or is interrupted, and if this is
   * called again first.
   *
   * <p>Cuts that the caller never saw are not lost: when a list is first read, it takes over the
   * cuts of earlier lists that are still unread, and those become empty.
   */
  public synchronized CompletableFuture<List<Cut>> next() {
    last.result.cancel(false);
    if (last.isTaken()) {
      unread.onHandedOut(last.offered);
    }
    if (unread.count() >= UNREAD_PAGES_MAX) {
      return CompletableFuture.failedFuture(
          new ApiException(
              new Problem(
                  ErrorCode.BUSY,
                  "too many lists of cuts are unread: read them, or call next(height) with the last height that you handled")));
    }
    return begin(last.reached());
  }

  /** The same, above the last height that the caller has handled, whatever it was given before. */
  public synchronized CompletableFuture<List<Cut>> next(long afterHeight) {
    last.result.cancel(false);
    unread = new Unread<>();
    return begin(afterHeight);
  }

  private CompletableFuture<List<Cut>> begin(long afterHeight) {
    last = new Step(afterHeight);
    client.dispatch().open(last);
    return last.result;
  }

  /** One call of {@link #next}. */
  private final class Step implements Dispatch.Job {
    final CompletableFuture<List<Cut>> result = new Offer<>();
    private final long afterHeight;
    private final Unread<Cut> earlier = unread;
    private volatile Unread<Cut>.Page offered = earlier.pageOf(List.of());
    private volatile int offeredHeights;

    Step(long afterHeight) {
      if (afterHeight < 0) {
        throw new IllegalArgumentException("a height cannot be negative");
      }
      this.afterHeight = afterHeight;
    }

    @SuppressWarnings("ReferenceEquality") // To compare the items would be to read them.
    boolean isTaken() {
      return result.state() == Future.State.SUCCESS && result.resultNow() == offered;
    }

    long reached() {
      return afterHeight + (isTaken() ? offeredHeights : 0);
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
      offeredHeights = cuts.receipts().size();
      offered =
          earlier.pageOf(
              IntStream.range(0, offeredHeights)
                  .mapToObj(i -> new Cut(cuts.checkpoints().get(i), cuts.receipts().get(i)))
                  .toList());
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

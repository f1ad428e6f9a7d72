package tollgate.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Receipt;
import tollgate.schema.Cuts;
import tollgate.schema.ErrorCode;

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

  private final Client client;
  private volatile long height;

  /** It grows while pages come, and shrinks if one does not, so that a thin link gets on too. */
  private volatile int limit = FEW_HEIGHTS;

  Feed(Client client, long afterHeight) {
    if (afterHeight < 0) {
      throw new IllegalArgumentException("a height cannot be negative");
    }
    this.client = client;
    this.height = afterHeight;
  }

  /** That of the last cut given. */
  public long height() {
    return height;
  }

  /**
   * The next cuts, at least one. It waits for as long as the network has made none. If it fails,
   * the feed has not moved: try again, unless the problem {@linkplain
   * tollgate.schema.Problem#needsArchive needs an archive}.
   */
  public CompletableFuture<List<Cut>> next() {
    return client
        .cuts(height + 1, limit)
        .thenApply(this::taken)
        .exceptionallyCompose(
            thrown -> {
              if (ApiException.problemOf(thrown).code() != ErrorCode.BEHIND) {
                limit = 1;
                return CompletableFuture.failedFuture(thrown);
              }
              return client
                  .dispatch()
                  .threads()
                  .completeAfter(PAUSE_MS, new CompletableFuture<>())
                  .thenCompose(_ -> next());
            });
  }

  private List<Cut> taken(Cuts cuts) {
    height = cuts.nextHeight() - 1;
    limit = Math.clamp(2L * cuts.receipts().size(), limit, Cuts.HEIGHTS_MAX);
    return IntStream.range(0, cuts.receipts().size())
        .mapToObj(i -> new Cut(cuts.checkpoints().get(i), cuts.receipts().get(i)))
        .toList();
  }
}

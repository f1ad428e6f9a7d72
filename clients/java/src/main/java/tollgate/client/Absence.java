package tollgate.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import tollgate.codec.Hash;
import tollgate.protocol.Window;
import tollgate.schema.Cuts;

/**
 * Proves on no one's word that a deployment never ran: no cut of its window has a receipt for it.
 *
 * @param isWanted whether anyone still waits, since a window may be very long
 */
record Absence(Dispatch dispatch, Hash id, Window window, BooleanSupplier isWanted) {
  /** {@code pastHeight} is any that is past the window. */
  CompletableFuture<Boolean> isProved(long pastHeight) {
    return lastBefore(1, pastHeight).thenCompose(height -> isAbsentFrom(height, height == 1));
  }

  /** A guess at the last height before the window. One that cannot be had is taken to be pruned. */
  private CompletableFuture<Long> lastBefore(long low, long high) {
    long middle = (low + high) / 2;
    if (middle <= low || !isWanted.getAsBoolean()) {
      return CompletableFuture.completedFuture(low);
    }
    return dispatch
        .cuts(middle, 1)
        .handle((cuts, thrown) -> thrown != null || beginBefore(cuts))
        .thenCompose(isBefore -> isBefore ? lastBefore(middle, high) : lastBefore(low, middle));
  }

  private CompletableFuture<Boolean> isAbsentFrom(long height, boolean isAbsentBelow) {
    return dispatch
        .cuts(height, Cuts.HEIGHTS_MAX)
        .thenCompose(
            cuts -> {
              boolean isAbsent =
                  (isAbsentBelow || beginBefore(cuts))
                      && cuts.receipts().stream()
                          .flatMap(List::stream)
                          .noneMatch(it -> it.id().equals(id));
              boolean isPast =
                  cuts.checkpoints().get(cuts.receipts().size() - 1).timeMs() > window.untilMs();
              return isAbsent && !isPast && isWanted.getAsBoolean()
                  ? isAbsentFrom(cuts.nextHeight(), true)
                  : CompletableFuture.completedFuture(isAbsent && isPast);
            });
  }

  private boolean beginBefore(Cuts cuts) {
    return cuts.checkpoints().getFirst().timeMs() < window.fromMs();
  }
}

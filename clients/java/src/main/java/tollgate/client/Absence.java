package tollgate.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import tollgate.codec.Hash;
import tollgate.codec.Recent;
import tollgate.protocol.Receipt;
import tollgate.protocol.Window;
import tollgate.schema.Cuts;

/**
 * Proves on no one's word that a deployment never ran: no cut of its window has a receipt for it.
 * After a stall many expire together, so their proofs share what is read.
 */
final class Absence {
  /** About 20 MB. */
  private static final long IDS_MAX = 150_000;

  /** What has a receipt in one cut. */
  private record Ids(long timeMs, Set<Hash> ids) {}

  private record Read(long first, CompletableFuture<List<Ids>> cuts) {}

  private final Dispatch dispatch;
  private final Recent<Long, Ids> known = new Recent<>(IDS_MAX, it -> 1L + it.ids().size());

  /** Those under way, by each height that they ask for. Only the loop touches it. */
  private final Map<Long, Read> reads = new HashMap<>();

  Absence(Dispatch dispatch) {
    this.dispatch = dispatch;
  }

  /**
   * Any thread may ask.
   *
   * @param pastHeight any that is past the window
   * @param isWanted whether anyone still waits, since a window may be very long
   */
  CompletableFuture<Boolean> isProved(
      Hash id, Window window, long pastHeight, BooleanSupplier isWanted) {
    Proof proof = new Proof(this, id, window, isWanted);
    return proof.lastBefore(1, pastHeight).thenCompose(low -> proof.isAbsentFrom(low, low == 1));
  }

  private record Proof(Absence shared, Hash id, Window window, BooleanSupplier isWanted) {
    /** A guess at the last height before the window. One that cannot be had is taken as pruned. */
    CompletableFuture<Long> lastBefore(long low, long high) {
      long middle = (low + high) / 2;
      if (middle <= low || !isWanted.getAsBoolean()) {
        return CompletableFuture.completedFuture(low);
      }
      return shared
          .from(middle, 1)
          .handle((cuts, thrown) -> thrown != null || beginBefore(cuts))
          .thenCompose(isBefore -> isBefore ? lastBefore(middle, high) : lastBefore(low, middle));
    }

    CompletableFuture<Boolean> isAbsentFrom(long height, boolean isAbsentBelow) {
      return shared
          .from(height, Cuts.HEIGHTS_MAX)
          .thenCompose(
              cuts -> {
                boolean isAbsent =
                    (isAbsentBelow || beginBefore(cuts))
                        && cuts.stream().noneMatch(it -> it.ids().contains(id));
                boolean isPast = cuts.getLast().timeMs() > window.untilMs();
                return isAbsent && !isPast && isWanted.getAsBoolean()
                    ? isAbsentFrom(height + cuts.size(), true)
                    : CompletableFuture.completedFuture(isAbsent && isPast);
              });
    }

    private boolean beginBefore(List<Ids> cuts) {
      return cuts.getFirst().timeMs() < window.fromMs();
    }
  }

  /** At least one cut. It asks for no height that is known, or is being read. */
  private CompletableFuture<List<Ids>> from(long first, int limit) {
    return CompletableFuture.completedFuture(first)
        .thenComposeAsync(_ -> fromOnLoop(first, limit), dispatch.threads()::onLoop);
  }

  private CompletableFuture<List<Ids>> fromOnLoop(long first, int limit) {
    List<Ids> atHand =
        LongStream.range(first, first + limit)
            .mapToObj(known::get)
            .takeWhile(Objects::nonNull)
            .toList();
    if (!atHand.isEmpty()) {
      return CompletableFuture.completedFuture(atHand);
    }
    Read read = Objects.requireNonNullElseGet(reads.get(first), () -> start(first, limit));
    if (read.first() == first) {
      return read.cuts();
    }
    return read.cuts()
        .exceptionally(_ -> List.of())
        .thenApply(cuts -> cuts.stream().skip(first - read.first()).toList())
        .thenCompose(
            own -> own.isEmpty() ? from(first, limit) : CompletableFuture.completedFuture(own));
  }

  private Read start(long first, int limit) {
    List<Long> heights =
        LongStream.range(first, first + limit)
            .boxed()
            .takeWhile(it -> known.get(it) == null && !reads.containsKey(it))
            .toList();
    Read read =
        new Read(
            first,
            dispatch
                .cuts(first, heights.size())
                .thenApply(cuts -> noted(cuts, first))
                .whenCompleteAsync(
                    (_, _) -> heights.forEach(reads::remove), dispatch.threads()::onLoop));
    heights.forEach(height -> reads.put(height, read));
    return read;
  }

  private List<Ids> noted(Cuts cuts, long first) {
    List<Ids> all = new ArrayList<>();
    for (int i = 0; i < cuts.receipts().size(); i++) {
      Set<Hash> ids = cuts.receipts().get(i).stream().map(Receipt::id).collect(Collectors.toSet());
      all.add(new Ids(cuts.checkpoints().get(i).timeMs(), ids));
      known.put(first + i, all.getLast());
    }
    return all;
  }
}

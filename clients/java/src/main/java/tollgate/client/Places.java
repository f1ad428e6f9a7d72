package tollgate.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.ReceiptPath;
import tollgate.schema.History;

/**
 * Ties each cursor of a page to its receipt's Merkle path, so that no receipt has two. A path that
 * starts to the right gives an index only with the number of receipts in its cut, and that takes
 * the checkpoint before.
 */
final class Places {
  private static final int REQUESTS_AT_ONCE = 8;

  /** Some validator's word for the checkpoint below a height. Its hash is checked here. */
  private final Function<Long, CompletableFuture<Checkpoint>> checkpointBelow;

  Places(Function<Long, CompletableFuture<Checkpoint>> checkpointBelow) {
    this.checkpointBelow = checkpointBelow;
  }

  /** The receipts must have been verified. */
  CompletableFuture<Boolean> areTrue(List<History.Item> items) {
    List<List<List<History.Item>>> rounds =
        items.stream()
            .collect(Collectors.groupingBy(item -> item.receipt().receipt().height()))
            .values()
            .stream()
            .gather(Gatherers.windowFixed(REQUESTS_AT_ONCE))
            .toList();
    CompletableFuture<Boolean> all = CompletableFuture.completedFuture(true);
    for (List<List<History.Item>> round : rounds) {
      all =
          all.thenCompose(
              soFar -> soFar ? areTrueInCuts(round) : CompletableFuture.completedFuture(false));
    }
    return all;
  }

  private CompletableFuture<Boolean> areTrueInCuts(List<List<History.Item>> cuts) {
    return cuts.stream()
        .map(this::areTrueInCut)
        .reduce(
            CompletableFuture.completedFuture(true),
            (a, b) -> a.thenCombine(b, Boolean::logicalAnd));
  }

  private CompletableFuture<Boolean> areTrueInCut(List<History.Item> items) {
    if (items.stream().map(item -> turnsTo(item.receipt())).allMatch(Places::startsLeft)) {
      return CompletableFuture.completedFuture(
          items.stream().allMatch(item -> isTrue(item, 1L << turnsTo(item.receipt()).size())));
    }
    Checkpoint own = items.getFirst().receipt().certified().checkpoint();
    return checkpointBelow
        .apply(own.height())
        .thenApply(
            below ->
                below.hash().equals(own.parent())
                    && items.stream()
                        .allMatch(item -> isTrue(item, own.receiptCount() - below.receiptCount())));
  }

  /** A later checkpoint's root covers the receipt too, but by a path that says nothing. */
  private static boolean isTrue(History.Item item, long receiptsInCut) {
    long height = item.receipt().receipt().height();
    long index = 0;
    long below = receiptsInCut;
    for (boolean isRight : turnsTo(item.receipt())) {
      long toTheLeft = Long.highestOneBit(below - 1);
      index += isRight ? toTheLeft : 0;
      below = isRight ? below - toTheLeft : toTheLeft;
    }
    return item.receipt().certified().checkpoint().height() == height
        && item.cursor().equals(new Place(height, index).toString());
  }

  /** Whether each turn from the top of its cut's tree is to the right. */
  private static List<Boolean> turnsTo(CertifiedReceipt proof) {
    return proof.path().steps().reversed().stream()
        .skip(1)
        .map(ReceiptPath.Step::siblingIsLeft)
        .toList();
  }

  /** The left half of a tree is always full. */
  private static boolean startsLeft(List<Boolean> turns) {
    return turns.isEmpty() || !turns.getFirst();
  }
}

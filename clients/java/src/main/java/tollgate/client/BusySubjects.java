package tollgate.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.codec.Recent;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptTree;
import tollgate.schema.Cuts;
import tollgate.schema.ErrorCode;
import tollgate.schema.History;

/**
 * Catches up on a subject that has much of the network's traffic by reading whole cuts. That is
 * cheaper than several validators' pages, and proves that nothing is left out. See
 * journal/fast-reads.md.
 */
final class BusySubjects {
  /** A receipt costs about so many times more in pages than in a cut. */
  private static final int PAGES_COST = 8;

  /** Each receipt's proof holds the checkpoints from its own to the end of the answer. */
  private static final int HEIGHTS_MAX = 32;

  /** A validator may have a certificate for only one height in 32. */
  private static final int CHAIN_MAX = 1 + HEIGHTS_MAX + 32;

  private static final long REST_NANOS = TimeUnit.MINUTES.toNanos(10);
  private static final int SUBJECTS_MAX = 256;

  /** How a busy page ended. */
  private record End(Place place, long retainedFromHeight) {}

  private final Dispatch dispatch;
  private final Recent<Hash, End> ends = new Recent<>(SUBJECTS_MAX);

  /** Cuts may be too large for the link, and each try would then cost all of the patience. */
  private volatile long restEndNanos;

  BusySubjects(Dispatch dispatch) {
    this.dispatch = dispatch;
    this.restEndNanos = dispatch.clock().nanos();
  }

  CompletableFuture<History> after(
      Subject subject, Place from, Supplier<CompletableFuture<History>> pages) {
    End end = ends.get(subject.topic());
    boolean isResting = dispatch.clock().nanos() - restEndNanos < 0;
    return (end == null || !end.place().equals(from) || isResting
            ? pages.get()
            : fromCuts(subject, end, pages))
        .thenApply(page -> noted(subject, page));
  }

  private CompletableFuture<History> fromCuts(
      Subject subject, End end, Supplier<CompletableFuture<History>> pages) {
    return dispatch
        .cuts(new Leg(end.place(), true).heightPast(end.place()), HEIGHTS_MAX)
        .thenApplyAsync(cuts -> pageOf(subject, end, cuts), dispatch.threads().checker())
        .exceptionallyCompose(
            thrown -> {
              if (ApiException.problemOf(thrown).code() != ErrorCode.BEHIND) {
                restEndNanos = dispatch.clock().nanos() + REST_NANOS;
              }
              return pages.get();
            });
  }

  private static History pageOf(Subject subject, End end, Cuts cuts) {
    List<Checkpoint> chain = cuts.certified().chain();
    if (chain.size() > CHAIN_MAX) {
      throw new MalformedException("the chain is too long to go into every proof");
    }
    List<History.Item> items = new ArrayList<>();
    for (int cut = 0; cut < cuts.receipts().size(); cut++) {
      List<Receipt> receipts = cuts.receipts().get(cut);
      ReceiptTree tree = ReceiptTree.of(chain.get(cut).receiptsRoot(), receipts);
      var certified =
          new CertifiedCheckpoint(chain.subList(cut + 1, chain.size()), cuts.certified().votes());
      for (int index = 0; index < receipts.size(); index++) {
        Place place = new Place(certified.checkpoint().height(), index);
        Receipt receipt = receipts.get(index);
        if (Place.OLDEST_FIRST.compare(place, end.place()) > 0 && subject.isIn(receipt)) {
          var proof = new CertifiedReceipt(receipt, tree.path(index), certified);
          items.add(new History.Item(place.toString(), proof));
        }
      }
    }
    String cursor = Place.endOf(cuts.nextHeight() - 1).toString();
    return new History(items, cursor, true, end.retainedFromHeight());
  }

  private History noted(Subject subject, History page) {
    List<History.Item> items = page.items();
    if (page.more()
        && items.size() >= History.ITEMS_MAX
        && countAt(items.getLast()) - countAt(items.getFirst())
            <= (long) PAGES_COST * items.size()) {
      ends.put(subject.topic(), new End(Place.parse(page.cursor()), page.retainedFromHeight()));
    }
    return page;
  }

  /** Of all the network's receipts, up to the end of this one's cut. */
  private static long countAt(History.Item item) {
    return item.receipt().certified().checkpoint().receiptCount();
  }
}

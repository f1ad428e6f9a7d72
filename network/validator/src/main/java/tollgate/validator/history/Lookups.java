package tollgate.validator.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.codec.Recent;
import tollgate.codec.Workers;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.EncodedReceipts;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptTree;
import tollgate.protocol.Window;

/** The questions that history answers, each with bounded work. Only the bulk worker may ask. */
public final class Lookups {
  /** An id's newest follow-ups; the rest are found by topic, or in the feed. */
  static final int FOLLOW_UPS_MAX = 64;

  static final int RECORDS_MAX = 1024;

  /** A large receipt counts as many. */
  static final int RECEIPTS_READ_MAX = 5_000;

  private static final int USUAL_RECEIPT_BYTES = 512;
  private static final int RECEIPTS_CACHED_MAX = 2_000;

  /** However large they are. Under overload cuts swell, and clients who resend ask for them. */
  private static final int CUTS_CACHED_MIN = 8;

  /** A record with all that its receipts' proofs need. Audits ask for neighbours in turn. */
  private record Opened(
      CutRecord record, ReceiptTree tree, CertifiedCheckpoint certified, int size) {

    CertifiedReceipt proof(int index) {
      return new CertifiedReceipt(record.receipts().get(index), tree.path(index), certified);
    }
  }

  private static final class TooDear extends RuntimeException {
    private static final long serialVersionUID = 1;

    TooDear() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  private final Shelf shelf;
  private final Recent<Long, Opened> opened =
      new Recent<>(
          RECEIPTS_CACHED_MAX,
          each -> Math.min(each.size(), RECEIPTS_CACHED_MAX / CUTS_CACHED_MIN));

  /** What the question in hand may still read of receipts. */
  private long allowedBytes = Long.MAX_VALUE;

  Lookups(Shelf shelf) {
    this.shelf = shelf;
  }

  /** The answer to a question, unless it would read more receipts than so many bytes hold. */
  <T> Optional<T> within(long bytes, Function<Lookups, T> question) {
    allowedBytes = bytes;
    try {
      return Optional.of(question.apply(this));
    } catch (TooDear _) {
      return Optional.empty();
    } finally {
      allowedBytes = Long.MAX_VALUE;
    }
  }

  /** The newest run of heights that has no gap. */
  public Span span() {
    return coverage().newest();
  }

  public Coverage coverage() {
    return shelf.coverage();
  }

  /** A checkpoint, with its descendants up to the first that has a certificate. */
  public Optional<CertifiedCheckpoint> checkpoint(long height) {
    return shelf.holds(height) ? chainFrom(height) : Optional.empty();
  }

  /** A lone lost height does not break a chain, since the record above repeats its checkpoint. */
  private Optional<CertifiedCheckpoint> chainFrom(long height) {
    List<Checkpoint> chain = new ArrayList<>();
    for (long at = height; chain.size() < CertifiedCheckpoint.CHAIN_MAX; at++) {
      if (!shelf.holds(at)) {
        if (!shelf.holds(at + 1)) {
          break;
        }
        chain.add(shelf.read(at + 1, false).previous());
        continue;
      }
      CutRecord head = shelf.read(at, false);
      chain.add(head.checkpoint());
      if (head.votes() != null) {
        return Optional.of(new CertifiedCheckpoint(chain, head.votes()));
      }
    }
    return Optional.empty();
  }

  /** The proof of the highest height in a range that has one. */
  public Optional<CertifiedCheckpoint> highestCheckpoint(long fromHeight, long toHeight) {
    for (long height = toHeight; height >= fromHeight; height--) {
      Optional<CertifiedCheckpoint> found = chainFrom(height);
      if (found.isPresent()) {
        return found;
      }
    }
    return Optional.empty();
  }

  /** An id's final receipt and its follow-ups, oldest first, or else its latest receipt. */
  public List<CertifiedReceipt> receiptsOf(Hash id) {
    List<CertifiedReceipt> newestFirst = new ArrayList<>();
    int weight = 0;
    for (Volume volume : shelf.volumesWith(id).reversed()) {
      for (long height : shelf.read(volume, each -> each.heightsOf(id)).reversed()) {
        for (CertifiedReceipt found : receiptsAt(height, id).reversed()) {
          if (found.receipt().status() != Receipt.Status.FOLLOW_UP) {
            newestFirst.add(found);
            return newestFirst.reversed();
          }
          newestFirst.add(found);
          weight += weightOf(List.of(found.receipt()));
          if (newestFirst.size() == FOLLOW_UPS_MAX || weight >= RECEIPTS_READ_MAX) {
            finalReceiptOf(id).ifPresent(newestFirst::add);
            return newestFirst.reversed();
          }
        }
      }
    }
    return newestFirst.reversed();
  }

  /** Searches from the oldest, since follow-ups have no end. */
  private Optional<CertifiedReceipt> finalReceiptOf(Hash id) {
    for (Volume volume : shelf.volumesWith(id)) {
      for (long height : shelf.read(volume, each -> each.heightsOf(id))) {
        for (CertifiedReceipt found : receiptsAt(height, id)) {
          Receipt.Status status = found.receipt().status();
          if (status != Receipt.Status.RUNNING) {
            return Optional.of(found).filter(_ -> status != Receipt.Status.FOLLOW_UP);
          }
        }
      }
    }
    return Optional.empty();
  }

  /** The oldest that is kept of an id's receipts. */
  public Optional<Receipt> firstReceiptOf(Hash id) {
    for (Volume volume : shelf.volumesWith(id)) {
      for (long height : shelf.read(volume, each -> each.heightsOf(id))) {
        List<CertifiedReceipt> found = receiptsAt(height, id);
        if (!found.isEmpty()) {
          return Optional.of(found.getFirst().receipt());
        }
      }
    }
    return Optional.empty();
  }

  /** Whether {@link #receiptsOf} may have left older follow-ups out of these. */
  public static boolean isFull(List<CertifiedReceipt> found) {
    List<Receipt> followUps =
        found.stream()
            .map(CertifiedReceipt::receipt)
            .filter(each -> each.status() == Receipt.Status.FOLLOW_UP)
            .toList();
    return followUps.size() >= FOLLOW_UPS_MAX || weightOf(followUps) >= RECEIPTS_READ_MAX;
  }

  /**
   * Whether no cut can have judged a deployment with this window, unless {@link #receiptsOf} finds
   * its receipt.
   */
  public boolean covers(Window window) {
    return coverage().spans().stream()
        .anyMatch(span -> span.covers(window) && !isStranded(span.high()));
  }

  /** Consecutive records, from a height or from the lowest that is kept. */
  public List<CutRecord> cuts(long fromHeight, int limit) {
    List<CutRecord> records = new ArrayList<>();
    int receipts = 0;
    long first = Math.max(fromHeight, coverage().low());
    Span span = provable().spanAt(first).orElse(Span.NONE);
    for (long at = first;
        span.holds(at)
            && records.size() < Math.min(limit, RECORDS_MAX)
            && receipts < RECEIPTS_READ_MAX;
        at++) {
      records.add(readWhole(at));
      receipts += weightOf(records.getLast().receipts());
    }
    return records;
  }

  /** The receipts about a subject that lie past a cursor. A page never crosses a gap. */
  public Page about(Subject subject, Cursor cursor, Order order, int limit) {
    Coverage kept = provable();
    boolean isForward = order == Order.OLDEST_FIRST;
    long first = order.heightPast(cursor);
    if (!isForward) {
      first = Math.min(first, kept.high());
    } else if (cursor.equals(Cursor.START)) {
      first = kept.low();
    } else {
      // The genesis has no receipts.
      first = Math.max(first, 1);
    }
    Span span = kept.spanAt(first).orElse(null);
    if (span == null) {
      return new Page(List.of(), null, kept, first < 1 ? null : kept.gapAt(first).orElse(null));
    }
    Search search = new Search(subject, span, cursor, order, Math.clamp(limit, 1, Page.ITEMS_MAX));
    for (Volume volume : order.arrange(shelf.volumesWith(subject.key()))) {
      Cursor next = span.holds(volume.span().low()) ? search.through(volume) : null;
      if (next != null) {
        return new Page(search.items, next, kept, null);
      }
    }
    boolean isLast = span.equals(order.arrange(kept.spans()).getLast());
    return new Page(search.items, isLast ? null : order.endOf(span), kept, null);
  }

  private static int weightOf(List<Receipt> receipts) {
    return EncodedReceipts.of(receipts, Workers.NONE)
        .sizes()
        .map(bytes -> 1 + bytes / USUAL_RECEIPT_BYTES)
        .sum();
  }

  private List<CertifiedReceipt> receiptsAt(long height, Hash id) {
    if (isStranded(height)) {
      return List.of();
    }
    Opened cut = open(height);
    List<Receipt> receipts = cut.record().receipts();
    List<CertifiedReceipt> found = new ArrayList<>();
    for (int i = 0; i < receipts.size(); i++) {
      if (receipts.get(i).id().equals(id)) {
        found.add(cut.proof(i));
      }
    }
    return found;
  }

  /** What is kept, less the heights under each gap whose certificate lies in it. */
  private Coverage provable() {
    return new Coverage(
        coverage().spans().stream().flatMap(span -> provablePartOf(span).stream()).toList());
  }

  private Optional<Span> provablePartOf(Span span) {
    return isStranded(span.high()) ? shelf.provablePartOf(span) : Optional.of(span);
  }

  /** Whether the certificate above a height was torn off, and lies in a gap. */
  private boolean isStranded(long height) {
    return height < span().low() && checkpoint(height).isEmpty();
  }

  private CutRecord readWhole(long height) {
    if (allowedBytes < Long.MAX_VALUE) {
      allowedBytes -= shelf.sizeOf(height);
      if (allowedBytes < 0) {
        throw new TooDear();
      }
    }
    return shelf.read(height, true);
  }

  private Opened open(long height) {
    return opened.getOrAdd(height, () -> read(height));
  }

  private Opened read(long height) {
    CutRecord record = readWhole(height);
    // A power cut may have torn off the certificate above, until replay brings it back.
    CertifiedCheckpoint certified =
        checkpoint(height)
            .orElseThrow(() -> new MalformedException("height " + height + " lacks a certificate"));
    return new Opened(
        record,
        record.receiptTree(),
        certified,
        weightOf(record.receipts()) + certified.chain().size());
  }

  /** One page in the making. */
  private final class Search {
    private final Subject subject;
    private final Span span;
    private final Cursor cursor;
    private final Order order;
    private final int limit;
    private final List<Page.Item> items = new ArrayList<>();
    private int receiptsRead;

    Search(Subject subject, Span span, Cursor cursor, Order order, int limit) {
      this.subject = subject;
      this.span = span;
      this.cursor = cursor;
      this.order = order;
      this.limit = limit;
    }

    /** Returns where to go on from if the page ends in this volume. */
    @Nullable Cursor through(Volume volume) {
      if (!order.isPast(order.endOf(volume.span()), cursor)) {
        return null;
      }
      for (long height : order.arrange(shelf.read(volume, each -> each.heightsOf(subject.key())))) {
        if (order.isPast(order.endOf(height), cursor) && span.holds(height)) {
          collect(open(height));
          if (items.size() == limit) {
            return items.getLast().cursor();
          }
          if (receiptsRead >= RECEIPTS_READ_MAX) {
            return order.endOf(height);
          }
        }
      }
      return null;
    }

    private void collect(Opened cut) {
      CutRecord record = cut.record();
      List<Page.Item> here = new ArrayList<>();
      for (int i = 0; i < record.receipts().size(); i++) {
        Cursor place = new Cursor(record.height(), i);
        Receipt receipt = record.receipts().get(i);
        if (order.isPast(place, cursor) && subject.isIn(receipt)) {
          here.add(new Page.Item(place, cut.proof(i)));
        }
      }
      order.arrange(here).stream().limit((long) limit - items.size()).forEach(items::add);
      receiptsRead += cut.size();
    }
  }
}

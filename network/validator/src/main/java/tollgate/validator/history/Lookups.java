package tollgate.validator.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.codec.Recent;
import tollgate.codec.Workers;
import tollgate.crypto.Votes;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.EncodedReceipts;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptPath;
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

  private static final int DIRECTORY_BYTES_CACHED_MAX = 4 << 20;
  private static final int GROUP_BYTES = 128;
  private static final int CHECKPOINT_BYTES = 512;

  /** A record with all that its receipts' proofs need. Audits ask for neighbours in turn. */
  private record Opened(
      CutRecord record, ReceiptTree tree, CertifiedCheckpoint certified, int size) {

    CertifiedReceipt proof(int index) {
      return new CertifiedReceipt(record.receipts().get(index), tree.path(index), certified);
    }
  }

  private record Directory(Volume.Grouped cut, CertifiedCheckpoint certified) {
    int bytes() {
      return GROUP_BYTES * cut.groups().count() + CHECKPOINT_BYTES * (2 + certified.chain().size());
    }
  }

  /** Some receipts, and how many were read to find them. */
  private record Found(List<Page.Item> items, int weight) {}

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

  private final Recent<Long, Directory> directories =
      new Recent<>(DIRECTORY_BYTES_CACHED_MAX, Directory::bytes);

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
      for (Place place : shelf.read(volume, each -> each.placesOf(id)).reversed()) {
        for (CertifiedReceipt found : receiptsAt(volume, place, id).reversed()) {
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
      for (Place place : shelf.read(volume, each -> each.placesOf(id))) {
        for (CertifiedReceipt found : receiptsAt(volume, place, id)) {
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
      for (Place place : shelf.read(volume, each -> each.placesOf(id))) {
        List<CertifiedReceipt> found = receiptsAt(volume, place, id);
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

  private List<CertifiedReceipt> receiptsAt(Volume volume, Place place, Hash id) {
    return isStranded(place.height())
        ? List.of()
        : itemsAt(volume, place, Subject.deployment(id), _ -> true).items().stream()
            .map(Page.Item::receipt)
            .toList();
  }

  /** Reads only the place's group, if its cut has groups. */
  private Found itemsAt(Volume volume, Place place, Subject subject, Predicate<Cursor> isWanted) {
    Directory directory = place.group() == Place.WHOLE ? null : directoryAt(volume, place.height());
    if (directory != null) {
      return itemsIn(directory, place, subject, isWanted);
    }
    Opened cut = open(place.height());
    List<Receipt> receipts = cut.record().receipts();
    List<Page.Item> items = new ArrayList<>();
    for (int i = 0; i < receipts.size(); i++) {
      Cursor cursor = new Cursor(place.height(), i);
      boolean isInPlace = place.group() == Place.WHOLE || i / Groups.SIZE == place.group();
      if (isInPlace && isWanted.test(cursor) && subject.isIn(receipts.get(i))) {
        items.add(new Page.Item(cursor, cut.proof(i)));
      }
    }
    return new Found(items, cut.size());
  }

  private Found itemsIn(
      Directory directory, Place place, Subject subject, Predicate<Cursor> isWanted) {
    Groups groups = directory.cut().groups();
    spend(groups.storedBytes(place.group()));
    Groups.Group group =
        shelf.read(directory.cut().volume(), _ -> directory.cut().read(place.group()));
    List<Page.Item> items = new ArrayList<>();
    for (int i = 0; i < group.size(); i++) {
      Cursor cursor = new Cursor(place.height(), place.group() * Groups.SIZE + i);
      if (isWanted.test(cursor) && (!subject.isDeployment() || group.id(i).equals(subject.key()))) {
        Receipt receipt = group.receipt(i);
        if (subject.isIn(receipt)) {
          ReceiptPath path = groups.path(place.group(), group, i);
          items.add(
              new Page.Item(cursor, new CertifiedReceipt(receipt, path, directory.certified())));
        }
      }
    }
    int certificates = items.isEmpty() ? 0 : directory.certified().chain().size();
    return new Found(items, group.size() + group.bytes() / USUAL_RECEIPT_BYTES + certificates);
  }

  /** A height that is taken out of a damaged volume lies elsewhere afterwards. */
  private @Nullable Directory directoryAt(Volume volume, long height) {
    Directory known = directories.get(height);
    if (known != null && known.cut().volume().equals(volume)) {
      return known;
    }
    Volume.Grouped cut = shelf.read(volume, it -> it.groupsAt(height)).orElse(null);
    if (cut == null) {
      return null;
    }
    Votes votes = cut.head().votes();
    Directory read =
        new Directory(
            cut,
            votes == null
                ? certifiedAt(height)
                : new CertifiedCheckpoint(List.of(cut.head().checkpoint()), votes));
    directories.put(height, read);
    return read;
  }

  /** A power cut may have torn off the certificate above, until replay brings it back. */
  private CertifiedCheckpoint certifiedAt(long height) {
    return checkpoint(height)
        .orElseThrow(() -> new MalformedException("height " + height + " lacks a certificate"));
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
      spend(shelf.sizeOf(height));
    }
    return shelf.read(height, true);
  }

  private void spend(long bytes) {
    if (allowedBytes < Long.MAX_VALUE) {
      allowedBytes -= bytes;
      if (allowedBytes < 0) {
        throw new TooDear();
      }
    }
  }

  private Opened open(long height) {
    return opened.getOrAdd(height, () -> read(height));
  }

  private Opened read(long height) {
    CutRecord record = readWhole(height);
    CertifiedCheckpoint certified = certifiedAt(height);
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
      Predicate<Cursor> isPast = it -> order.isPast(it, cursor);
      for (Place place : order.arrange(shelf.read(volume, each -> each.placesOf(subject.key())))) {
        Cursor end = endOf(place);
        if (isPast.test(end) && span.holds(place.height())) {
          Found found = itemsAt(volume, place, subject, isPast);
          order.arrange(found.items()).stream()
              .limit((long) limit - items.size())
              .forEach(items::add);
          if (items.size() == limit) {
            return items.getLast().cursor();
          }
          receiptsRead += found.weight();
          if (receiptsRead >= RECEIPTS_READ_MAX
              && (place.group() == Place.WHOLE || !found.items().isEmpty())) {
            return place.group() == Place.WHOLE ? end : items.getLast().cursor();
          }
        }
      }
      return null;
    }

    /** The last that it comes to there. */
    private Cursor endOf(Place place) {
      if (place.group() == Place.WHOLE) {
        return order.endOf(place.height());
      }
      int last = order == Order.OLDEST_FIRST ? Groups.SIZE - 1 : 0;
      return new Cursor(place.height(), place.group() * Groups.SIZE + last);
    }
  }
}

package tollgate.rules3;

import static tollgate.merge.Ruling.Plain.ACCEPT;
import static tollgate.merge.Ruling.Plain.DELAY;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tollgate.codec.Hash;
import tollgate.codec.Prefetch;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.Shape;
import tollgate.merge.LedgerView;
import tollgate.merge.Ruling;
import tollgate.protocol.Import;
import tollgate.protocol.Refusal;
import tollgate.rules3.machine.Booking;
import tollgate.rules3.machine.Bookings;
import tollgate.rules3.machine.Publication;

/** Answers one merge's questions from the state before its cut, and from programs' headers. */
final class CutStanding implements LedgerView<Candidate> {
  /** How long a deployment waits for one that it pins. */
  static final long IMPORT_WAIT_MS_MAX = 30_000;

  private final Books books;
  private final Bookings bookings;
  private final long timeMs;
  private final Ruling whenReady;
  // The types that this cut's accepted deployments give to open names, by name and arity.
  private final Map<Data, Map<Integer, Shape>> declared = new TreeMap<>();

  CutStanding(Books books, Bookings bookings, long timeMs) {
    this.books = books;
    this.bookings = bookings;
    this.timeMs = timeMs;
    this.whenReady = books.machine().isOverloaded() ? DELAY : ACCEPT;
  }

  @Override
  public boolean isJudged(Candidate candidate) {
    return books.judged().contains(candidate.id(), candidate.untilMs());
  }

  @Override
  public void prefetchJudged(Candidate candidate, Prefetch prefetch) {
    books.judged().prefetch(candidate.id(), candidate.untilMs(), prefetch);
  }

  @Override
  public long[] balances(List<Hash> purses) {
    return books.store().balances(purses);
  }

  @Override
  public long reservedByRunning(Hash purse) {
    return books.machine().heldByRunning(purse);
  }

  @Override
  public Ruling examine(Candidate candidate) {
    Header header = header(candidate);
    List<Import> imports = candidate.call().intent().imports();
    for (int i = 0; i < imports.size(); i++) {
      Ruling ruling = examine(imports.get(i), header.imports().get(i).type(), candidate);
      if (ruling != ACCEPT) {
        return ruling;
      }
    }
    for (Header.Open open : header.opens()) {
      if (books.machine().conflicts(open) || conflictsWithinCut(open)) {
        return refuse(new Refusal.TypeConflict(describe(open.name())));
      }
    }
    return examine(candidate.booking());
  }

  @Override
  public void onAccepted(Candidate candidate) {
    bookings.take(candidate.booking());
    for (Header.Open open : header(candidate).opens()) {
      for (Shape shape : open.type().shapes()) {
        declared.computeIfAbsent(open.name(), _ -> new TreeMap<>()).put(shape.arity(), shape);
      }
    }
  }

  private Ruling examine(Booking booking) {
    return switch (bookings.examine(booking)) {
      case FITS -> whenReady;
      case NOT_YET -> DELAY;
      case NO_ROOM -> refuse(new Refusal.NoRoom("what this program could keep"));
      case NO_PURSES -> refuse(new Refusal.NoRoom("another purse"));
      case OVER_FEE_MAX ->
          refuse(
              new Refusal.NoRoom(
                  "the new purses that it names, unless it declares `param feeMax: Nat`"
                      + " and is given at least "
                      + booking.fee()));
      case OVER_DEPOSIT_MAX ->
          refuse(
              new Refusal.NoRoom(
                  "what this program could keep, unless it declares `param depositMax: Nat`"
                      + " and is given at least "
                      + booking.deposit()));
    };
  }

  private Ruling examine(Import wanted, ChannelType assumed, Candidate importer) {
    Optional<Publication> found = books.published(wanted.name());
    if (found.isPresent() && found.get().deployment().equals(wanted.pin())) {
      if (!allowsSends(found.get().type(), assumed)) {
        return refuse(new Refusal.TypeConflict("the name \"" + wanted.name().label() + "\""));
      }
      return bookings.mustWaitFor(found.get()) ? DELAY : ACCEPT;
    }
    // This looks on every shelf of ids, so one that keeps waiting asks after 1, 2, 4, 8... cuts.
    if (Long.bitCount(importer.cutsWaited()) <= 1 && hasEnded(wanted.pin())) {
      return refuse(new Refusal.ImportRetired(wanted));
    }
    return timeMs - importer.sinceMs() < IMPORT_WAIT_MS_MAX
        ? DELAY
        : refuse(new Refusal.ImportMissing(wanted));
  }

  private boolean hasEnded(Hash id) {
    return books.machine().hasRetired(id)
        || (books.judged().contains(id) && !books.carried().contains(id));
  }

  private boolean conflictsWithinCut(Header.Open open) {
    Map<Integer, Shape> earlier = declared.getOrDefault(open.name(), Map.of());
    return open.type().shapes().stream()
        .anyMatch(shape -> !earlier.getOrDefault(shape.arity(), shape).equals(shape));
  }

  private static boolean allowsSends(ChannelType actual, ChannelType assumed) {
    for (Shape shape : assumed.shapes()) {
      if (!actual.shape(shape.arity()).allowsSend(shape)) {
        return false;
      }
    }
    return true;
  }

  private static String describe(Data openName) {
    return openName instanceof Data.Text(String text) && text.length() <= 128
        ? "the open name @\"" + text + "\""
        : "an open name";
  }

  private static Header header(Candidate candidate) {
    return candidate.call().program().program().header();
  }

  private static Ruling refuse(Refusal refusal) {
    return new Ruling.Refuse(refusal);
  }
}

package tollgate.validator;

import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import tollgate.codec.Hash;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Receipt;
import tollgate.validator.Trail.FollowUps;
import tollgate.validator.answer.Answer;
import tollgate.validator.answer.Asker;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.history.Cursor;
import tollgate.validator.history.CutRecord;
import tollgate.validator.history.History;
import tollgate.validator.history.Lookups;
import tollgate.validator.history.Order;
import tollgate.validator.history.Page;
import tollgate.validator.history.Subject;

/**
 * Clients' questions about history. What is found stays true, so even a stale validator gives it.
 * That there is <i>nothing more</i> is said only of heights that this validator is sure to have.
 */
final class Inquiries {
  static final Unavailable FILLING =
      new Unavailable(Unavailable.Reason.BEHIND, Phase.FILLING.meaning());
  private static final Unavailable STALE = Phase.STALE.whyClosed().orElseThrow();
  private static final Unavailable BELOW_CURSOR =
      new Unavailable(Unavailable.Reason.BEHIND, "this validator has yet to reach the cursor");

  /**
   * What may have been missing while a question was answered.
   *
   * @param isFilling whether older heights are on their way
   * @param whyNotCurrent present if newer heights may exist
   */
  private record Doubts(boolean isFilling, Optional<Unavailable> whyNotCurrent) {
    Optional<Unavailable> ifFilling() {
      return Optional.of(FILLING).filter(_ -> isFilling);
    }

    Optional<Unavailable> any() {
      return whyNotCurrent.or(this::ifFilling);
    }
  }

  private final History history;
  private final Supplier<Phase> phase;
  private final BooleanSupplier isOldByClock;
  private final BooleanSupplier hasLeft;

  Inquiries(
      History history,
      Supplier<Phase> phase,
      BooleanSupplier isOldByClock,
      BooleanSupplier hasLeft) {
    this.history = history;
    this.phase = phase;
    this.isOldByClock = isOldByClock;
    this.hasLeft = hasLeft;
  }

  boolean isReady() {
    return phase.get() == Phase.READY;
  }

  void find(Hash id, boolean isPending, Consumer<Answer<Trail>> answer) {
    ask(phase.get(), lookups -> trailOf(id, isPending, lookups), Inquiries::judge, answer);
  }

  /**
   * The first receipt that it has of each id. It leaves one out only if it is sure to have none.
   */
  void firstReceipts(List<Hash> ids, Consumer<Answer<List<Receipt>>> answer) {
    ask(
        phaseForHeights(),
        lookups -> ids.stream().flatMap(id -> lookups.firstReceiptOf(id).stream()).toList(),
        (found, doubts) ->
            given(
                found,
                found.size() < ids.size()
                    ? doubts.any()
                    : doubts.ifFilling().filter(_ -> found.stream().anyMatch(Inquiries::isLater))),
        answer);
  }

  /** Whether its deployment had a receipt before it. */
  static boolean isLater(Receipt receipt) {
    return receipt.hasEarlier() || receipt.status() == Receipt.Status.FOLLOW_UP;
  }

  void checkpoint(long height, Consumer<Answer<Optional<CertifiedCheckpoint>>> answer) {
    ask(
        phaseForHeights(),
        lookups -> lookups.checkpoint(height),
        (found, doubts) -> given(found, found.isPresent() ? Optional.empty() : doubts.ifFilling()),
        answer);
  }

  void cuts(long fromHeight, int limit, Consumer<Answer<List<CutRecord>>> answer) {
    ask(
        phaseForHeights(),
        lookups -> lookups.cuts(fromHeight, limit),
        (cuts, doubts) -> {
          boolean isFound = !cuts.isEmpty() && cuts.getFirst().height() == fromHeight;
          return given(cuts, isFound ? Optional.empty() : doubts.ifFilling());
        },
        answer);
  }

  void about(
      Subject subject, Cursor cursor, Order order, int limit, Consumer<Answer<Page>> answer) {
    ask(
        phase.get(),
        lookups -> lookups.about(subject, cursor, order, limit),
        (page, doubts) ->
            order == Order.OLDEST_FIRST
                ? judgeForward(page, cursor, doubts)
                : judgeBackward(page, subject, cursor, doubts),
        answer);
  }

  /** A run that was last heard of under a gap has most likely ended inside it. */
  static List<CertifiedReceipt> receiptsOf(Hash id, Lookups lookups) {
    return lookups.receiptsOf(id).stream()
        .filter(
            found ->
                found.receipt().status() != Receipt.Status.RUNNING
                    || lookups.span().holds(found.receipt().height()))
        .toList();
  }

  static boolean isRunning(List<CertifiedReceipt> receipts) {
    return receipts.stream().anyMatch(it -> it.receipt().status() == Receipt.Status.RUNNING);
  }

  private static Trail trailOf(Hash id, boolean isPending, Lookups lookups) {
    List<CertifiedReceipt> receipts = receiptsOf(id, lookups);
    FollowUps followUps = Lookups.isFull(receipts) ? FollowUps.SOME : FollowUps.ALL;
    if (!receipts.isEmpty() && !lookups.span().holds(receipts.getFirst().receipt().height())) {
      followUps = FollowUps.AWAITED;
    }
    return new Trail(receipts, isPending, lookups.span().fromMs(), followUps);
  }

  private static Answer<Trail> judge(Trail trail, Doubts doubts) {
    if (!trail.hasFinal()) {
      return given(trail, isRunning(trail.receipts()) ? doubts.whyNotCurrent() : doubts.any());
    }
    boolean isSure =
        trail.followUps() == FollowUps.AWAITED
            ? doubts.isFilling()
            : doubts.whyNotCurrent().isEmpty();
    return new Answer.Given<>(
        isSure
            ? trail
            : new Trail(
                trail.receipts(), trail.isPending(), trail.retainedFromMs(), FollowUps.SOME));
  }

  private static Answer<Page> judgeForward(Page page, Cursor cursor, Doubts doubts) {
    if (doubts.isFilling() && (page.lacking() != null || cursor.equals(Cursor.START))) {
      return new Answer.Withheld<>(FILLING);
    }
    if (page.next() != null || page.lacking() != null || doubts.whyNotCurrent().isEmpty()) {
      return new Answer.Given<>(page);
    }
    return page.items().isEmpty()
        ? given(page, doubts.whyNotCurrent())
        : new Answer.Given<>(
            new Page(page.items(), Cursor.endOf(page.kept().high()), page.kept(), null));
  }

  private static Answer<Page> judgeBackward(
      Page page, Subject subject, Cursor cursor, Doubts doubts) {
    boolean isNewest = cursor.equals(Cursor.END);
    if (isNewest && doubts.whyNotCurrent().isPresent()) {
      return given(page, doubts.whyNotCurrent());
    }
    if (!isNewest && Order.NEWEST_FIRST.heightPast(cursor) > page.kept().high()) {
      return new Answer.Withheld<>(doubts.whyNotCurrent().orElse(BELOW_CURSOR));
    }
    boolean standsAlone =
        page.lacking() == null && (page.next() != null || reachesBeginning(page, subject));
    return given(page, standsAlone ? Optional.empty() : doubts.ifFilling());
  }

  /** Whether a page that goes back in time ends with the first receipt of its deployment. */
  private static boolean reachesBeginning(Page page, Subject subject) {
    if (page.items().isEmpty()) {
      return false;
    }
    Receipt oldest = page.items().getLast().receipt().receipt();
    return subject.equals(Subject.deployment(oldest.id()))
        && oldest.status() != Receipt.Status.FOLLOW_UP
        && !oldest.hasEarlier();
  }

  private static <T> Answer<T> given(T value, Optional<Unavailable> unless) {
    return unless.isPresent() ? new Answer.Withheld<>(unless.get()) : new Answer.Given<>(value);
  }

  /**
   * One that has left will never catch up, and its successors may need the heights that it has.
   * With none at all, its disk may only be unmounted, so it denies nothing.
   */
  private Phase phaseForHeights() {
    Phase now = phase.get();
    return now != Phase.FORKED && hasLeft.getAsBoolean() && !history.span().isEmpty()
        ? Phase.STALE
        : now;
  }

  private <T> void ask(
      Phase now,
      Function<Lookups, T> question,
      BiFunction<T, Doubts, Answer<T>> judge,
      Consumer<Answer<T>> answer) {
    Optional<Unavailable> closed = now == Phase.STALE ? Optional.empty() : now.whyClosed();
    if (closed.isPresent()) {
      answer.accept(new Answer.Withheld<>(closed.get()));
      return;
    }
    boolean isStale = now == Phase.STALE || isOldByClock.getAsBoolean();
    // One that has left is never filling, but its disk may yet give back what it lacks.
    Supplier<Doubts> doubts =
        () ->
            new Doubts(
                now == Phase.FILLING || (hasLeft.getAsBoolean() && history.awaitsDisk()),
                Optional.of(STALE).filter(_ -> isStale));
    history.askInTurn(
        lookups ->
            answer instanceof Asker<T> asker && asker.hasLeft().getAsBoolean()
                ? Optional.<T>empty()
                : Optional.of(question.apply(lookups)),
        result -> {
          switch (result) {
            case Answer.Withheld<Optional<T>>(Unavailable why) ->
                answer.accept(new Answer.Withheld<>(why));
            case Answer.Given<Optional<T>>(Optional<T> found) ->
                found.ifPresent(value -> answer.accept(judge.apply(value, doubts.get())));
          }
        });
  }
}

package tollgate.api;

import java.util.List;
import java.util.function.Consumer;
import tollgate.api.http.Exchange;
import tollgate.validator.CertifiedCut;
import tollgate.validator.Phase;
import tollgate.validator.answer.Answer;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.history.Cursor;
import tollgate.validator.history.Order;
import tollgate.validator.history.Page;
import tollgate.validator.history.Subject;

/**
 * One exchange's place in a subject's history. Near the present it reads from memory, and further
 * back from the disk, so it holds no queue and misses nothing however slow its client is.
 */
final class HistoryReader {
  private static final long SEARCH_MICROS = 1_000;

  /** A reader who waits longer for a search would be better off elsewhere, and is told so. */
  private static final long TURN_MS_MAX = 5_000;

  private static final Unavailable CROWDED =
      new Unavailable(
          Unavailable.Reason.BUSY,
          "this reader is behind, and too many others are; go on from the same cursor elsewhere");

  /**
   * Some receipts.
   *
   * @param cursor where the reader then is
   * @param more whether it stopped before the end of what is kept
   */
  record Batch(List<News> news, Cursor cursor, boolean more, boolean isFromDisk) {}

  /** What to read, from where, and how much at a time. */
  record Query(Subject subject, Order order, Cursor from, int limit) {}

  private final ValidatorProxy validator;
  private final RecentNews recent;
  private final Exchange exchange;
  private final Query query;
  private final Consumer<Unavailable> withhold;
  private final Alarm alarm;
  private Cursor cursor;

  /** Whether it has read all that was certified, and has had no news since. */
  private boolean isCurrent;

  /** {@code withhold} ends the exchange, if the validator cannot say what comes next. */
  HistoryReader(
      ValidatorProxy validator,
      Watchers watchers,
      Exchange exchange,
      Query query,
      Consumer<Unavailable> withhold) {
    this.validator = validator;
    this.recent = watchers.recent();
    this.exchange = exchange;
    this.query = query;
    this.cursor = query.from();
    this.withhold = withhold;
    this.alarm = new Alarm(exchange);
    if (query.order() == Order.OLDEST_FIRST) {
      watchers.watch(exchange, query.subject(), this::onNews);
    }
  }

  /** The next batch. If it would be empty, it waits for news first. */
  void read(long waitMs, Consumer<Batch> then) {
    alarm.reset();
    next(
        batch -> {
          if (batch.news().isEmpty() && !batch.more() && waitMs > 0) {
            alarm.await(waitMs, () -> read(0, then));
          } else {
            then.accept(batch);
          }
        });
  }

  private void onNews(CertifiedCut cut) {
    Cursor below = Cursor.endOf(cut.record().height() - 1);
    if (isCurrent && recent.reaches(below)) {
      skipTo(below);
    }
    isCurrent = false;
    alarm.ring();
  }

  private void next(Consumer<Batch> then) {
    if (isCurrent) {
      skipTo(Cursor.endOf(recent.top()));
    }
    Phase phase = validator.phase();
    boolean isInMemory = query.order() == Order.OLDEST_FIRST && recent.reaches(cursor);
    if (isInMemory && phase.whyClosed().isEmpty()) {
      then.accept(fromMemory());
    } else if (isInMemory
        && phase == Phase.STALE
        && recent.after(query.subject(), cursor).isEmpty()) {
      withhold.accept(phase.whyClosed().orElseThrow());
    } else {
      // A validator that cannot serve says so in answer to a search, and its client moves on.
      isCurrent = false;
      exchange.setTimer(TURN_MS_MAX, () -> withhold.accept(CROWDED));
      exchange.afterPaying(SEARCH_MICROS, () -> search(then));
    }
  }

  private Batch fromMemory() {
    List<News> news = recent.after(query.subject(), cursor);
    isCurrent = news.size() <= query.limit();
    news = isCurrent ? news : news.subList(0, query.limit());
    skipTo(isCurrent ? Cursor.endOf(recent.top()) : news.getLast().cursor());
    return new Batch(news, cursor, !isCurrent, false);
  }

  private void search(Consumer<Batch> then) {
    exchange.cancelTimer();
    Cursor from = cursor;
    validator.<Page>lookUp(
        exchange,
        (kept, reply) -> kept.about(query.subject(), from, query.order(), query.limit(), reply),
        exchange.guard(
            answer -> {
              switch (answer) {
                case Answer.Given<Page>(Page page) -> onPage(page, then);
                case Answer.Withheld<Page>(Unavailable why) -> withhold.accept(why);
              }
            }));
  }

  private void onPage(Page page, Consumer<Batch> then) {
    if (page.lacking() != null) {
      exchange.fail(Replies.pruned(page.lacking()));
      return;
    }
    if (page.next() != null) {
      cursor = page.next();
    } else if (query.order() == Order.NEWEST_FIRST) {
      cursor = new Cursor(page.kept().low(), 0);
    } else {
      skipTo(Cursor.endOf(page.kept().high()));
      isCurrent = recent.reaches(cursor) && recent.after(query.subject(), cursor).isEmpty();
    }
    List<News> news =
        page.items().stream().map(item -> new News(item.cursor(), item::receipt)).toList();
    then.accept(new Batch(news, cursor, page.next() != null, true));
  }

  private void skipTo(Cursor later) {
    cursor = later.compareTo(cursor) > 0 ? later : cursor;
  }
}

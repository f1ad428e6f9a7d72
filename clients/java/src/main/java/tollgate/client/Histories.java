package tollgate.client;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import tollgate.schema.History;
import tollgate.schema.Problem;

/** Reads a subject's receipts from several validators, so that no one of them can hide any. */
final class Histories {
  private interface Question {
    CompletableFuture<History> put(ValidatorApi validator, Place from, boolean mayWait);
  }

  private final Dispatch dispatch;
  private final ProvedCuts cuts;
  private final BusySubjects busy;

  /** Up to here, followers have had to read proofs. A wait for news would come before each. */
  private final AtomicLong provedHeight = new AtomicLong(-1);

  Histories(Dispatch dispatch) {
    this.dispatch = dispatch;
    this.cuts = new ProvedCuts(dispatch.threads().checker());
    this.busy = new BusySubjects(dispatch);
  }

  /** Where one validator's history ends, an archive's goes on. */
  CompletableFuture<History> before(Subject subject, String cursor, int limit) {
    return page(subject, cursor, limit)
        .thenCompose(
            page ->
                page.more() || isAtGenesis(page)
                    ? CompletableFuture.completedFuture(page)
                    : olderThan(page, subject));
  }

  /**
   * Each validator has its own idea of now, and of the oldest that is kept. So those become places
   * before any pages are compared.
   */
  CompletableFuture<History> after(Subject subject, String cursor, long waitMs) {
    if (cursor.equals(Leg.NOW)) {
      return dispatch
          .present()
          .height()
          .thenCompose(height -> news(subject, tallyAfter(Place.endOf(height)), waitMs));
    }
    return CompletableFuture.completedFuture(cursor)
        .thenApply(it -> Leg.after(it).from())
        .thenCompose(
            from ->
                from.equals(Place.START)
                    ? oldest(subject, waitMs)
                    : busy.after(subject, from, () -> news(subject, tallyAfter(from), waitMs)));
  }

  private CompletableFuture<History> oldest(Subject subject, long waitMs) {
    PageTally fromGenesis = tallyAfter(Place.endOf(0));
    return news(subject, fromGenesis, waitMs)
        .exceptionallyCompose(
            thrown -> firstKept(subject, fromGenesis.endsOfLack(), waitMs, thrown));
  }

  /** A validator may name a place that it does not keep, so each is tried once. */
  private CompletableFuture<History> firstKept(
      Subject subject, List<Place> starts, long waitMs, Throwable setback) {
    boolean isOver = starts.isEmpty() || starts.getFirst().equals(Place.END);
    if (isOver || !ApiException.problemOf(setback).needsArchive()) {
      return CompletableFuture.failedFuture(setback);
    }
    List<Place> later = starts.stream().filter(it -> !it.equals(starts.getFirst())).toList();
    // It is the reader's only sign of what was passed over, so no validator's word is taken.
    long lowest = starts.getFirst().height() + 1;
    return news(subject, tallyAfter(starts.getFirst()), waitMs)
        .thenApply(page -> new History(page.items(), page.cursor(), page.more(), lowest))
        .exceptionallyCompose(thrown -> firstKept(subject, later, waitMs, thrown));
  }

  private CompletableFuture<History> olderThan(History page, Subject subject) {
    return page(subject, page.cursor(), 1)
        .handle(
            (older, thrown) -> {
              boolean hasMore =
                  older == null
                      ? mayHaveMore(ApiException.problemOf(thrown))
                      : older.more() || !older.items().isEmpty() || endsHigherUp(older, page);
              long lowest = older == null ? page.retainedFromHeight() : older.retainedFromHeight();
              return new History(page.items(), page.cursor(), hasMore, lowest);
            });
  }

  /** Whether it has only led to another validator's end, past which a third may go on. */
  private static boolean endsHigherUp(History older, History page) {
    return !isAtGenesis(older) && !older.cursor().equals(page.cursor());
  }

  private static boolean isAtGenesis(History page) {
    return Place.OLDEST_FIRST.compare(Place.parse(page.cursor()), Place.FIRST) <= 0;
  }

  private static boolean mayHaveMore(Problem problem) {
    return !problem.needsArchive() || problem.reason().equals(Problem.GAP);
  }

  private CompletableFuture<History> page(Subject subject, String cursor, int limit) {
    Question older =
        (validator, from, _) ->
            validator
                .currentOrPast(from.height())
                .thenCompose(
                    _ ->
                        validator.history(
                            subject, from.equals(Place.END) ? "" : from.toString(), limit));
    return CompletableFuture.completedFuture(cursor)
        .thenApply(it -> new PageTally(Leg.before(it), dispatch.sample(), Math.max(1, limit)))
        .thenCompose(
            tally ->
                read(subject, tally, 0, older)
                    .thenCompose(page -> level(page, tally, subject, limit)));
  }

  /**
   * Each validator's newest page begins at its own height. If they differ, no honest one may have
   * searched just below the newest receipt, so all are asked again from there.
   */
  private CompletableFuture<History> level(
      History page, PageTally tally, Subject subject, int limit) {
    boolean isNewest = tally.leg().from().equals(Place.END);
    if (!isNewest || page.items().isEmpty() || tally.allBeginWith(page.items().getFirst())) {
      return CompletableFuture.completedFuture(page);
    }
    Place top = Place.of(page.items().getFirst());
    return page(subject, new Place(top.height(), top.index() + 1).toString(), limit);
  }

  private PageTally tallyAfter(Place from) {
    return new PageTally(new Leg(from, true), dispatch.sample(), History.ITEMS_MAX);
  }

  private CompletableFuture<History> news(Subject subject, PageTally tally, long waitMs) {
    long usefulMs = tally.leg().from().height() <= provedHeight.get() ? 0 : waitMs;
    long endNanos = dispatch.clock().nanos() + TimeUnit.MILLISECONDS.toNanos(usefulMs);
    return read(
        subject,
        tally,
        usefulMs,
        (validator, from, mayWait) -> {
          long leftMs = TimeUnit.NANOSECONDS.toMillis(endNanos - dispatch.clock().nanos());
          return validator.currentNews(subject, from, mayWait ? Math.max(0, leftMs) : 0);
        });
  }

  private CompletableFuture<History> read(
      Subject subject, PageTally tally, long waitMs, Question question) {
    Leg leg = tally.leg();
    long startNanos = dispatch.clock().nanos();
    Map<ValidatorApi, History> shown = new ConcurrentHashMap<>();
    Function<ValidatorApi, CompletableFuture<History>> ask =
        validator ->
            question
                .put(validator, leg.from(), true)
                .thenApply(page -> shown.computeIfAbsent(validator, _ -> page));
    Function<ValidatorApi, CompletableFuture<History>> prove =
        validator ->
            Optional.ofNullable(shown.remove(validator))
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> question.put(validator, leg.from(), false))
                .thenCompose(
                    it ->
                        new PageProof(cuts, validator, subject, leg, it)
                            .provedPart(dispatch.clock().nanos() - startNanos));
    return dispatch
        .onceCommitteeIsKnown(leg.isForward() || leg.from().equals(Place.END))
        .thenCompose(_ -> inquire(tally, waitMs, ask))
        .thenCompose(
            page ->
                tally.needsProof()
                    ? inquire(tally.ofProvedPages(), 0, prove).thenApply(it -> noted(it, leg))
                    : CompletableFuture.completedFuture(page));
  }

  private History noted(History proved, Leg leg) {
    if (leg.isForward() && proved.more()) {
      provedHeight.accumulateAndGet(Place.parse(proved.cursor()).height(), Math::max);
    }
    return proved;
  }

  private CompletableFuture<History> inquire(
      PageTally tally, long waitMs, Function<ValidatorApi, CompletableFuture<History>> ask) {
    return dispatch.read(
        List.of(),
        waitMs,
        validator ->
            ask.apply(validator)
                .exceptionallyCompose(thrown -> withEndOfLack(thrown, validator, tally.leg())),
        tally);
  }

  private static CompletableFuture<History> withEndOfLack(
      Throwable thrown, ValidatorApi validator, Leg leg) {
    Problem problem = ApiException.problemOf(thrown);
    if (!problem.needsArchive()) {
      return CompletableFuture.failedFuture(thrown);
    }
    return validator
        .claimedStatus()
        .thenApply(leg::endOfLack)
        .thenCompose(end -> CompletableFuture.failedFuture(new ApiException(problem, end)));
  }
}

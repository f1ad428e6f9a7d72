package tollgate.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import tollgate.schema.History;
import tollgate.schema.Problem;

/** Reads a subject's receipts from several validators, so that no one of them can hide any. */
final class Histories {
  private final Dispatch dispatch;

  Histories(Dispatch dispatch) {
    this.dispatch = dispatch;
  }

  /** Where one validator's history ends, an archive's goes on. */
  CompletableFuture<History> before(Subject subject, String cursor, int limit) {
    return page(subject, cursor, limit)
        .thenCompose(
            page ->
                page.more() || page.retainedFromHeight() <= 1
                    ? CompletableFuture.completedFuture(page)
                    : olderThan(page, subject));
  }

  CompletableFuture<History> after(Subject subject, String cursor, long waitMs) {
    if (cursor.equals(Leg.NOW)) {
      return news(subject, cursor, 0).thenCompose(now -> news(subject, now.cursor(), waitMs));
    }
    return news(subject, cursor, waitMs);
  }

  private CompletableFuture<History> olderThan(History page, Subject subject) {
    return page(subject, page.cursor(), 1)
        .handle(
            (older, thrown) -> {
              boolean hasMore =
                  older == null
                      ? mayHaveMore(ApiException.problemOf(thrown))
                      : older.more() || !older.items().isEmpty();
              long lowest = older == null ? page.retainedFromHeight() : older.retainedFromHeight();
              return new History(page.items(), page.cursor(), hasMore, lowest);
            });
  }

  private static boolean mayHaveMore(Problem problem) {
    return !problem.needsArchive() || problem.reason().equals(Problem.GAP);
  }

  private CompletableFuture<History> page(Subject subject, String cursor, int limit) {
    return CompletableFuture.completedFuture(cursor)
        .thenApply(Leg::before)
        .thenCompose(
            leg ->
                read(
                    leg,
                    0,
                    Math.max(1, limit),
                    validator -> validator.history(subject, cursor, limit)));
  }

  private CompletableFuture<History> news(Subject subject, String cursor, long waitMs) {
    long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(waitMs);
    Function<ValidatorApi, CompletableFuture<History>> question =
        validator -> {
          long leftMs = TimeUnit.NANOSECONDS.toMillis(endNanos - System.nanoTime());
          return validator.news(subject, cursor, Math.max(0, leftMs));
        };
    return CompletableFuture.completedFuture(cursor)
        .thenApply(Leg::after)
        .thenCompose(leg -> read(leg, waitMs, History.ITEMS_MAX, question));
  }

  private CompletableFuture<History> read(
      Leg leg,
      long waitMs,
      int limit,
      Function<ValidatorApi, CompletableFuture<History>> question) {
    long pastHeight = leg.isForward() ? Long.MAX_VALUE : leg.from().height();
    return dispatch
        .onceCommitteeIsKnown(pastHeight == Long.MAX_VALUE)
        .thenCompose(
            _ ->
                dispatch.read(
                    List.of(),
                    waitMs,
                    validator ->
                        validator
                            .currentOrPast(pastHeight)
                            .thenCompose(_ -> question.apply(validator)),
                    new PageTally(leg, dispatch.fewWitnesses(), limit)));
  }
}

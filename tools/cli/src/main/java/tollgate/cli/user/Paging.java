package tollgate.cli.user;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import tollgate.cli.Failure;
import tollgate.client.ApiException;
import tollgate.client.Client;
import tollgate.client.PageCursor;
import tollgate.client.Pages;
import tollgate.schema.Problem;

/**
 * One page of a list that successive commands read, all at the height of the first.
 *
 * @param option the one that takes the cursor
 */
record Paging(String option, Optional<PageCursor> cursor, long minHeight) {
  static Paging of(String option, Optional<String> cursor, long minHeight) {
    return new Paging(option, cursor.map(PageCursor::parse), minHeight);
  }

  Optional<String> place() {
    return cursor.map(PageCursor::place);
  }

  <T> CompletableFuture<T> read(
      Client client, Function<Pages, CompletableFuture<T>> read, Predicate<T> hasMore) {
    if (cursor.isEmpty()) {
      return client.firstPage(minHeight, read, hasMore);
    }
    if (cursor.get().height().orElse(minHeight) < minHeight) {
      throw Failure.usage("the height in " + option + " is below --min-height");
    }
    return read.apply(cursor.get().pages(client, minHeight))
        .exceptionallyCompose(thrown -> CompletableFuture.failedFuture(explained(thrown)));
  }

  private Throwable explained(Throwable thrown) {
    Problem problem = ApiException.problemOf(thrown);
    if (!problem.reason().equals(Problem.HEIGHT_GONE)) {
      return thrown;
    }
    String remedy =
        "the validators do not hold the height of the earlier pages. Start again without %1$s. To go on at the newest height, where pages may not add up, give %1$s %2$s"
            .formatted(option, place().orElseThrow());
    return new ApiException(new Problem(problem.code(), problem.reason(), remedy));
  }
}

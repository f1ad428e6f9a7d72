package tollgate.client;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import tollgate.schema.ErrorCode;
import tollgate.schema.Problem;

/**
 * Carries one read to its answer. It asks the next validator whenever one fails or is slow, each at
 * most once, and takes the first answer. Each that has pruned the answer brings two more, so an
 * archive is found in a few round trips.
 */
final class Inquiry<T> implements Dispatch.Job {
  /** "Not here" proves nothing however many say it, so a few are as good as all. */
  private static final int DENIALS_MAX = 3;

  private final Dispatch dispatch;
  private final Itinerary itinerary;
  private final long waitMs;
  private final Function<Peer, CompletableFuture<T>> ask;
  private final CompletableFuture<T> result;
  private Problem bestProblem = new Problem(ErrorCode.UNREACHABLE, "timed out");
  private int asked;
  private int failed;
  private int denials;

  Inquiry(
      Dispatch dispatch,
      Itinerary itinerary,
      long waitMs,
      Function<Peer, CompletableFuture<T>> ask,
      CompletableFuture<T> result) {
    this.dispatch = dispatch;
    this.itinerary = itinerary;
    this.waitMs = waitMs;
    this.ask = ask;
    this.result = result;
  }

  void start() {
    dispatch.onOpened(this);
    askNext(dispatch.options().silenceMs());
  }

  @Override
  public void giveUp() {
    dispatch.onClosed(this);
    result.completeExceptionally(new ApiException(bestProblem));
  }

  private void askNext(long patienceMs) {
    Optional<Peer> next = result.isDone() ? Optional.empty() : itinerary.next();
    if (next.isEmpty()) {
      return;
    }
    Peer peer = next.get();
    int number = ++asked;
    ask.apply(peer)
        .whenCompleteAsync(
            (value, thrown) -> {
              if (thrown == null) {
                onAnswer(peer, value);
              } else {
                onProblem(peer, ApiException.problemOf(thrown));
              }
            },
            dispatch.threads()::onLoop);
    Runnable hedge =
        () -> {
          if (asked == number) {
            itinerary.doubtRegionOf(peer);
            askNext(waitMs + 2 * patienceMs);
          }
        };
    dispatch.threads().loop().schedule(hedge, patienceMs, TimeUnit.MILLISECONDS);
  }

  private void onAnswer(Peer peer, T value) {
    if (itinerary.wantsArchive()) {
      peer.markAsArchive();
    }
    dispatch.onClosed(this);
    result.complete(value);
  }

  private void onProblem(Peer peer, Problem problem) {
    failed++;
    // To wait in vain at every validator in turn would take far too long.
    boolean needsArchive =
        waitMs == 0 ? problem.needsArchive() : problem.code() == ErrorCode.PRUNED;
    boolean isDenial = !peer.judgeBy(problem) && !needsArchive;
    denials += isDenial ? 1 : 0;
    // One that has a gap says more than one that has only the present.
    boolean saysMore = needsArchive && denials == 0 && !bestProblem.reason().equals(Problem.GAP);
    if (isDenial || saysMore || bestProblem.code() == ErrorCode.UNREACHABLE) {
      bestProblem = problem;
    }
    if (needsArchive) {
      itinerary.preferArchives();
      askNext(dispatch.options().silenceMs());
    }
    boolean isDenied = denials >= Math.min(DENIALS_MAX, dispatch.witnessesMin());
    if (!isDenied) {
      askNext(dispatch.options().silenceMs());
    }
    if (isDenied || failed == asked) {
      giveUp();
    }
  }
}

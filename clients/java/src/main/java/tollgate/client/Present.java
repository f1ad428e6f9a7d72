package tollgate.client;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import tollgate.protocol.Checkpoint;
import tollgate.schema.ErrorCode;
import tollgate.schema.NetworkFile;
import tollgate.schema.Problem;

/**
 * Keeps a client's roster up to date. The word of several validators is worth something only if
 * they are today's committee, and a fresh checkpoint shows that: an epoch that has ended certifies
 * none. Only the loop may use it.
 */
final class Present {
  private static final long WATCH_MS = 10_000;
  private static final long SURVEY_MS = 1_000;
  private static final long FOLLOW_MS = 5_000;
  private static final long RETRY_MS = 100;
  private static final Problem UNANSWERED =
      new Problem(ErrorCode.UNREACHABLE, "no validator shows handovers");

  private final Dispatch dispatch;
  private final Epochs epochs;
  private @Nullable CompletableFuture<Checkpoint> confirming;
  private @Nullable CompletableFuture<Checkpoint> recent;
  private long recentNanos;

  Present(Dispatch dispatch) {
    this.dispatch = dispatch;
    this.epochs = dispatch.threads().epochs();
  }

  /** An idle client must hear of new validators while it still knows one that runs. */
  void watch() {
    dispatch.after(
        WATCH_MS,
        () -> {
          dispatch.itinerary(List.of()).next().ifPresent(Peer::askForHandovers);
          watch();
        });
  }

  /** A fresh checkpoint, after every validator has been asked for handovers. */
  CompletableFuture<Checkpoint> confirm() {
    if (confirming == null || confirming.isDone()) {
      confirming =
          survey(SURVEY_MS)
              .thenCompose(
                  _ -> dispatch.read(List.of(), 0, ValidatorApi::fresh, Agreement.ofOne()));
    }
    return confirming;
  }

  /**
   * A checkpoint that was the latest a short while ago. It seldom takes a request. This machine's
   * clock may be ahead, so if it seems old, it takes a quorum's word that no epoch has followed.
   */
  CompletableFuture<Checkpoint> recent() {
    long ageMs = TimeUnit.NANOSECONDS.toMillis(dispatch.clock().nanos() - recentNanos);
    if (recent == null
        || recent.isCompletedExceptionally()
        || ageMs > ValidatorApi.BALANCE_AGE_MS_MAX) {
      recent =
          latestOf(() -> 1)
              .thenCompose(
                  first ->
                      ValidatorApi.isRecent(first, dispatch.clock())
                          ? CompletableFuture.completedFuture(first)
                          : latestOf(dispatch.roster()::quorum));
      recentNanos = dispatch.clock().nanos();
    }
    return recent;
  }

  /** A height that has been reached, and that no one liar has chosen. Any thread may ask. */
  CompletableFuture<Long> height() {
    return dispatch
        .onceCommitteeIsKnown(true)
        .thenCompose(_ -> latestOf(dispatch.sample()))
        .thenApply(Checkpoint::height);
  }

  /** The network with every handover that any of its validators shows. Any thread may ask. */
  CompletableFuture<NetworkFile> follow() {
    CompletableFuture<NetworkFile> result = new CompletableFuture<>();
    dispatch.open(
        new Dispatch.Job() {
          @Override
          public void start() {
            var _ =
                follow(dispatch.clock().nanos() + TimeUnit.MILLISECONDS.toNanos(FOLLOW_MS))
                    .thenAccept(result::complete)
                    .whenComplete((_, _) -> giveUp());
          }

          @Override
          public void giveUp() {
            dispatch.onClosed(this);
            result.completeExceptionally(new ApiException(UNANSWERED));
          }
        });
    return result;
  }

  private CompletableFuture<NetworkFile> follow(long deadlineNanos) {
    long known = epochs.network().currentEpoch();
    return survey(FOLLOW_MS)
        .thenComposeAsync(
            hasAnswer -> {
              if (hasAnswer && epochs.network().currentEpoch() == known) {
                return CompletableFuture.completedFuture(epochs.network());
              }
              // At a handover, every validator's API is down for the same moment.
              if (hasAnswer || dispatch.clock().nanos() - deadlineNanos < 0) {
                return follow(deadlineNanos);
              }
              throw new ApiException(UNANSWERED);
            },
            task -> dispatch.after(RETRY_MS, task));
  }

  private CompletableFuture<Boolean> survey(long limitMs) {
    return epochs.askAll(
        dispatch.roster().peers().stream().map(Peer::line).toList(),
        dispatch.threads().completeAfter(limitMs, new CompletableFuture<>()));
  }

  /** The highest that so many validators show. */
  private CompletableFuture<Checkpoint> latestOf(Witnesses witnesses) {
    BinaryOperator<Checkpoint> higher =
        BinaryOperator.maxBy(Comparator.comparingLong(Checkpoint::height));
    return dispatch.read(
        List.of(), 0, ValidatorApi::latest, new Agreement<>(witnesses, _ -> true, higher));
  }
}

package tollgate.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.client.http.Call;
import tollgate.client.http.Response;
import tollgate.codec.MalformedException;
import tollgate.crypto.Committee;
import tollgate.protocol.Handover;
import tollgate.schema.ErrorCode;
import tollgate.schema.NetworkFile;

/** Follows a network's handovers. Any thread may use it, and only the checker changes it. */
final class Epochs {
  private final Executor checker;
  private final Consumer<NetworkFile> onChange;
  private volatile NetworkFile network;
  private @Nullable Committee committee;

  Epochs(NetworkFile network, Executor checker, Consumer<NetworkFile> onChange) {
    this.network = network;
    this.checker = checker;
    this.onChange = onChange;
  }

  /** With every handover that has been shown. */
  NetworkFile network() {
    return network;
  }

  /** The latest known. It is made on first use, since that loads native code. */
  synchronized Committee committee() {
    if (committee == null) {
      committee = network.newCommittee();
    }
    return committee;
  }

  /**
   * Checks an answer. Votes that do not hold may be those of a committee that we have yet to hear
   * of, so the answer is false only once its sender has shown no such committee.
   *
   * @param here the caller's thread, on which the check may be made again
   */
  <T> CompletableFuture<T> checked(Line sender, Supplier<T> check, Executor here) {
    NetworkFile known = network;
    try {
      return CompletableFuture.completedFuture(check.get());
    } catch (ApiException doubt) {
      if (ApiException.problemOf(doubt).code() != ErrorCode.FALSE_ANSWER) {
        throw doubt;
      }
      return ask(sender)
          .thenApplyAsync(
              _ -> {
                if (network.currentEpoch() == known.currentEpoch()) {
                  throw doubt;
                }
                return check.get();
              },
              here);
    }
  }

  /** Takes all the handovers that one validator shows, and says whether it has such a list. */
  CompletableFuture<Boolean> ask(Line validator) {
    long known = network.currentEpoch();
    return validator
        .read(Call.get("/v1/handovers?afterEpoch=" + known), 0)
        .thenApplyAsync(this::take, checker)
        .thenCompose(
            isList ->
                isList && network.currentEpoch() > known
                    ? ask(validator)
                    : CompletableFuture.completedFuture(isList));
  }

  /** Asks them all, until one has news or {@code over} completes, and says whether any answered. */
  CompletableFuture<Boolean> askAll(List<Line> validators, CompletableFuture<Boolean> over) {
    long known = network.currentEpoch();
    AtomicBoolean hasAnswer = new AtomicBoolean();
    Consumer<Boolean> onAnswer =
        isList -> {
          hasAnswer.compareAndSet(false, isList);
          if (isList && network.currentEpoch() > known) {
            over.complete(true);
          }
        };
    CompletableFuture.allOf(
            validators.stream()
                .map(each -> ask(each).thenAccept(onAnswer))
                .toArray(CompletableFuture[]::new))
        .whenComplete((_, _) -> over.complete(true));
    return over.thenApply(_ -> hasAnswer.get());
  }

  private boolean take(Response response) {
    NetworkFile later;
    try {
      if (!response.isOk()) {
        return false;
      }
      later = network.following(Handover.listFrom(response.body().array()));
    } catch (MalformedException _) {
      return false;
    }
    if (later.currentEpoch() > network.currentEpoch()) {
      onChange.accept(later);
      adopt(later);
    }
    return true;
  }

  private synchronized void adopt(NetworkFile later) {
    network = later;
    committee = null;
  }
}

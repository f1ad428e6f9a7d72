package tollgate.client;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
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
import tollgate.schema.Lineage;
import tollgate.schema.NetworkFile;

/** Follows a network's handovers. Any thread may use it, and only the checker changes it. */
final class Epochs {
  private final Executor checker;
  private final Consumer<NetworkFile> onChange;

  /** The validators that have been asked to explain their votes. Any news ends every wait. */
  private final Map<Line, CompletableFuture<Boolean>> questions = new ConcurrentHashMap<>();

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
   * of, so the answer is false only once its sender has shown no such committee. Its other answers
   * wait for that one request, and those that then fail share the next.
   *
   * @param here the caller's thread, on which the check may be made again
   */
  <T> CompletableFuture<T> checked(Line sender, Supplier<T> check, Executor here) {
    CompletableFuture<Boolean> earlier = questions.get(sender);
    return earlier == null
        ? checkedNow(sender, check, here)
        : earlier
            .exceptionally(_ -> false)
            .thenComposeAsync(_ -> checkedNow(sender, check, here), here);
  }

  /** Any question that is open by now was put after the answer came, so its reply is not stale. */
  private <T> CompletableFuture<T> checkedNow(Line sender, Supplier<T> check, Executor here) {
    long known = network.currentEpoch();
    try {
      return CompletableFuture.completedFuture(check.get());
    } catch (ApiException doubt) {
      if (ApiException.problemOf(doubt).code() != ErrorCode.FALSE_ANSWER) {
        throw doubt;
      }
      return question(sender)
          .thenComposeAsync(
              isNews ->
                  isNews || network.currentEpoch() > known
                      ? checkedNow(sender, check, here)
                      : CompletableFuture.failedFuture(doubt),
              here);
    }
  }

  /** Completes with true if news cuts it short, and else once the validator has had its say. */
  private CompletableFuture<Boolean> question(Line validator) {
    CompletableFuture<Boolean> own = new CompletableFuture<>();
    CompletableFuture<Boolean> open = questions.putIfAbsent(validator, own);
    if (open != null) {
      return open;
    }
    var _ =
        ask(validator)
            .whenComplete((_, _) -> questions.remove(validator, own))
            .handle(
                (_, thrown) ->
                    thrown == null ? own.complete(false) : own.completeExceptionally(thrown));
    return own;
  }

  /** Takes all the handovers that one validator shows, and says whether it has such a list. */
  CompletableFuture<Boolean> ask(Line validator) {
    long known = network.currentEpoch();
    return validator
        .read(Call.get("/v1/handovers?afterEpoch=" + known), 0)
        // A page that another has overtaken is asked for again, which is cheaper than to decode it.
        .thenApplyAsync(page -> network.currentEpoch() > known || take(page), checker)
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
    Lineage later;
    if (!response.isOk()) {
      throw new ApiException(ApiException.problemOf(response));
    }
    try {
      later =
          new Lineage(network, committee()).following(Handover.listFrom(response.body().array()));
    } catch (MalformedException _) {
      return false;
    }
    if (later.epochsSince(network) > 0) {
      onChange.accept(later.network());
      adopt(later);
      questions.forEach(
          (validator, question) -> {
            questions.remove(validator, question);
            question.complete(true);
          });
    }
    return true;
  }

  private synchronized void adopt(Lineage later) {
    committee = later.committee();
    network = later.network();
  }
}

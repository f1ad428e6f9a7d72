package tollgate.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import tollgate.codec.Recent;
import tollgate.kernel.Data;
import tollgate.kernel.Notation;
import tollgate.protocol.Deployment;
import tollgate.protocol.Import;
import tollgate.protocol.Name;
import tollgate.prover.Unproved;
import tollgate.schema.ErrorCode;
import tollgate.schema.Problem;

/**
 * One client's verdicts on the contracts that it calls. Each stands until their code can change.
 */
final class Reviews {
  private static final int NAMES_MAX = 1 << 16;

  /** So long stands a refusal, or a verdict on code that can be replaced with no notice. */
  private static final long BRIEF_MS = 1000;

  private record Verdict(Optional<Unproved> objection, long untilMs) {}

  private final Client client;
  private final Lookups network;
  private final Recent<String, CompletableFuture<Verdict>> verdicts = new Recent<>(NAMES_MAX);

  Reviews(Client client) {
    this.client = client;
    this.network = new Lookups(client, 0, ApiException::new);
  }

  /** Why it must not be sent, if so. The future never fails. */
  CompletableFuture<Optional<Problem>> objectionTo(Deployment deployment) {
    CompletableFuture<Optional<Unproved>> first = completedFuture(Optional.empty());
    // Past its window, it is only being asked after.
    if (System.currentTimeMillis() <= deployment.window().untilMs()) {
      for (Import wanted : deployment.intent().imports()) {
        first = first.thenCombine(objectionTo(wanted, Map.of()), (a, b) -> a.or(() -> b));
      }
    }
    return first
        .thenApply(found -> found.map(Reviews::problemOf))
        .exceptionally(thrown -> Optional.of(ApiException.problemOf(thrown)));
  }

  /** Asks only about names that are not already known. */
  CompletableFuture<Optional<Unproved>> objectionTo(Import wanted, Map<Name, Published> known) {
    return verdictOn(wanted, () -> review(wanted, known)).thenApply(Verdict::objection);
  }

  private synchronized CompletableFuture<Verdict> verdictOn(
      Import wanted, Supplier<Verdict> review) {
    String key = "" + wanted.pin() + wanted.name().publisher() + wanted.name().label();
    CompletableFuture<Verdict> verdict = verdicts.get(key);
    if (verdict == null
        || verdict.isCompletedExceptionally()
        || (verdict.isDone() && verdict.resultNow().untilMs() < System.currentTimeMillis())) {
      verdict = CompletableFuture.supplyAsync(review, Callbacks::run);
      verdicts.put(key, verdict);
    }
    return verdict;
  }

  private Verdict review(Import wanted, Map<Name, Published> known) {
    long askedMs = System.currentTimeMillis();
    Callees callees = Callees.of(List.of(wanted), known, network);
    boolean hasRun = false;
    if (!callees.missing().isEmpty()) {
      // It may be on its way. Once it has run, a name that it lacks has gone, and takes no money.
      long waitMs = Math.min(client.options().patienceMs() / 2, Client.WAIT_MS_MAX);
      var proof = network.ifKept(client.receipt(wanted.pin(), waitMs));
      hasRun = proof.isPresent();
      if (hasRun) {
        callees = Callees.of(List.of(wanted), known, network.from(proof.get().receipt().height()));
      }
    }
    Optional<Unproved> objection =
        callees.objections(hasRun, label -> Notation.of(new Data.Text(label))).stream().findFirst();
    long untilMs =
        objection.isPresent() || !callees.missing().isEmpty()
            ? 0
            : callees.reached().values().stream()
                .mapToLong(it -> it.standsUntilMs(askedMs))
                .min()
                .orElse(0);
    return new Verdict(objection, Math.max(untilMs, System.currentTimeMillis() + BRIEF_MS));
  }

  private static Problem problemOf(Unproved why) {
    return new Problem(
        ErrorCode.NOT_ADMITTED,
        why.code(),
        "it was not sent, since it can reach %s. To send it all the same, use submitAllowingFaults"
            .formatted(why.message()));
  }
}

package tollgate.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import tollgate.codec.Recent;
import tollgate.kernel.Data;
import tollgate.kernel.Notation;
import tollgate.kernel.Program;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Deployment;
import tollgate.protocol.Import;
import tollgate.protocol.Name;
import tollgate.protocol.Receipt;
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

  /** Between two looks at a deployment that is queued, or that was withheld. */
  private static final long PAUSE_MS = 250;

  /**
   * What stands against calls to a name.
   *
   * @param beyond what stands even against one that {@linkplain Callees#bringsNoMoney brings no
   *     money}
   * @param isFinal whether no upgrade can change it
   */
  private record Verdict(
      Optional<Unproved> objection, Optional<Unproved> beyond, long untilMs, boolean isFinal) {
    Optional<Unproved> against(Supplier<Optional<Program>> program) {
      return objection.isPresent() && program.get().filter(Callees::bringsNoMoney).isPresent()
          ? beyond
          : objection;
    }
  }

  private final Client client;
  private final Lookups network;
  private final Recent<String, CompletableFuture<Verdict>> verdicts = new Recent<>(NAMES_MAX);

  Reviews(Client client) {
    this.client = client;
    this.network = new Lookups(client, 0, ApiException::new);
  }

  /** Why it must not be sent, if so. The future never fails. */
  CompletableFuture<Optional<Problem>> objectionTo(Deployment deployment) {
    if (deployment.intent().imports().isEmpty()) {
      return completedFuture(Optional.empty());
    }
    // Past its window it is only being asked after.
    return client
        .hasClosed(deployment)
        .thenCompose(isPast -> isPast ? completedFuture(Optional.empty()) : review(deployment));
  }

  private CompletableFuture<Optional<Problem>> review(Deployment deployment) {
    CompletableFuture<Optional<Unproved>> first = completedFuture(Optional.empty());
    for (Import wanted : deployment.intent().imports()) {
      first =
          first.thenCombine(
              verdictOn(wanted, () -> review(wanted, Map.of())),
              (a, b) -> a.or(() -> b.against(() -> programOf(deployment))));
    }
    return first
        .thenApply(found -> found.map(Reviews::problemOf))
        .exceptionally(thrown -> Optional.of(ApiException.problemOf(thrown)));
  }

  private static Optional<Program> programOf(Deployment deployment) {
    return deployment.programBytes().flatMap(Published::checked).map(VerifiedProgram::program);
  }

  /** One that will always hold. It asks only about names that are not already known. */
  CompletableFuture<Optional<Unproved>> finalObjectionTo(
      Import wanted, Map<Name, Published> known, Program call) {
    return verdictOn(wanted, () -> review(wanted, known))
        .thenApply(
            verdict ->
                verdict
                    .against(() -> Optional.of(call))
                    .filter(it -> verdict.isFinal() && !it.code().equals(Unproved.UNCHECKED)));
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
    long deadlineMs = askedMs + Math.min(client.options().patienceMs() / 2, Client.WAIT_MS_MAX);
    // It may be on its way, or queued. Once it has run, a name that it lacks has gone.
    while (!callees.missing().isEmpty() && !hasRun) {
      long waitMs = Math.max(PAUSE_MS, deadlineMs - System.currentTimeMillis());
      var proof = network.ifKept(client.receipt(wanted.pin(), waitMs));
      if (proof.isEmpty()) {
        break;
      }
      Receipt receipt = proof.get().receipt();
      hasRun = receipt.status() != Receipt.Status.RUNNING;
      if (!hasRun) {
        if (System.currentTimeMillis() >= deadlineMs) {
          break;
        }
        pause().join();
      }
      callees = Callees.of(List.of(wanted), known, network.from(receipt.height()));
    }
    Optional<Unproved> objection = firstObjection(callees, hasRun);
    long standsUntilMs =
        callees.reached().values().stream()
            .mapToLong(it -> it.standsUntilMs(askedMs))
            .min()
            .orElse(0);
    long untilMs = objection.isPresent() || !callees.missing().isEmpty() ? 0 : standsUntilMs;
    return new Verdict(
        objection,
        firstObjection(callees.beyond(wanted.name()), hasRun),
        Math.max(untilMs, System.currentTimeMillis() + BRIEF_MS),
        standsUntilMs == Long.MAX_VALUE);
  }

  private static Optional<Unproved> firstObjection(Callees callees, boolean hasRun) {
    return callees.objections(hasRun, label -> Notation.of(new Data.Text(label))).stream()
        .findFirst();
  }

  static CompletableFuture<Void> pause() {
    return CompletableFuture.runAsync(
        () -> {}, CompletableFuture.delayedExecutor(PAUSE_MS, MILLISECONDS, Callbacks::run));
  }

  private static Problem problemOf(Unproved why) {
    return new Problem(
        ErrorCode.NOT_ADMITTED,
        why.code(),
        "it is withheld, since it can reach %s. To send it all the same, use submitAllowingFaults"
            .formatted(why.message()));
  }
}

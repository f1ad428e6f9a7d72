package tollgate.client;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import tollgate.codec.Hash;
import tollgate.kernel.Position;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Admitted;
import tollgate.protocol.Deployment;
import tollgate.protocol.Effects;
import tollgate.protocol.Import;
import tollgate.protocol.Receipt;
import tollgate.protocol.Verdict;
import tollgate.prover.Inspection;
import tollgate.schema.ErrorCode;
import tollgate.schema.Problem;

/**
 * Makes a dry run of a program that may meet a toll which no type shows, until one with the same
 * imports has passed.
 */
public final class TollTrials {
  public static final String REASON = "toll-unknown";

  /** How the machine words an offer that is too low, under rules 4 and under rules 3. */
  private static final List<String> UNDERPAID =
      List.of("and the offer is", "higher toll", "was reserved");

  /** Validators that are too few or too busy for a dry run may still take the deployment. */
  private static final long WAIT_MS = 5_000;

  private static final int KEPT_MAX = 4_096;

  private record Linked(Hash program, List<Import> imports) {}

  /** It may be neither a pass nor a shortfall. */
  private record Outcome(boolean hasPassed, Optional<String> shortfall) {
    static final Outcome UNTOLD = new Outcome(false, Optional.empty());

    static Outcome of(Receipt foretold) {
      Optional<String> shortfall =
          foretold.effects().faults().stream()
              .filter(TollTrials::isShortfall)
              .map(Effects.Fault::message)
              .findFirst();
      return new Outcome(
          shortfall.isEmpty() && foretold.status() == Receipt.Status.EXECUTED, shortfall);
    }
  }

  private final Client client;
  private final Map<Hash, Boolean> tradesNames = new ConcurrentHashMap<>();
  private final Map<Linked, CompletableFuture<Outcome>> trials = new ConcurrentHashMap<>();

  TollTrials(Client client) {
    this.client = client;
  }

  public static boolean isShortfall(Effects.Fault fault) {
    return UNDERPAID.stream().anyMatch(fault.message()::contains);
  }

  /** False too if it carries no valid program, which validators will say. */
  boolean isNeeded(Deployment deployment) {
    if (tradesNames.size() + trials.size() > KEPT_MAX) {
      tradesNames.clear();
      trials.clear();
    }
    return Boolean.TRUE.equals(
        tradesNames.computeIfAbsent(
            deployment.intent().program(),
            _ ->
                Admitted.program(deployment) instanceof Verdict.Valid(VerifiedProgram program)
                    ? Inspection.mayBeUnderpaid(program)
                    : null));
  }

  /** Why it should not be sent. A burst of one program's calls waits for one dry run. */
  CompletableFuture<Optional<Problem>> objectionTo(Deployment deployment) {
    Linked linked = new Linked(deployment.intent().program(), deployment.intent().imports());
    CompletableFuture<Outcome> shared = trials.computeIfAbsent(linked, _ -> trialOf(deployment));
    return shared
        .thenCompose(
            outcome -> {
              if (!outcome.hasPassed()) {
                trials.remove(linked, shared);
              }
              // That may have been another's.
              return outcome.shortfall().isPresent() ? trialOf(deployment) : shared;
            })
        .thenCompose(
            outcome -> unlessItHasRun(deployment, outcome.shortfall().map(TollTrials::unsent)));
  }

  private CompletableFuture<Optional<Problem>> unlessItHasRun(
      Deployment deployment, Optional<Problem> why) {
    return why.isEmpty()
        ? CompletableFuture.completedFuture(why)
        : client
            .receipt(deployment.id(), 0)
            .handle((receipt, _) -> why.filter(_ -> receipt == null));
  }

  private CompletableFuture<Outcome> trialOf(Deployment deployment) {
    return client
        .borneOut(validator -> validator.dryRun(deployment), Outcome::of)
        .thenApply(Outcome::of)
        .thenCompose(
            it -> it.hasPassed() ? byItsImports(deployment) : CompletableFuture.completedFuture(it))
        .exceptionally(_ -> Outcome.UNTOLD)
        .completeOnTimeout(Outcome.UNTOLD, WAIT_MS, TimeUnit.MILLISECONDS);
  }

  /** A dry run fires no timer, and release 0.3.0 built programs that offer nothing there. */
  private CompletableFuture<Outcome> byItsImports(Deployment deployment) {
    var names =
        deployment.intent().imports().stream().map(it -> client.published(it.name())).toList();
    return CompletableFuture.allOf(names.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> {
              var imported = names.stream().flatMap(it -> it.join().program().stream()).toList();
              Optional<String> why =
                  underpaidSend(Admitted.program(deployment).orThrow(), imported);
              return new Outcome(why.isEmpty(), why);
            });
  }

  /** How a program offers too little for a name that its imports would hand it, in words. */
  public static Optional<String> underpaidSend(
      VerifiedProgram program, List<VerifiedProgram> imported) {
    return Inspection.underpaidSend(program, imported).stream()
        .mapToObj(
            at ->
                "the send in line "
                    + Position.line(at)
                    + " offers less than the toll of the name that it gets")
        .findFirst();
  }

  private static Problem unsent(String shortfall) {
    return new Problem(
        ErrorCode.BAD_REQUEST, REASON, "it was not sent, since it would fall short: " + shortfall);
  }
}

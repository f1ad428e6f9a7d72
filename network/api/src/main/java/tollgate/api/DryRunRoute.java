package tollgate.api;

import java.util.Optional;
import tollgate.api.http.Exchange;
import tollgate.api.http.Request;
import tollgate.api.http.Router;
import tollgate.crypto.Domain;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Admitted;
import tollgate.protocol.Authorized;
import tollgate.protocol.Call;
import tollgate.protocol.Deployment;
import tollgate.protocol.Invalid;
import tollgate.protocol.Receipt;
import tollgate.protocol.Verdict;
import tollgate.schema.ErrorCode;
import tollgate.schema.Problem;
import tollgate.schema.Shapes;
import tollgate.state.Ledger;
import tollgate.validator.door.LaterRules;

/** Foresees a deployment's receipt. It is excused only from its signatures. */
final class DryRunRoute {
  private static final LedgerReads.Cost COST = new LedgerReads.Cost(5_000, 1 << 20);

  private sealed interface Outcome {}

  private record Foreseen(Receipt receipt) implements Outcome {}

  private record Refused(Problem problem) implements Outcome {}

  private final LedgerReads reads;
  private final Domain network;

  DryRunRoute(LedgerReads reads, Domain network) {
    this.reads = reads;
    this.network = network;
  }

  void addTo(Router router) {
    router.post("/v1/dry-runs", this::dryRun);
  }

  private void dryRun(Request request, Exchange exchange) {
    reads.read(
        request,
        exchange,
        COST,
        () -> {
          Verdict<Deployment> read =
              Deployment.read(Replies.bytesIn(request, exchange, "deployment"))
                  .then(deployment -> Authorized.checkUnsigned(deployment, network));
          return ledger ->
              switch (read) {
                case Verdict.Rejected<Deployment>(Invalid why) -> new Refused(Problem.of(why));
                case Verdict.Valid<Deployment>(Deployment valid) -> tryOut(valid, ledger);
              };
        },
        reading -> replyWith(reading.value(), request, exchange));
  }

  private static Outcome tryOut(Deployment deployment, Ledger ledger) {
    if (deployment.window().untilMs() < ledger.checkpoint().timeMs()) {
      // Not expired, which would say that it never ran.
      return new Refused(
          new Problem(
              ErrorCode.NOT_ADMITTED,
              "window-closed",
              "its window has closed, so it cannot run now. Look up its id to learn whether it has"));
    }
    Optional<Problem> notYet =
        LaterRules.neededBy(deployment, ledger.rules())
            .map(why -> Replies.problemOf(why, ErrorCode.NOT_ADMITTED));
    if (notYet.isPresent()) {
      return new Refused(notYet.get());
    }
    Optional<VerifiedProgram> known = ledger.program(deployment.programHash());
    if (known.isEmpty() && deployment.programBytes().isEmpty()) {
      return new Refused(new Problem(ErrorCode.NEEDS_PROGRAM, "attach the program's bytes"));
    }
    Verdict<Call> call =
        known
            .<Verdict<VerifiedProgram>>map(Verdict.Valid::new)
            .orElseGet(() -> Admitted.program(deployment))
            .then(ledger.rules()::admit)
            .then(program -> Call.of(deployment.intent(), program));
    return switch (call) {
      case Verdict.Rejected<Call>(Invalid why) -> new Refused(Problem.of(why));
      case Verdict.Valid<Call>(Call fits) -> new Foreseen(ledger.dryRun(fits));
    };
  }

  private static void replyWith(Outcome outcome, Request request, Exchange exchange) {
    switch (outcome) {
      case Refused(Problem problem) -> exchange.fail(problem);
      case Foreseen(Receipt receipt) ->
          Replies.reply(
              request,
              exchange,
              Weights.of(receipt),
              receipt::encode,
              () -> Shapes.ofDryRun(receipt));
    }
  }
}

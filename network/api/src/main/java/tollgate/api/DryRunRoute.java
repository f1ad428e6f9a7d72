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
import tollgate.validator.CodeQuery;
import tollgate.validator.door.LaterRules;

/** Foresees a new deployment's receipt. It is excused only from its signatures. */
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
          return (CodeQuery<Ledger, Outcome>)
              ledger ->
                  switch (read) {
                    case Verdict.Rejected<Deployment>(Invalid why) -> new Refused(Problem.of(why));
                    case Verdict.Valid<Deployment>(Deployment valid) -> tryOut(valid, ledger);
                  };
        },
        reading -> replyWith(reading.value(), request, exchange));
  }

  private static Outcome tryOut(Deployment deployment, Ledger ledger) {
    Optional<Problem> notNow =
        whyNotNew(deployment, ledger)
            .or(
                () ->
                    LaterRules.neededBy(deployment, ledger.rules())
                        .map(why -> Replies.problemOf(why, ErrorCode.NOT_ADMITTED)));
    if (notNow.isPresent()) {
      return new Refused(notNow.get());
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
      case Verdict.Valid<Call>(Call fits) ->
          LaterRules.neededBy(deployment, fits, ledger.wideFormulasFromMs())
              .<Outcome>map(why -> new Refused(Replies.problemOf(why, ErrorCode.NOT_ADMITTED)))
              .orElseGet(() -> new Foreseen(ledger.dryRun(fits)));
    };
  }

  /**
   * Of an id that the ledger has had, or may have had, a foreseen refusal would invite a second
   * payment, and so would {@code expired}.
   */
  static Optional<Problem> whyNotNew(Deployment deployment, Ledger ledger) {
    if (ledger.isDelayed(deployment.id())) {
      return lookItUp("delayed", "it has already been sent, and waits in the ledger for its turn");
    }
    if (ledger.isJudged(deployment)) {
      return lookItUp(
          "judged", "it has already been accepted or refused, and an id is judged once");
    }
    if (deployment.window().untilMs() < ledger.checkpoint().timeMs()) {
      return lookItUp("window-closed", "its window has closed, and it may have run");
    }
    return Optional.empty();
  }

  private static Optional<Problem> lookItUp(String reason, String why) {
    return Optional.of(
        new Problem(ErrorCode.NOT_ADMITTED, reason, why + ". Look up its id for the receipt"));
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

package tollgate.cli.user;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.client.ApiException;
import tollgate.client.Client;
import tollgate.codec.Hash;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Receipt;
import tollgate.schema.ErrorCode;
import tollgate.schema.Problem;

@Command(
    name = "receipt",
    description = "Finds out what became of a deployment, who signed it and what it called.",
    footer = "Exits with 1 if it was refused or faulted, or still runs after --wait.")
final class ReceiptCommand implements Action {
  private static final long PAUSE_MS = 200;
  private static final long LAST_ANSWER_MS = 3_000;

  @Parameters(paramLabel = "ID", description = "The deployment's id.")
  String id;

  @Option(names = "--wait", description = "Wait for its final receipt, up to --timeout.")
  boolean waits;

  @Mixin Target target;

  @Override
  public int run(Console console) throws IOException {
    Hash wanted = References.id(id);
    try (var _ = target) {
      Session session = target.session();
      CertifiedReceipt proof = latest(wanted, session, waits);
      if (proof.receipt().status() == Receipt.Status.FOLLOW_UP) {
        throw Failure.of(
                "pruned",
                "only a follow-up of it was found, at height %d. That does not tell whether it ran or was refused"
                    .formatted(proof.receipt().height()))
            .explained("It will not run now. Only an archive can tell how it ended.");
      }
      Signers signers = Signers.of(List.of(proof.receipt()), session, console);
      int exitCode = Sending.report(proof, Optional.of(signers), session, console);
      return !waits && proof.receipt().status() == Receipt.Status.RUNNING ? OK : exitCode;
    }
  }

  static CertifiedReceipt latest(Hash wanted, Session session, boolean waits) {
    long endMs = System.currentTimeMillis() + (waits ? session.timeoutMs() : 0);
    // A wait has used up the timeout, but its last answer must have time to come.
    long spareMs = waits ? LAST_ANSWER_MS : session.timeoutMs() + LAST_ANSWER_MS;
    CertifiedReceipt running = null;
    while (true) {
      long waitMs = Math.clamp(endMs - System.currentTimeMillis(), 0, Client.WAIT_MS_MAX);
      try {
        CertifiedReceipt found =
            Session.within(waitMs + spareMs, session.client().receipt(wanted, waitMs)).join();
        if (waitMs == 0 || found.receipt().status() != Receipt.Status.RUNNING) {
          return found;
        }
        running = found;
      } catch (CompletionException e) {
        Problem problem = ApiException.problemOf(e);
        if (waitMs == 0 || problem.code() == ErrorCode.PRUNED) {
          return Optional.ofNullable(running).orElseThrow(() -> failureOf(problem, wanted));
        }
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(PAUSE_MS));
    }
  }

  /** A validator's own words could read as final. */
  private static Failure failureOf(Problem problem, Hash id) {
    if (problem.code() == ErrorCode.PRUNED) {
      return Failure.of("pruned", "it may have run, but no validator that answered has its receipt")
          .with("reason", problem.reason())
          .explained("Only an archive can tell how it ended.");
    }
    if (problem.code() != ErrorCode.UNKNOWN) {
      return Unsettled.advise(Session.failureOf(problem), id);
    }
    String found =
        problem.reason().equals(Problem.PENDING.reason())
            ? Problem.PENDING.message()
            : problem.needsArchive()
                ? "no receipt was found, and an old one needs an archive"
                : "no receipt was found";
    String message = found + ". That does not show that it never ran, and it may yet run";
    return Unsettled.advise(Failure.of("unknown", message).with("reason", problem.reason()), id);
  }
}

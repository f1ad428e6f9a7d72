package tollgate.cli.user;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.client.Signatory;
import tollgate.codec.Hash;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Admitted;
import tollgate.protocol.Call;
import tollgate.protocol.Deployment;
import tollgate.protocol.Verdict;

@Command(
    name = "submit",
    description = "Sends a signed deployment file. However often it is sent, it runs once.")
final class SubmitCommand implements Action {
  @Parameters(paramLabel = "FILE", description = "Written by deploy or transfer with --out.")
  Path file;

  @Mixin Flaws flaws;
  @Mixin Sending sending;

  @Override
  public int run(Console console) throws IOException {
    try (var _ = sending.open()) {
      Deployment deployment = DeploymentFile.read(file);
      Signatory.requireWindowFitsRole(deployment.intent());
      Optional<Call> call = callOf(deployment);
      if (call.isPresent()) {
        Optional<Long> deposit = DepositQuote.ofReceived(deployment, call.get(), sending.target);
        new Description(call.get(), deposit, Powers.draws(call.get(), Hash::toString))
            .announce(console);
        requireSafe(deployment, call.get());
      }
      if (!sending.isDryRun) {
        return sending.send(deployment, call, file, console);
      }
      console.progress(
          "A dry run is no receipt. If this file has been sent, make another only once submit, without --dry-run, says `refused` or `expired`.");
      return sending.dryRun(deployment, call, console);
    }
  }

  /**
   * A file may name its program by hash alone. It is absent if the deployment cannot start now,
   * since validators then say why, or what became of it.
   */
  private Optional<Call> callOf(Deployment deployment) throws IOException {
    Verdict<VerifiedProgram> program;
    try {
      program =
          deployment.programBytes().isPresent()
              ? Admitted.program(deployment)
              : new Verdict.Valid<>(
                  Session.await(
                      sending.target.session().client().program(deployment.programHash())));
    } catch (Failure unknown) {
      if (hasClosed(deployment) || hasRun(deployment)) {
        return Optional.empty();
      }
      throw unknown.explained(
          "It was not sent now: the file lacks its program, which could not be fetched and checked.");
    }
    return program.then(code -> Call.of(deployment.intent(), code))
            instanceof Verdict.Valid(Call call)
        ? Optional.of(call)
        : Optional.empty();
  }

  private boolean hasClosed(Deployment deployment) throws IOException {
    return sending.target.session().client().hasClosed(deployment).join();
  }

  private boolean hasRun(Deployment deployment) throws IOException {
    return sending
        .target
        .session()
        .client()
        .receipt(deployment.id(), 0)
        .handle((it, _) -> it != null)
        .join();
  }

  /** One that has run, or no longer can, is only being asked after. */
  private void requireSafe(Deployment deployment, Call call) throws IOException {
    if (flaws.areAllowed
        || (!sending.isDryRun && !deployment.awaitedSigners().isEmpty())
        || hasClosed(deployment)) {
      return;
    }
    Session session = sending.target.session();
    try {
      Audit audit = flaws.audit(call, sending.target, true);
      if (audit.refusal().isPresent()) {
        throw Flaws.failureOf(audit.refusal().get());
      }
      TollProbe.check(deployment, call.program(), session);
    } catch (Failure unsafe) {
      if (!hasRun(deployment)) {
        throw unsafe.explained(Flaws.ADVICE);
      }
    }
  }
}

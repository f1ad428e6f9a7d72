package tollgate.cli.user;

import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Option;
import tollgate.cli.Failure;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Deployment;
import tollgate.protocol.Import;
import tollgate.prover.Inspection;
import tollgate.prover.Unproved;

/** Applies the prover's checks to a deployment file, which any release may have written. */
final class Flaws {
  static final String ADVICE =
      "Nothing was signed or sent now, though a copy that all have signed may run, or have run. To go on all the same, add --allow-faults.";

  @Option(
      names = "--allow-faults",
      description = "Go on though deploy would refuse its program as unsafe.")
  boolean areAllowed;

  void refuse(Deployment deployment, VerifiedProgram program) {
    if (areAllowed) {
      return;
    }
    var pins = deployment.intent().imports().stream().map(Import::pin).toList();
    Optional<Unproved> why =
        Inspection.objectionToBuilt(program, List.of())
            .or(() -> Inspection.objectionToPins(program, pins));
    if (why.isPresent()) {
      throw failureOf(why.get()).explained(ADVICE);
    }
  }

  static Failure failureOf(Unproved why) {
    return Failure.of(why.code(), "in line " + why.line() + ", " + why.message())
        .with("line", why.line())
        .with("advice", why.advice());
  }
}

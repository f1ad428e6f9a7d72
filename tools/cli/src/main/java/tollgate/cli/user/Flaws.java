package tollgate.cli.user;

import java.io.IOException;
import picocli.CommandLine.Option;
import tollgate.cli.Failure;
import tollgate.client.Review;
import tollgate.protocol.Call;
import tollgate.prover.Unproved;

/** Applies the prover's checks to a deployment file, which any release may have written. */
final class Flaws {
  static final String ADVICE =
      "Nothing was signed or sent now, though a copy that all have signed may run, or have run. To go on all the same, add --allow-faults.";

  @Option(
      names = "--allow-faults",
      description =
          "Go on though its program, or a contract that it reaches, fails a check or cannot be checked.")
  boolean areAllowed;

  Audit audit(Call call, Target target, boolean mustAsk) throws IOException {
    return Audit.of(call, Audit.Known.NOTHING, areAllowed, target, mustAsk);
  }

  static Failure failureOf(Unproved why) {
    return Failure.of(why.code(), Review.placed(why))
        .with("line", why.line())
        .with("advice", why.advice());
  }
}

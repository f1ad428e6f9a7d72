package tollgate.cli.user;

import java.util.List;
import tollgate.cli.Failure;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Deployment;
import tollgate.protocol.Effects;
import tollgate.prover.Inspection;

/**
 * Tries a deployment out before it is sent, if it may meet a toll that no type shows: that of a
 * name which it finds on an open name, or of one that it hands to a stranger.
 */
final class TollProbe {
  /** How the machine words an offer that is too low, under rules 4 and under rules 3. */
  private static final List<String> UNDERPAID =
      List.of("and the offer is", "higher toll", "was reserved");

  private TollProbe() {}

  static void check(Deployment deployment, VerifiedProgram program, Session session) {
    for (Effects.Fault fault :
        Inspection.mayBeUnderpaid(program)
            ? faults(deployment, session)
            : List.<Effects.Fault>of()) {
      if (UNDERPAID.stream().anyMatch(fault.message()::contains)) {
        String place =
            fault.program().equals(program.hash())
                ? "line " + fault.line()
                : "the program that it calls";
        throw Failure.of(
                "toll-unknown", "a dry run falls short in " + place + ": " + fault.message())
            .explained(
                "Nothing was sent. State what you offer where the name or the code is received, as in `till: Name<200>` or `@job: Proc<200>`, and listen for answers with a `for`. To send it all the same, add --allow-faults.");
      }
    }
  }

  /** A validator that is too busy to try it does not stop it from being sent. */
  private static List<Effects.Fault> faults(Deployment deployment, Session session) {
    try {
      return session.read(validator -> validator.dryRun(deployment)).effects().faults();
    } catch (Failure _) {
      return List.of();
    }
  }
}

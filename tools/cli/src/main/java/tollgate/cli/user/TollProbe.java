package tollgate.cli.user;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import tollgate.cli.Failure;
import tollgate.client.ApiException;
import tollgate.client.Lookups;
import tollgate.client.PinnedImports;
import tollgate.client.Published;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Deployment;
import tollgate.protocol.Effects;
import tollgate.protocol.Import;
import tollgate.protocol.Name;
import tollgate.prover.Inspection;
import tollgate.schema.Problem;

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
    if (!Inspection.mayBeUnderpaid(program)) {
      return;
    }
    for (Effects.Fault fault : faults(deployment, session)) {
      if (UNDERPAID.stream().anyMatch(fault.message()::contains)) {
        String where =
            fault.program().equals(program.hash())
                ? "line " + fault.line()
                : "the program that it calls";
        throw Failure.of(
                "toll-unknown", "a dry run falls short in " + where + ": " + fault.message())
            .explained(
                "Nothing was sent. State what you offer where the name or the code is received, as in `till: Name<200>` or `@job: Proc<200>`, and listen for answers with a `for`. To send it all the same, add --allow-faults.");
      }
    }
  }

  static Optional<Published> published(Name name, Session session) {
    return answerTo(session.lookUp(name, 0));
  }

  static PinnedImports pinned(List<Import> imports, Map<Name, Published> known, Session session) {
    return PinnedImports.of(imports, known, session.lookups(TollProbe::untried));
  }

  /** Validators need agree only on the faults, since the rest changes while a contract is busy. */
  private static List<Effects.Fault> faults(Deployment deployment, Session session) {
    return answerTo(
            session
                .client()
                .borneOut(
                    validator -> Lookups.unlessDenied(validator.dryRun(deployment)),
                    answer -> answer.map(it -> it.effects().faults())))
        .map(it -> it.effects().faults())
        .orElse(List.of());
  }

  private static <T> T answerTo(CompletableFuture<T> question) {
    try {
      return question.join();
    } catch (CompletionException e) {
      throw untried(ApiException.problemOf(e));
    }
  }

  private static Failure untried(Problem problem) {
    return Session.failureOf(problem)
        .explained(
            "Nothing was sent, since its tolls could not be tried. To send it all the same, add --allow-faults.");
  }
}

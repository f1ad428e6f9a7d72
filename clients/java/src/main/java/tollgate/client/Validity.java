package tollgate.client;

import java.util.Optional;
import tollgate.crypto.Domain;
import tollgate.protocol.Admitted;
import tollgate.protocol.Authorized;
import tollgate.protocol.Deployment;
import tollgate.protocol.Invalid;
import tollgate.protocol.Verdict;
import tollgate.schema.Problem;

/** The validators' own checks, which read no state and so give the same verdict here. */
final class Validity {
  private Validity() {}

  /**
   * Whether a reason to call a deployment invalid outlasts a switch of rules and a new release. A
   * validator calls what only a later release can read malformed, or a bad program.
   */
  static boolean isForGood(Problem problem) {
    return switch (problem.reason()) {
      case "malformed" -> false;
      case "bad-program" -> !problem.message().contains("has version");
      default -> true;
    };
  }

  /** With no program attached, this can check only the signatures and the policies. */
  static Optional<Invalid> faultOf(Deployment deployment, Domain network) {
    Verdict<Authorized> signed =
        Deployment.read(deployment.toBytes()).then(read -> Authorized.check(read, network));
    Verdict<?> verdict =
        deployment.programBytes().isEmpty()
            ? signed
            : signed.then(
                each -> Admitted.program(deployment).then(code -> Admitted.check(each, code)));
    return verdict instanceof Verdict.Rejected<?>(Invalid reason)
        ? Optional.of(reason)
        : Optional.empty();
  }
}

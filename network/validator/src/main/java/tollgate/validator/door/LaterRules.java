package tollgate.validator.door;

import java.util.Optional;
import tollgate.codec.Bytes;
import tollgate.protocol.Call;
import tollgate.protocol.Deployment;
import tollgate.protocol.Verdict;
import tollgate.state.Rules;
import tollgate.state.WideFormulas;
import tollgate.validator.answer.Unavailable;

/**
 * What the rules in force do not take, and later ones may. A window can outlast a switch of rules,
 * and an upgrade of this validator, so such a deployment is never called invalid.
 */
public final class LaterRules {
  private LaterRules() {}

  /** It reads only the program's first byte, since our checker may not know its version. */
  public static Optional<Unavailable> neededBy(Deployment deployment, Rules rules) {
    if (rules.admit(deployment.window()) instanceof Verdict.Rejected<?>) {
      return notYet(
          "under this network's rules %d a validity window lasts at most %d minutes"
              .formatted(rules.version(), rules.windowMsMax() / 60_000));
    }
    if (deployment.version() > rules.intentVersionMax()) {
      return notYet(
          "it has a ceiling, an account's owners or a P-256 signature, which this network's rules %d do not read"
              .formatted(rules.version()));
    }
    int version =
        deployment.programBytes().map(Bytes::array).map(it -> Byte.toUnsignedInt(it[0])).orElse(0);
    if (version > rules.programVersionMax()) {
      return notYet(
          "its program has version %d, and this network's rules %d run none after version %d"
              .formatted(version, rules.version(), rules.programVersionMax()));
    }
    return Optional.empty();
  }

  /** What shows only once the arguments are put into the program. */
  public static Optional<Unavailable> neededBy(
      Deployment deployment, Call call, long wideFormulasFromMs) {
    return WideFormulas.bar(call, deployment.window(), wideFormulasFromMs)
        ? notYet(
            "a formula passes 64 bits on its way, so its window must open after the switch to rules 7")
        : Optional.empty();
  }

  private static Optional<Unavailable> notYet(String limit) {
    return Optional.of(
        new Unavailable(
            Unavailable.Reason.LATER_RULES,
            limit + ". It may still run if the rules change before its window closes"));
  }
}

package tollgate.client;

import java.util.Optional;
import tollgate.crypto.Domain;
import tollgate.protocol.Authorized;
import tollgate.protocol.Deployment;
import tollgate.protocol.Invalid;
import tollgate.protocol.Verdict;

/** The validators' own checks, which read no state and so give the same verdict here. */
public final class Validity {
  private Validity() {}

  public static Optional<Invalid> faultOf(Deployment deployment, Domain network) {
    Verdict<?> verdict =
        Deployment.read(deployment.toBytes()).then(read -> Authorized.check(read, network));
    return verdict instanceof Verdict.Rejected<?>(Invalid reason)
        ? Optional.of(reason)
        : Optional.empty();
  }
}

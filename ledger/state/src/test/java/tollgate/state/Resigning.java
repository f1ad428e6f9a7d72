package tollgate.state;

import java.util.function.UnaryOperator;
import tollgate.protocol.Authorized;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Intent;

/** Changes an entry's intent, and signs it with whichever development keys that lists. */
final class Resigning {
  private static final int USERS = 18;

  private Resigning() {}

  static CheckedCut.Entry with(CheckedCut.Entry like, UnaryOperator<Intent> change) {
    Deployment plain = like.authorized().deployment();
    Intent intent = change.apply(plain.intent());
    Deployment deployment =
        Deployment.unsigned(intent).withProgram(plain.programBytes().orElseThrow());
    for (int user = 0; user < USERS; user++) {
      if (intent.keys().contains(DevelopmentPurses.key(user).publicKey())) {
        deployment = deployment.fundedBy(DevelopmentPurses.key(user));
      }
    }
    return new CheckedCut.Entry(
        Authorized.check(Deployment.read(deployment.toBytes()).orThrow(), intent.domain())
            .orThrow(),
        like.attached());
  }
}

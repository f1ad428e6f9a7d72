package tollgate.state;

import java.util.List;
import java.util.function.UnaryOperator;
import tollgate.protocol.Authorized;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Intent;
import tollgate.protocol.Owner;
import tollgate.protocol.Owners;
import tollgate.protocol.Role;

/** Changes an entry's intent, and signs it with whichever development keys that lists. */
final class Resigning {
  private static final int USERS = 18;

  private Resigning() {}

  /** Makes an empty block into a guardian's proposal or a finish, for which user 0 pays. */
  static CheckedCut.Entry asRecovery(
      CheckedCut.Entry empty, Owners next, Role role, Owner approver) {
    return with(
        empty,
        it ->
            Intent.builder(it.domain(), it.program(), it.window(), it.nonce())
                .signer(next.name())
                .signer(DevelopmentPurses.key(0).publicKey())
                .purse(Exchange.main(0))
                .build()
                .changingTo(next)
                .approvedAs(role, next.name(), List.of(approver)));
  }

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

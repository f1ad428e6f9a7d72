package tollgate.protocol;

import java.util.List;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;

/** A deployment that has passed every check that needs no ledger. Only the merge remains. */
public final class Admitted {
  private final Authorized authorized;
  private final Call call;

  private Admitted(Authorized authorized, Call call) {
    this.authorized = authorized;
    this.call = call;
  }

  /** Checks the program that came with a deployment, in time linear in its bytes. */
  public static Verdict<VerifiedProgram> program(Deployment deployment) {
    byte[] bytes = deployment.programBytes().orElse(Bytes.EMPTY).array();
    Hash attached = Hash.of(bytes);
    if (!attached.equals(deployment.programHash())) {
      return new Invalid.ProgramMismatch(deployment.programHash(), attached).verdict();
    }
    return switch (Checker.check(bytes)) {
      case VerifiedProgram program -> new Verdict.Valid<>(program);
      case tollgate.kernel.check.Refusal refusal ->
          new Invalid.BadProgram(refusal.toString()).verdict();
    };
  }

  public static Verdict<Admitted> check(Authorized authorized, VerifiedProgram program) {
    Verdict<Call> call = Call.of(authorized, program);
    return call instanceof Verdict.Rejected<Call>(Invalid why)
        ? why.verdict()
        : new Verdict.Valid<>(new Admitted(authorized, call.orThrow()));
  }

  public Authorized authorized() {
    return authorized;
  }

  public Call call() {
    return call;
  }

  public List<Amount> demand() {
    return call.demand();
  }

  public long bound() {
    return call.bound();
  }
}

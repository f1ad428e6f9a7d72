package tollgate.validator.door;

import java.util.Optional;
import java.util.function.Consumer;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Deployment;
import tollgate.validator.answer.Unavailable;

/**
 * A well-formed deployment on its way through the door. Its payer is so far only a claim.
 *
 * @param known its program, if the ledger had that when it came
 */
record Submission(
    long source,
    Bytes bytes,
    Deployment deployment,
    Hash payer,
    Optional<VerifiedProgram> known,
    long submittedMicros,
    Consumer<Admission> answer) {

  long checkCost() {
    return Cost.ofChecking(deployment, bytes.length(), known.isEmpty() && isProgramAttached());
  }

  Submission whenAnswered(Runnable task) {
    return new Submission(
        source, bytes, deployment, payer, known, submittedMicros, answer.andThen(_ -> task.run()));
  }

  Claim claim(long bound, boolean isProgramNew) {
    return new Claim(
        deployment.id(),
        payer,
        Cost.of(deployment, bytes.length(), bound, isProgramNew),
        known.isPresent() && !known.get().program().header().publications().isEmpty());
  }

  private boolean isProgramAttached() {
    return deployment.programBytes().isPresent();
  }

  void turnAway(Unavailable why) {
    answer.accept(new Admission.NotAdmitted(why));
  }
}

package tollgate.validator.door;

import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Deployment;
import tollgate.validator.answer.Unavailable;

/** A well-formed deployment on its way through the door. Its payer is so far only a claim. */
final class Submission {
  private final long source;
  private final Bytes bytes;
  private final Deployment deployment;
  private final Hash payer;
  private final Optional<VerifiedProgram> known;
  private final long submittedMicros;
  private final Consumer<Admission> sender;
  private final long bareCost;
  private final long checkCost;
  private @Nullable Runnable onAnswered;

  /** {@code known} is its program, if the ledger had that when it came. */
  Submission(
      long source,
      Bytes bytes,
      Deployment deployment,
      Hash payer,
      Optional<VerifiedProgram> known,
      long submittedMicros,
      Consumer<Admission> sender) {
    this.source = source;
    this.bytes = bytes;
    this.deployment = deployment;
    this.payer = payer;
    this.known = known;
    this.submittedMicros = submittedMicros;
    this.sender = sender;
    this.bareCost = Cost.of(deployment, bytes.length(), 0, false);
    boolean bringsProgram = known.isEmpty() && deployment.programBytes().isPresent();
    this.checkCost = bareCost + (bringsProgram ? Cost.ofCheckingProgram(deployment) : 0);
  }

  long source() {
    return source;
  }

  Bytes bytes() {
    return bytes;
  }

  Deployment deployment() {
    return deployment;
  }

  Hash payer() {
    return payer;
  }

  Optional<VerifiedProgram> known() {
    return known;
  }

  long submittedMicros() {
    return submittedMicros;
  }

  /** The part of its cost which a door pays whether or not it admits it. */
  long checkCost() {
    return checkCost;
  }

  Claim claim(long bound, boolean isProgramNew) {
    return new Claim(
        deployment.id(),
        payer,
        isProgramNew
            ? Cost.of(deployment, bytes.length(), bound, true)
            : bareCost + Cost.ofSteps(bound),
        known.isPresent() && !known.get().program().header().publications().isEmpty());
  }

  void whenAnswered(Runnable task) {
    onAnswered = task;
  }

  void answer(Admission admission) {
    sender.accept(admission);
    if (onAnswered != null) {
      onAnswered.run();
    }
  }

  void turnAway(Unavailable why) {
    answer(new Admission.NotAdmitted(why));
  }
}

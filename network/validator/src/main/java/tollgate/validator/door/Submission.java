package tollgate.validator.door;

import java.util.function.Consumer;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.protocol.Deployment;
import tollgate.validator.answer.Unavailable;

/** A well-formed deployment on its way through the door. Its payer is so far only a claim. */
record Submission(
    long source,
    Bytes bytes,
    Deployment deployment,
    Hash payer,
    long submittedMicros,
    Consumer<Admission> answer,
    Consumer<Unavailable> withdrawn) {
  private static final int HASHING_DIVISOR = 8;

  int signers() {
    return deployment.intent().signers().size();
  }

  int programBytes() {
    return deployment.programBytes().map(Bytes::length).orElse(0);
  }

  /** What checking it costs. A program that is known needs only hashing. */
  long checkCost(boolean isProgramKnown) {
    return costByHash() + Cost.ofBytes(programBytes()) / (isProgramKnown ? HASHING_DIVISOR : 1);
  }

  /** What it costs to carry when its program goes by hash. */
  long costByHash() {
    return Cost.ofEntry(bytes.length() - programBytes(), signers());
  }

  void turnAway(Unavailable why) {
    answer.accept(new Admission.NotAdmitted(why));
  }
}

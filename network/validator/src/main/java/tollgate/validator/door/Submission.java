package tollgate.validator.door;

import java.util.function.Consumer;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.protocol.Deployment;

/** A well-formed deployment on its way through the door. Its payer is so far only a claim. */
record Submission(
    long source,
    Bytes bytes,
    Deployment deployment,
    Hash payer,
    long submittedMicros,
    Consumer<Admission> answer) {

  int signers() {
    return deployment.intent().signers().size();
  }

  /** What checking it costs. */
  long checkCost() {
    return Cost.ofEntry(bytes.length(), signers());
  }

  /** What it costs to carry when its program goes by hash. */
  long costByHash() {
    int programBytes = deployment.programBytes().map(Bytes::length).orElse(0);
    return Cost.ofEntry(bytes.length() - programBytes, signers());
  }
}

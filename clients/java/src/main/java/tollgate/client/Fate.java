package tollgate.client;

import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Receipt;
import tollgate.schema.Problem;

/** What is known of a deployment when the client stops trying. */
public sealed interface Fate {
  /** It was executed or refused, and the proof has been verified. */
  record Final(CertifiedReceipt proof) implements Fate {
    public Receipt receipt() {
      return proof.receipt();
    }
  }

  /** These bytes can never be accepted, anywhere. */
  record Invalid(Problem problem) implements Fate {}

  /** It was never judged and never will be, so it is safe to sign another in its place. */
  record Expired() implements Fate {}

  /**
   * It may have run, or may yet. Submit the same deployment again to find out: signing a new one
   * could pay twice. If the problem is {@code pruned}, it will not run now, and only an archive can
   * tell whether it did.
   */
  record Unknown(Problem lastProblem) implements Fate {}
}

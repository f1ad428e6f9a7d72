package tollgate.schema;

import tollgate.protocol.CertifiedReceipt;

/** What a validator says of one deployment in a {@link Batch}. */
public sealed interface Answer {
  /** The deployment's position in its batch. */
  int index();

  /** The validator has taken it, and will try to get it judged. */
  record Pending(int index) implements Answer {}

  record Rejected(int index, Problem problem) implements Answer {}

  record Certified(int index, CertifiedReceipt receipt) implements Answer {}
}

package tollgate.merge;

import tollgate.protocol.Refusal;

/** What the merge decides for one claim. */
public sealed interface Ruling {
  enum Plain implements Ruling {
    ACCEPT,
    DELAY,
    /** The id was judged before, or comes earlier in this cut. */
    DUPLICATE
  }

  record Refuse(Refusal refusal) implements Ruling {}
}

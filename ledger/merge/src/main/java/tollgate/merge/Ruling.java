package tollgate.merge;

import tollgate.protocol.Refusal;

/** What the merge decides for one claim. */
public sealed interface Ruling {
  enum Plain implements Ruling {
    ACCEPT,
    DELAY,
    /** The id was judged before, or comes earlier in this cut. */
    DUPLICATE,
    /** It is new and must wait for the ledger, but there is no room. It may come again. */
    CROWDED_OUT
  }

  record Refuse(Refusal refusal) implements Ruling {}
}

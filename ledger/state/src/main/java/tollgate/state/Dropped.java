package tollgate.state;

import tollgate.protocol.Authorized;

/** An entry of a cut that was not judged and changed nothing. */
public record Dropped(int lane, Authorized entry, Reason reason) {
  public enum Reason {
    /** Its id has been judged, is delayed, or comes earlier in this cut. */
    DUPLICATE,
    /**
     * It names its program by a hash that is neither in the table nor attached in this cut. It may
     * come again with the bytes.
     */
    UNKNOWN_PROGRAM,
    /** Its arguments, purses or imports do not fit its program. */
    INVALID,
    /** Its window has yet to open. It may come again. */
    EARLY,
    /**
     * Before rules 8: the cut was full, or it must wait for the ledger and too many do. It may come
     * again. Later rules queue it.
     */
    CROWDED_OUT,
    /**
     * It would be refused or queued, and its payer lacks the deposit for its id. It may come again.
     */
    UNFUNDED,
    /** Its keys do not sign for its signers now. It may come again. */
    UNAUTHORIZED,
    /**
     * Its window had closed: so long ago that it may have been judged and forgotten, or else the
     * cut had no time to refuse it.
     */
    STALE
  }
}

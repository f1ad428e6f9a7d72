package tollgate.validator.answer;

import java.util.Locale;

/** One validator's "not now". It says nothing of a deployment's fate: try later, or elsewhere. */
public record Unavailable(Reason reason, String message) {
  public static final Unavailable BUSY =
      new Unavailable(Reason.BUSY, "this validator is busy; try again, or try another");

  public enum Reason {
    /** A queue is full. */
    BUSY,
    /** The source or the payer has had its share. */
    THROTTLED,
    /** The validator is starting, catching up, rebuilding or late, or is below the height asked. */
    BEHIND,
    /** The validator has seen no recent certified cut, and may be cut off. */
    STALE,
    /** The payer cannot cover the fuel at this validator's height. */
    SHORT_OF_FUNDS,
    /** The program came by its hash alone, and this validator does not have it. */
    PROGRAM_NEEDED,
    /** The validity window has yet to open. */
    TOO_EARLY,
    /** The rules in force do not take it, and later ones may. */
    LATER_RULES,
    /** Its keys do not sign for its signers at this validator's height. */
    NOT_AUTHORIZED,
    /** A read named a height that this validator does not hold. */
    HEIGHT_GONE;

    private final String code = name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** A name that stays the same across releases. */
  public String code() {
    return reason.code;
  }
}

package tollgate.machine.value;

import java.util.Locale;

/** Ends an activation, which then publishes nothing. Programs cause these, so it has no trace. */
public final class Fault extends RuntimeException {
  private static final long serialVersionUID = 1;

  public enum Reason {
    /** A value is of another type than the code needs, or a toll is more than was offered. */
    WRONG_TYPE,
    /** A number does not fit. Numbers never wrap. */
    OVERFLOW,
    /** A divisor is 0. */
    DIVISION_BY_ZERO,
    /** An index or a number is outside its range, or a slice cuts a character in two. */
    OUT_OF_RANGE,
    /** A value is too large or too deep. */
    SIZE_LIMIT,
    /** One activation did more work than any may. {@code try} does not catch it. */
    WORK_LIMIT,
    /** The code lacks the right to use a name, or a message has no caller to ask for. */
    NO_RIGHT,
    /** The signer already has a name published under that label. */
    LABEL_TAKEN,
    /** Nothing can receive the message, or its program has retired. */
    NO_CONTRACT,
    /** Too much that did not match stood in the way. */
    CROWDED,
    /** A hand ran out, which a checked proof rules out. {@code try} does not catch it. */
    RAN_DRY,
    /** The state has no room for what it would keep, and it cannot wait for any. */
    NO_ROOM,
    /** No activation has this. It stands in a receipt for the faults that it has no place for. */
    MORE_FAULTS,
    /** A service or an {@code atomic} block gave up, with a text of its own. */
    ABORTED,
    /** An asset would go to or from an address that its issuer has frozen. */
    FROZEN;

    private final String code = name().toLowerCase(Locale.ROOT).replace('_', '-');

    /** Its name in a receipt. */
    public String code() {
      return code;
    }
  }

  private final Reason reason;

  public Fault(Reason reason, String detail) {
    super(detail, null, false, false);
    this.reason = reason;
  }

  public static Fault expected(String what, Value found) {
    return new Fault(Reason.WRONG_TYPE, "expected " + what + ", found " + found.kind().noun());
  }

  public static Fault labelTaken(String label) {
    return new Fault(Reason.LABEL_TAKEN, "the signer has already published " + label);
  }

  public Reason reason() {
    return reason;
  }

  public String detail() {
    return String.valueOf(getMessage());
  }

  public boolean isCatchable() {
    return reason != Reason.WORK_LIMIT && reason != Reason.RAN_DRY;
  }
}

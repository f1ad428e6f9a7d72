package tollgate.machine.value;

import java.util.Locale;

/** Ends an activation, which then publishes nothing. Programs cause these, so it has no trace. */
public final class Fault extends RuntimeException {
  private static final long serialVersionUID = 1;

  public enum Reason {
    WRONG_TYPE,
    OVERFLOW,
    DIVISION_BY_ZERO,
    OUT_OF_RANGE,
    SIZE_LIMIT,
    /** One activation did more work than any may. {@code try} does not catch it. */
    WORK_LIMIT,
    NO_RIGHT,
    LABEL_TAKEN,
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

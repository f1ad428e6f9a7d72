package tollgate.machine.value;

import tollgate.kernel.Position;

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
    RAN_DRY
  }

  private final Reason reason;
  private final int at;

  public Fault(Reason reason, String detail) {
    this(reason, detail, Position.NONE);
  }

  private Fault(Reason reason, String detail, int at) {
    super(detail, null, false, false);
    this.reason = reason;
    this.at = at;
  }

  public static Fault expected(String what, Value found) {
    return new Fault(Reason.WRONG_TYPE, "expected " + what + ", found " + found.kind().noun());
  }

  public Reason reason() {
    return reason;
  }

  public String detail() {
    return String.valueOf(getMessage());
  }

  /** Where it happened, as a {@link Position}. */
  public int at() {
    return at;
  }

  /** This fault at a place, unless it has one already. */
  public Fault placed(int position) {
    return at == Position.NONE ? new Fault(reason, detail(), position) : this;
  }

  public boolean isCatchable() {
    return reason != Reason.WORK_LIMIT && reason != Reason.RAN_DRY;
  }
}

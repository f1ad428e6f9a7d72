package tollgate.kernel.check;

import tollgate.kernel.Position;

/** Unwinds to the checker's entry points, which turn it into a {@link Refusal}. */
public final class Refused extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Refusal.Cause cause;
  private final int at;

  public Refused(Refusal.Cause cause, String message) {
    this(cause, message, Position.NONE);
  }

  private Refused(Refusal.Cause cause, String message, int at) {
    super(message, null, false, false);
    this.cause = cause;
    this.at = at;
  }

  static Refused over(long count, long limit, String what) {
    return new Refused(
        Refusal.Cause.LIMIT, "the " + what + " come to " + count + ", over the limit of " + limit);
  }

  /** The same, at a {@link Position}. */
  public Refused placedAt(int position) {
    return new Refused(cause, String.valueOf(getMessage()), position);
  }

  public Refusal refusal() {
    return at(Position.NONE);
  }

  /** The refusal, at this position unless it has one. */
  Refusal at(int position) {
    return new Refusal(cause, String.valueOf(getMessage()), at == Position.NONE ? position : at);
  }
}

package tollgate.kernel.check;

/** Unwinds to this package's entry points, which turn it into a {@link Refusal}. */
final class Refused extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Refusal.Cause cause;

  Refused(Refusal.Cause cause, String message) {
    super(message, null, false, false);
    this.cause = cause;
  }

  Refusal at(int position) {
    return new Refusal(cause, String.valueOf(getMessage()), position);
  }
}

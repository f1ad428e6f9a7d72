package tollgate.protocol;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;

/**
 * The cut times, in milliseconds since 1970 and both included, at which a deployment may be
 * accepted. Validators remember its id until then: for nothing if that is soon, and otherwise
 * against a refundable deposit.
 */
public record Window(long fromMs, long untilMs) {
  /** How long a deployment stays valid: 30 days. */
  public static final long LENGTH_MS_MAX = 30 * 24 * 60 * 60_000L;

  /** How long an id is remembered with no deposit. Rules 3 take no longer window. */
  public static final long BRIEF_MS_MAX = 10 * 60_000;

  /** How far a cut's time may be behind a client's clock without the client noticing. */
  public static final long CLOCK_SLACK_MS = 10_000;

  /**
   * For this long after its window, a deployment still gets a receipt, which says that it expired.
   * Later it gets none, because by then its id and any earlier receipt may be forgotten.
   */
  public static final long GRACE_MS = 10_000;

  private static final long TIME_MS_MAX = 1L << 52;

  public Window {
    Require.that(
        fromMs >= 0 && fromMs <= untilMs && untilMs <= TIME_MS_MAX,
        "a validity window runs forward, between times in milliseconds since 1970");
    Require.that(untilMs - fromMs <= LENGTH_MS_MAX, "a validity window lasts at most 30 days");
  }

  /** A window that is already open, even at validators whose clocks are a little behind. */
  public static Window starting(long nowMs, long lifetimeMs) {
    long fromMs = Math.max(0, nowMs - CLOCK_SLACK_MS);
    boolean hasRoomForSlack = lifetimeMs + CLOCK_SLACK_MS <= LENGTH_MS_MAX;
    return new Window(fromMs, (hasRoomForSlack ? nowMs : fromMs) + lifetimeMs);
  }

  public boolean isLong() {
    return untilMs - fromMs > BRIEF_MS_MAX;
  }

  /** Whether it takes a deposit to remember an id that is judged at this time. */
  public boolean takesDepositAt(long timeMs) {
    return untilMs - Math.max(timeMs, fromMs) > BRIEF_MS_MAX;
  }

  /** The last cut time at which a copy that arrives is judged. */
  public long judgedUntilMs() {
    return untilMs + GRACE_MS;
  }

  static Window decode(Decoder in) {
    long fromMs = in.nat();
    return new Window(fromMs, fromMs + in.nat());
  }

  Encoder encode(Encoder out) {
    return out.nat(fromMs).nat(untilMs - fromMs);
  }
}

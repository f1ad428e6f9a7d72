package tollgate.api.http;

/** One connection's standing: what its useful requests have earned against its wasted ones. */
final class ConnectionScore {
  /** A body this small costs less to read than to hold back. */
  static final int TRUSTED_BYTES = 8 << 10;

  /** Two system calls and the parsing, on a slow virtual core. */
  private static final long REQUEST_MICROS = 100;

  private static final long BYTES_PER_MICRO = 100;
  private static final long OPENING_CREDIT_MICROS = 300;
  private static final long CREDIT_MICROS_MAX = 5_000;

  private final Budget gifts;
  private final long giftMicros;
  private long creditMicros;

  /** The opening credit is a gift from a budget, or reconnecting would buy it again and again. */
  ConnectionScore(Budget gifts) {
    this.gifts = gifts;
    this.giftMicros = gifts.isOverdrawn() ? 0 : OPENING_CREDIT_MICROS;
    this.creditMicros = giftMicros;
  }

  static long costMicros(long bytes) {
    return REQUEST_MICROS + bytes / BYTES_PER_MICRO;
  }

  boolean covers(long costMicros) {
    return creditMicros >= costMicros;
  }

  /** Credits work that has been paid for in a budget, and is yet to be done. */
  void prepay(long costMicros) {
    creditMicros += costMicros;
  }

  /** Books an exchange, and returns the waste that the credit does not cover. */
  long settle(long usefulMicros, long wastedMicros) {
    long balance = creditMicros + usefulMicros / 2 - wastedMicros;
    creditMicros = Math.clamp(balance, 0, CREDIT_MICROS_MAX);
    return Math.max(0, -balance);
  }

  /** A connection that leaves poorer than it came has used up its gift. */
  void close() {
    if (creditMicros < giftMicros) {
      gifts.take(giftMicros);
    }
  }
}

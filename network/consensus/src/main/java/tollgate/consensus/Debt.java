package tollgate.consensus;

/** Time that a leader has cost us. It is worked off slowly, so many small delays add up. */
final class Debt {
  private static final int REPAYMENT_SLOWNESS = 4;

  private long micros;

  long micros() {
    return micros;
  }

  void pass(long stepMicros, boolean isOwing) {
    micros = Math.max(0, micros + (isOwing ? stepMicros : -stepMicros / REPAYMENT_SLOWNESS));
  }

  void forgiveDownTo(long leftMicros) {
    micros = Math.min(micros, leftMicros);
  }
}

package tollgate.validator.door;

/**
 * The rate at which all doors together ship draws that are short, for payers who have run nothing
 * lately. Their refusals are free, and with enough keys no payer's share would limit them.
 */
final class Overdrafts {
  private static final long PER_SECOND = 200;
  private static final long BURST = 2 * PER_SECOND;

  private final Clock clock;
  private final LeakyBucket refused = new LeakyBucket(BURST, 2 * BURST);
  private long drainedMicros;

  Overdrafts(Clock clock) {
    this.clock = clock;
    drainedMicros = clock.nowMicros();
  }

  void onRefused() {
    drain();
    refused.fill(1);
  }

  boolean areTooMany() {
    drain();
    return !refused.hasHadRoomSince(Long.MAX_VALUE);
  }

  private void drain() {
    long now = clock.nowMicros();
    refused.leak(PER_SECOND * (now - drainedMicros) / 1e6, now);
    drainedMicros = now;
  }
}

package tollgate.node.link;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.function.LongSupplier;
import tollgate.validator.pace.TokenBucket;

/**
 * The processor time that the loop may spend on what one member sends, or all strangers together.
 * Time in which the loop was kept from running is not counted, so a busy machine slows no link.
 */
final class Allowance {
  /** Far more than a leader or a relay takes, even in a committee of four. */
  static final int MEMBER_PERCENT = 50;

  static final int STRANGERS_PERCENT = 10;

  private static final long SAVED_MICROS = 2_000_000;

  /** So that a whole committee can shake hands at once, on a cold process. */
  private static final long HANDSHAKE_MICROS = 5_000;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final TokenBucket micros;
  private final LongSupplier clockMicros;
  private final LongSupplier usedMicros;

  Allowance(int percent, long savedMicros, LongSupplier clockMicros, LongSupplier usedMicros) {
    this.micros = new TokenBucket(percent * 1e4, (double) savedMicros, clockMicros.getAsLong());
    this.clockMicros = clockMicros;
    this.usedMicros = usedMicros;
  }

  static Allowance ofMember(LongSupplier clockMicros) {
    return new Allowance(MEMBER_PERCENT, SAVED_MICROS, clockMicros, Allowance::threadMicros);
  }

  static Allowance ofStrangers(int members, LongSupplier clockMicros) {
    long savedMicros = SAVED_MICROS + HANDSHAKE_MICROS * members;
    return new Allowance(STRANGERS_PERCENT, savedMicros, clockMicros, Allowance::threadMicros);
  }

  /** Runs some work, and returns how long the next must wait. */
  long spendOn(Runnable work) {
    long beforeMicros = usedMicros.getAsLong();
    work.run();
    micros.spend(usedMicros.getAsLong() - beforeMicros, clockMicros.getAsLong());
    return micros.waitMicros(0, clockMicros.getAsLong());
  }

  private static long threadMicros() {
    return THREADS.getCurrentThreadCpuTime() / 1_000;
  }
}

package tollgate.api.http;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a follower's reads really cost. Their prices are set for a slow shared core, and are several
 * times too high on a good one. So while readers wait, prices are divided by a factor that rises
 * until the measured load is near its limit. It never makes a read dearer than its price.
 */
final class Discount {
  static final double FACTOR_MAX = 6;
  static final long WINDOW_MICROS = 100_000;

  /** Of the API's thread, whose rest is for streams. */
  private static final double THREAD_SHARE = 0.8;

  /** Of all cores. Cuts must still run. */
  private static final double PROCESS_SHARE = 0.95;

  private static final double RISE_MAX = 1.25;

  /** The CPU time so far of the calling thread, and of the process for each of its cores. */
  record Used(long threadMicros, long coreMicros) {
    static Used now() {
      var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
      return new Used(
          ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1000,
          system.getProcessCpuTime() / 1000 / Runtime.getRuntime().availableProcessors());
    }
  }

  private final Supplier<Used> meter;
  private @Nullable Used before;
  private long sinceMicros;
  private boolean haveWaited;
  private double factor = 1;

  Discount(Supplier<Used> meter) {
    this.meter = meter;
  }

  /** What a read of this price is charged. */
  long on(long priceMicros, boolean othersWait, long nowMicros) {
    haveWaited |= othersWait;
    if (before == null || nowMicros - sinceMicros >= WINDOW_MICROS) {
      measure(nowMicros);
    }
    return (long) Math.ceil(priceMicros / factor);
  }

  private void measure(long nowMicros) {
    Used used = meter.get();
    long elapsed = nowMicros - sinceMicros;
    if (before == null || elapsed > 10 * WINDOW_MICROS) {
      factor = 1;
    } else {
      double busy =
          Math.max(
              (used.threadMicros() - before.threadMicros()) / THREAD_SHARE,
              (used.coreMicros() - before.coreMicros()) / PROCESS_SHARE);
      double change = Math.min(elapsed / Math.max(1, busy), haveWaited ? RISE_MAX : 0.98);
      factor = Math.clamp(factor * change, 1, FACTOR_MAX);
    }
    before = used;
    sinceMicros = nowMicros;
    haveWaited = false;
  }
}

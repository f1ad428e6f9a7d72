package tollgate.load.drive;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Time since a run's start. It reads the wall clock once, so that a step of it changes no wait. */
public final class Timeline {
  private final long startNanos;

  public Timeline(long startMs) {
    startNanos =
        System.nanoTime() + ChronoUnit.NANOS.between(Instant.now(), Instant.ofEpochMilli(startMs));
  }

  /** Rounded up, so that no wait is understated. */
  public long nowMs() {
    return Math.ceilDiv(System.nanoTime() - startNanos, 1_000_000);
  }

  public void sleepUntil(long atMs) throws InterruptedException {
    long dueNanos = startNanos + TimeUnit.MILLISECONDS.toNanos(atMs);
    for (long left = dueNanos - System.nanoTime(); left > 0; left = dueNanos - System.nanoTime()) {
      LockSupport.parkNanos(left);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }
}

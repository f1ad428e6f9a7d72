package tollgate.validator.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import tollgate.host.Loop;

/**
 * Says when to try again the files in which the disk failed a read. That may be a bad sector, or a
 * network disk that soon reconnects, so the waits double.
 */
final class Rereading {
  private static final long WAIT_MICROS_MIN = 1_000_000;
  private static final long HOPEFUL_WAIT_MICROS_MAX = 300_000_000;
  private static final long WAIT_MICROS_MAX = 3_600_000_000L;

  /** More than passing errors or a few bad sectors give. Each costs a file, which is kept. */
  private static final int FAILING_SECONDS_MAX = 600;

  private final Loop loop;
  private final Consumer<Runnable> readOne;
  private int unreadCount;
  private long waitMicros = WAIT_MICROS_MIN;

  /** In how many seconds a further file has failed, since one was last read whole. */
  private int failingSeconds;

  private long lastFailingSecond = Long.MIN_VALUE;

  /** Only the newest round goes on. */
  private int round;

  Rereading(Loop loop, Consumer<Runnable> readOne) {
    this.loop = loop;
    this.readOne = readOne;
  }

  /** For about the first ten minutes. */
  boolean isHopeful() {
    return unreadCount > 0 && waitMicros < HOPEFUL_WAIT_MICROS_MAX;
  }

  void onUnread(int count) {
    boolean hasGrown = count > unreadCount;
    failingSeconds = count < unreadCount ? 0 : failingSeconds;
    unreadCount = count;
    if (hasGrown) {
      haltIfFailed();
      waitMicros = WAIT_MICROS_MIN;
      beginLater(++round);
    }
  }

  private void haltIfFailed() {
    long second = loop.nowMicros() / 1_000_000;
    if (second != lastFailingSecond && ++failingSeconds > FAILING_SECONDS_MAX) {
      throw new UncheckedIOException(
          new IOException("it has failed reads of " + unreadCount + " files of history"));
    }
    lastFailingSecond = second;
  }

  private void beginLater(int own) {
    loop.after(waitMicros, () -> readOn(own, unreadCount));
  }

  private void readOn(int own, int left) {
    if (own != round || unreadCount == 0) {
      return;
    }
    if (left > 0) {
      readOne.accept(() -> readOn(own, left - 1));
    } else {
      waitMicros = Math.min(WAIT_MICROS_MAX, 2 * waitMicros);
      beginLater(own);
    }
  }
}

package tollgate.validator.history;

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

  private final Loop loop;
  private final Consumer<Runnable> readOne;
  private int unreadCount;
  private long waitMicros = WAIT_MICROS_MIN;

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
    unreadCount = count;
    if (hasGrown) {
      waitMicros = WAIT_MICROS_MIN;
      beginLater(++round);
    }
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

package tollgate.validator.door;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;
import tollgate.codec.Hash;
import tollgate.host.Loop;

/**
 * Keeps the door from admitting more than the network gets through.
 *
 * <p>It follows our deployments from the lane's queue until a cut that holds them is certified.
 * Once one has taken over {@link #WAIT_MICROS}, only a window of them may be under way. In each
 * round trip the window is scaled by the wait that is wanted over the wait that was had, and gains
 * a little, as delay-based congestion control does it. That holds the wait just above the wanted
 * one and keeps the network busy. No door needs to know the network's limit, or what the others do.
 */
final class Backlog {
  /** Long enough to take in a burst, and short enough that clients send few copies. */
  static final long WAIT_MICROS = 2_500_000;

  /** What all windows together gain in a round trip, so that an idle door can begin. */
  static final int NETWORK_SLACK = 1_200;

  /** What is under way when waits turn long has proved too much, so the window opens smaller. */
  private static final double ENTRY_SHARE = 0.6;

  private static final double GROWTH_MAX = 2;

  private record Executed(long queuedMicros, long height) {}

  private final Loop loop;
  private final int slack;
  private final SequencedMap<Hash, Long> queuedMicros = new LinkedHashMap<>();
  private final Queue<Executed> uncertified = new ArrayDeque<>();
  private double window;

  /** Those who were turned away come back, so the limit outlasts the long waits. */
  private long limitedUntilMicros = Long.MIN_VALUE;

  Backlog(Loop loop, int lanes) {
    this.loop = loop;
    this.slack = Math.ceilDiv(NETWORK_SLACK, lanes);
  }

  /** Whether waits are long, or the window has been keeping them from growing. */
  boolean isLimited() {
    return loop.nowMicros() < limitedUntilMicros;
  }

  boolean hasRoom() {
    limitIfLate();
    if (!isLimited() || underWay() < window) {
      return true;
    }
    limitedUntilMicros = loop.nowMicros() + WAIT_MICROS;
    return false;
  }

  void onQueued(Hash id) {
    queuedMicros.putIfAbsent(id, loop.nowMicros());
  }

  /** What the merge then delays is no sign of load, so a receipt is not waited for. */
  void onExecuted(Hash id, long height) {
    Long sinceMicros = queuedMicros.remove(id);
    if (sinceMicros != null) {
      uncertified.add(new Executed(sinceMicros, height));
    }
  }

  void onCertified(long height) {
    limitIfLate();
    boolean isLimited = isLimited();
    long nowMicros = loop.nowMicros();
    while (!uncertified.isEmpty() && uncertified.element().height() <= height) {
      long waitMicros = nowMicros - uncertified.remove().queuedMicros();
      if (isLimited) {
        double scale = Math.min(GROWTH_MAX, (double) WAIT_MICROS / waitMicros);
        window = Math.max(slack, window + scale - 1 + slack / window);
      }
    }
  }

  void forget(Hash id) {
    queuedMicros.remove(id);
  }

  private void limitIfLate() {
    long nowMicros = loop.nowMicros();
    if (nowMicros - oldestMicros(nowMicros) > WAIT_MICROS) {
      if (nowMicros >= limitedUntilMicros) {
        window = Math.max(slack, ENTRY_SHARE * underWay());
      }
      limitedUntilMicros = nowMicros + WAIT_MICROS;
    }
  }

  private int underWay() {
    return queuedMicros.size() + uncertified.size();
  }

  private long oldestMicros(long nowMicros) {
    if (!uncertified.isEmpty()) {
      return uncertified.element().queuedMicros();
    }
    return queuedMicros.isEmpty() ? nowMicros : queuedMicros.firstEntry().getValue();
  }
}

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
 * Once one has taken over {@link #WAIT_MICROS}, no more may be under way than came out in the last
 * such time, and a few. By Little's law that holds the wait there, and the network stays busy. No
 * door needs to know the network's limit, or what the others do.
 */
final class Backlog {
  /** Long enough to take in a burst, and short enough that clients send few copies. */
  static final long WAIT_MICROS = 2_500_000;

  /** How many more may be under way in all lanes together, so that an idle door can begin. */
  static final int NETWORK_SLACK = 1_200;

  private record Executed(long queuedMicros, long height) {}

  private final Loop loop;
  private final int slack;
  private final SequencedMap<Hash, Long> queuedMicros = new LinkedHashMap<>();
  private final Queue<Executed> uncertified = new ArrayDeque<>();
  private final Queue<Long> certifiedMicros = new ArrayDeque<>();

  /** Those who were turned away come back, so the limit outlasts the long waits. */
  private long limitedUntilMicros = Long.MIN_VALUE;

  Backlog(Loop loop, int lanes) {
    this.loop = loop;
    this.slack = Math.ceilDiv(NETWORK_SLACK, lanes);
  }

  /** Whether waits are long, or the limit has been keeping them from growing. */
  boolean isLong() {
    long nowMicros = loop.nowMicros();
    return nowMicros < limitedUntilMicros || oldestMicros(nowMicros) < nowMicros - WAIT_MICROS;
  }

  boolean hasRoom() {
    if (!isLong()) {
      return true;
    }
    long nowMicros = loop.nowMicros();
    forgetOldCertified(nowMicros);
    if (queuedMicros.size() + uncertified.size() < certifiedMicros.size() + slack) {
      return true;
    }
    limitedUntilMicros = nowMicros + WAIT_MICROS;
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
    Long nowMicros = loop.nowMicros();
    while (!uncertified.isEmpty() && uncertified.element().height() <= height) {
      uncertified.remove();
      certifiedMicros.add(nowMicros);
    }
    forgetOldCertified(nowMicros);
  }

  void forget(Hash id) {
    queuedMicros.remove(id);
  }

  private long oldestMicros(long nowMicros) {
    if (!uncertified.isEmpty()) {
      return uncertified.element().queuedMicros();
    }
    return queuedMicros.isEmpty() ? nowMicros : queuedMicros.firstEntry().getValue();
  }

  private void forgetOldCertified(long nowMicros) {
    while (!certifiedMicros.isEmpty() && certifiedMicros.element() < nowMicros - WAIT_MICROS) {
      certifiedMicros.remove();
    }
  }
}

package tollgate.validator.door;

import tollgate.host.Loop;
import tollgate.validator.pace.DecayingSum;

/**
 * The one estimate of load: how much the network gets through, how long that takes when nothing
 * queues, and how busy cuts keep this validator. All three are measured, so {@link Cost}'s units
 * only weigh deployments against each other. See journal/one-load.md.
 */
final class Load {
  /** So that a burst can begin, about 2,400 deployments count as done, unless that is slow. */
  static final long COST_MIN = 400_000;

  /** Up to this share of the time with a cut to run, there is time for what can wait. */
  private static final double EASY_SHARE = 0.5;

  /** The usual wait is the least that was seen, and doubles in this long while none is as low. */
  private static final double FORGETTING_MICROS = 400_000_000;

  private final Loop loop;
  private final long memoryMicros;
  private final DecayingSum done;
  private final DecayingSum waited;
  private final DecayingSum slow;
  private final DecayingSum busy;
  private double usualWaitMicros;
  private long certifiedMicros;
  private long ranMicros;

  Load(Loop loop, long memoryMicros) {
    this.loop = loop;
    this.memoryMicros = memoryMicros;
    this.done = new DecayingSum(memoryMicros);
    this.waited = new DecayingSum(memoryMicros);
    this.slow = new DecayingSum(10 * memoryMicros);
    this.busy = new DecayingSum(memoryMicros);
    this.usualWaitMicros = (double) memoryMicros;
    this.certifiedMicros = loop.nowMicros();
    this.ranMicros = certifiedMicros;
  }

  /** A cut that became final then has just run. */
  void onRun(long finalMicros) {
    long now = loop.nowMicros();
    busy.add(Math.max(0, now - Math.max(finalMicros, ranMicros)), now);
    ranMicros = now;
  }

  void onCertified(long cost, long waitedMicros) {
    long now = loop.nowMicros();
    done.add(cost, now);
    waited.add(cost * waitedMicros, now);
    slow.add(waitedMicros > 2 * memoryMicros ? cost : 0, now);
    double forgotten = usualWaitMicros * (1 + (now - certifiedMicros) / FORGETTING_MICROS);
    // The few that come first after a lull say little, so the mean leans on what is usual.
    double prior = COST_MIN / 100.0;
    double mean = (waited.get(now) + prior * forgotten) / (done.get(now) + prior);
    usualWaitMicros = Math.min(forgotten, mean);
    certifiedMicros = now;
  }

  /** The cost that the network has lately got through in so long. */
  double doneIn(long micros) {
    return done.get(loop.nowMicros()) * micros / memoryMicros;
  }

  /** What it is taken to get through in one span of memory. */
  double room() {
    long now = loop.nowMicros();
    return Math.max(COST_MIN * COST_MIN / (COST_MIN + 4 * slow.get(now)), done.get(now));
  }

  /**
   * The wait that shows no queue: the usual one unless the load is easy, and up to a span of memory
   * as this validator falls idle, so that the rate can grow. Past an easy load cuts slow down, and
   * everyone waits longer.
   */
  long unqueuedMicros() {
    double idle = Math.max(0, 1 - busyShare(0) / EASY_SHARE);
    return (long)
        (usualWaitMicros + idle * idle * idle * idle * Math.max(0, memoryMicros - usualWaitMicros));
  }

  /** {@code lateMicros} is how long the oldest final cut has waited to run. */
  boolean isEasy(long lateMicros) {
    return busyShare(lateMicros) < EASY_SHARE;
  }

  double busyShare(long lateMicros) {
    return (busy.get(loop.nowMicros()) + lateMicros) / memoryMicros;
  }
}

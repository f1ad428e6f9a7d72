package tollgate.validator.door;

import tollgate.validator.pace.DecayingSum;

/**
 * How much the network gets through, and how busy cuts keep this validator. Both are measured, so
 * {@link Cost}'s units only weigh deployments against each other. See journal/one-load.md.
 */
final class Load {
  /** So that a burst can begin, about 2,400 deployments count as done, unless that is slow. */
  static final long COST_MIN = 400_000;

  /** Up to this share of the time with a cut to run, there is time for what can wait. */
  private static final double EASY_SHARE = 0.5;

  /** A surge is taken whole up to this many times the rate before it. */
  private static final double HEADROOM_MAX = 4;

  /** With this share of the work queued, a slower validator than this one is the limit. */
  private static final double QUEUED_SHARE_MAX = 0.25;

  private final Clock clock;
  private final long memoryMicros;
  private final DecayingSum done;
  private final DecayingSum queued;
  private final DecayingSum slow;
  private final DecayingSum busy;
  private long ranMicros;

  Load(Clock clock, long memoryMicros) {
    this.clock = clock;
    this.memoryMicros = memoryMicros;
    this.done = new DecayingSum(memoryMicros);
    this.queued = new DecayingSum(memoryMicros);
    this.slow = new DecayingSum(10 * memoryMicros);
    this.busy = new DecayingSum(memoryMicros);
    this.ranMicros = clock.nowMicros();
  }

  /** Goes on from another's measures. */
  Load(Clock clock, Load before) {
    this.clock = clock;
    this.memoryMicros = before.memoryMicros;
    this.done = before.done;
    this.queued = before.queued;
    this.slow = before.slow;
    this.busy = before.busy;
    this.ranMicros = before.ranMicros;
  }

  /** A cut that became final then has just run. */
  void onRun(long finalMicros) {
    long now = clock.nowMicros();
    busy.add(Math.max(0, now - Math.max(finalMicros, ranMicros)), now);
    ranMicros = now;
  }

  void onCertified(long cost, boolean wasQueued, boolean wasSlow) {
    long now = clock.nowMicros();
    queued.add(wasQueued ? cost : 0, now);
    done.add(cost, now);
    slow.add(wasSlow ? cost : 0, now);
  }

  /** The cost that the network has lately got through in so long. */
  double doneIn(long micros) {
    return done.get(clock.nowMicros()) * micros / memoryMicros;
  }

  /** What it is taken to get through in one span of memory. */
  double room() {
    long now = clock.nowMicros();
    return Math.max(COST_MIN * COST_MIN / (COST_MIN + 4 * slow.get(now)), done.get(now));
  }

  /** The same or more: while nothing queues, what it would get through if it were never idle. */
  double roomWithHeadroom() {
    double lately = done.get(clock.nowMicros());
    double calm =
        Math.max(0, 1 - queued.get(clock.nowMicros()) / (QUEUED_SHARE_MAX * (1 + lately)));
    double headroom = Math.clamp(1 / busyShare(0), 1, HEADROOM_MAX);
    return Math.max(room(), lately * (1 + calm * (headroom - 1)));
  }

  /** From 1 with no cut to run, to 0 with always one. It is small well before that. */
  double idleness() {
    double idle = Math.max(0, 1 - busyShare(0));
    return idle * idle;
  }

  /** {@code lateMicros} is how long the oldest final cut has waited to run. */
  boolean isEasy(long lateMicros) {
    return busyShare(lateMicros) < EASY_SHARE;
  }

  double busyShare(long lateMicros) {
    return (busy.get(clock.nowMicros()) + lateMicros) / memoryMicros;
  }
}

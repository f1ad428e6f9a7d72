package tollgate.validator.door;

import tollgate.validator.pace.DecayingSum;

/**
 * What is under way in all lanes, from its block to its certificate, by rank.
 *
 * <p>Some of that is only on its way: as much as the network gets through in one <i>path</i>, which
 * follows the round that consensus measures. The rest waits to be run. A rank has room while what
 * waits, of all that is ranked as well or better, is a short queue at the rate that the network has
 * lately shown. Worse ranks never count against better ones. No door needs to know the network's
 * limit, and a stall closes it by itself.
 */
final class Backlog {
  /** Path and queue together may always take this long, after which clients send a copy. */
  static final long WAIT_MICROS = 1_200_000;

  /** And a burst may always queue for this long. */
  private static final long QUEUE_MICROS = 1_000_000;

  /** A round is two votes. The wait for a cut, its run and the vote on that are nearly two more. */
  private static final double PATH_ROUNDS = 1.875;

  /** Past this, rounds are long because links or cores are full. */
  private static final long PATH_MICROS_MAX = 3_000_000;

  /** A far lane's path is longer than the mean by up to this much. */
  private static final long PATH_SPREAD_MICROS = 250_000;

  static final long COST_MIN = Load.COST_MIN;

  /** Of an even part. */
  private static final double OWN_PART = 0.125;

  /** Long enough for cold validators to have shown a rate. */
  private static final long OPENING_MICROS = 10_000_000;

  /** Of an even part. A busy door has several times the usual one's clients. */
  private static final double OPENING_PARTS = 4;

  /** Retries find the quickest doors, which are under half busy while the slowest are full. */
  private static final double QUIET_SHARE = 1.0 / 3;

  /** The part of the queue that is given up when everything is being shed. */
  private static final double YIELDING = 0.7;

  /** A door that has lately shed all for this long has an overload behind it, and not a burst. */
  private static final long BURST_MICROS_MAX = 6_000_000;

  /** Until it has lately shed all for this long, it has only met a stall. */
  private static final long STALL_MICROS_MAX = 1_000_000;

  /** What a door has behind it, by how long it has been shedding. */
  private enum Spell {
    STALL,
    BURST,
    OVERLOAD
  }

  Load load;
  private final Clock clock;
  private final int lanes;
  private final long[] inAllLanes = new long[Shares.RANKS];
  private final long[] inOurLane = new long[Shares.RANKS];
  private DecayingSum ourLastWait = new DecayingSum(WAIT_MICROS);
  private final RankedSum ourLastJourney = new RankedSum(Pauses.JOURNEY_MICROS);
  private final DecayingSum ourShed = new DecayingSum(WAIT_MICROS);
  private final DecayingSum ourNewShed = new DecayingSum(WAIT_MICROS);
  private final DecayingSum ourRetries = new DecayingSum(WAIT_MICROS);
  private final DecayingSum sheddingMicros = new DecayingSum(Shares.MEMORY_MICROS);
  private long shedAtMicros;
  private long openedMicros = -OPENING_MICROS;
  private double stragglersExcess;
  private long pathMicros = WAIT_MICROS - QUEUE_MICROS;

  Backlog(Clock clock, int lanes) {
    this.clock = clock;
    this.lanes = lanes;
    this.load = new Load(clock, WAIT_MICROS);
  }

  /** A new committee is much the same machines, under the same load. */
  void goOnFrom(Backlog before) {
    load = new Load(clock, before.load);
    ourLastWait = before.ourLastWait;
    openedMicros = before.openedMicros;
    pathMicros = before.pathMicros;
  }

  void onRound(long roundMicros) {
    pathMicros = Math.min((long) (PATH_ROUNDS * roundMicros), PATH_MICROS_MAX);
  }

  /**
   * A little of the room is ours whatever other lanes hold, so liars cannot close a door.
   *
   * @param lateMicros how long a final cut has waited for its checks. Blocks that are not checked
   *     yet are not counted, so that much of the wait is gone already
   */
  boolean hasRoomFor(int rank, long lateMicros) {
    return hasRoomFor(rank, lateMicros, 0, /* mayBeFlood= */ false);
  }

  /**
   * The same behind what this door is still {@code checking}, which will have entered by then. The
   * headroom is for a surge, so a flood gets none of it.
   */
  boolean hasRoomFor(int rank, long lateMicros, long checking, boolean mayBeFlood) {
    double room = (mayBeFlood ? load.room() : load.roomWithHeadroom()) * waitMicros() / WAIT_MICROS;
    if (isPastOpeningPart(rank, checking, room)) {
      return false;
    }
    long heard = upTo(rank, inAllLanes);
    double underWay = heard + (heard < room / 2 ? 0 : checking + unheardUpTo(rank, checking));
    return underWay < room * (WAIT_MICROS - lateMicros) / WAIT_MICROS
        || upTo(rank, inOurLane) < room * OWN_PART / lanes;
  }

  /** Call it for as long as the door is closed. */
  void onClosed() {
    openedMicros = clock.nowMicros();
  }

  /**
   * After an outage a crowd waits at every door, and each would take the whole room before it had
   * heard of the others. So one that has just opened takes a part, which grows as it is certified.
   */
  private boolean isPastOpeningPart(int rank, long checking, double room) {
    long now = clock.nowMicros();
    return now - openedMicros < OPENING_MICROS
        && upTo(rank, inOurLane) + checking
            >= room * OPENING_PARTS / lanes + 2 * ourLastWait.get(now)
        && lanes > OPENING_PARTS;
  }

  /**
   * Whether those who are within their share leave the network without a queue. Retries wait for
   * that, so they cannot keep an overload alive. They have a part of their own, so they never
   * starve. But where only a stall has turned them away, they are as good as new.
   *
   * <p>A network that is full but has no queue is still a fifth slower. That is worth the few
   * seconds in which it serves a burst whole. What an overload has left would fill it until their
   * windows closed, so those get half as much. Nor may they fill it at the cost of slower members:
   * while too many of those fall behind, retries get only half their part, and a quiet core's time.
   *
   * @param checking the cost of the retries that this door is checking. Other doors are taken to
   *     have as many, or all would let a crowd in before the first of it had entered
   */
  boolean hasRoomForRetries(long checking) {
    int rank = Shares.FIRST_RANK_PAST_SHARE - 1;
    if (ourShed.get(clock.nowMicros()) >= 1 && spell() == Spell.STALL) {
      return hasRoomFor(rank, 0, checking, /* mayBeFlood= */ false);
    }
    long unheardMicros = Pauses.JOURNEY_MICROS * (lanes - 1) / lanes;
    long micros = unheardMicros + unqueuedMicros();
    if (load.busyShare(0) > QUIET_SHARE) {
      micros -= (long) (stragglersExcess * micros);
    }
    double ownPart = OWN_PART * (1 - stragglersExcess / 2);
    return ourRetries.get(clock.nowMicros()) + checking < load.room() * ownPart / lanes
        || upTo(rank, inAllLanes) + unheardUpTo(rank, 0) + checking * lanes
            < load.doneIn(spell() == Spell.OVERLOAD ? micros / 2 : micros);
  }

  void onShed(long cost) {
    long now = clock.nowMicros();
    sheddingMicros.add((long) (shedShare() * Math.min(now - shedAtMicros, WAIT_MICROS)), now);
    shedAtMicros = now;
    ourShed.add(cost, now);
  }

  /** What has just been shed was no retry. */
  void onNewShed(long cost) {
    ourNewShed.add(cost, clock.nowMicros());
  }

  double newShedShare() {
    double shed = ourNewShed.get(clock.nowMicros());
    return shed / (Cost.ORDINARY + shed + ourLastWait.get(clock.nowMicros()));
  }

  void onStragglers(double excess) {
    stragglersExcess = excess;
  }

  private Spell spell() {
    double micros = sheddingMicros.get(clock.nowMicros());
    if (micros < STALL_MICROS_MAX) {
      return Spell.STALL;
    }
    return micros < BURST_MICROS_MAX ? Spell.BURST : Spell.OVERLOAD;
  }

  private double shedShare() {
    double shed = ourShed.get(clock.nowMicros());
    return shed / (1 + shed + ourLastWait.get(clock.nowMicros()));
  }

  /**
   * A queue is there to take a burst whole. While most is shed anyway it only makes everyone wait,
   * and leaves the slowest validator no moment in which to catch up.
   */
  private double waitMicros() {
    long most = pathMicros + queueMicros();
    double share =
        switch (spell()) {
          case STALL -> 0;
          case BURST -> shedShare();
          case OVERLOAD -> Math.min(1, 3 * shedShare());
        };
    return most - YIELDING * share * (most - unqueuedMicros());
  }

  /**
   * On an idle core the rate lately shown is far below the limit, so more leaves no queue. But a
   * door that has had to shed has seen the limit, and only a core that is nearly idle says
   * otherwise.
   */
  private long unqueuedMicros() {
    double idle = load.idleness();
    double idleness = spell() == Spell.STALL ? idle : idle * idle * idle * idle;
    return pathMicros + (long) (idleness * queueMicros());
  }

  private long queueMicros() {
    return Math.max(QUEUE_MICROS, WAIT_MICROS - pathMicros);
  }

  void onRetry(long cost) {
    ourRetries.add(cost, clock.nowMicros());
  }

  void add(int rank, long cost, boolean isOurs) {
    inAllLanes[rank] += cost;
    inOurLane[rank] += isOurs ? cost : 0;
    if (isOurs && cost > 0) {
      ourLastJourney.add(rank, cost, clock.nowMicros());
    }
  }

  void onCertified(long cost, boolean isOurs, long waitedMicros) {
    load.onCertified(
        cost,
        /* wasQueued= */ waitedMicros > pathMicros + PATH_SPREAD_MICROS,
        /* wasSlow= */ waitedMicros > 2 * (pathMicros + queueMicros()));
    ourLastWait.add(isOurs ? cost : 0, clock.nowMicros());
  }

  /**
   * What the other doors have taken that we have yet to hear of, if they did as we did, each in its
   * usual measure. Without it, all would let their whole crowds in whenever some room came free.
   */
  private double unheardUpTo(int rank, long checking) {
    long now = clock.nowMicros();
    double ours = ourLastJourney.upTo(rank, now) + checking;
    return ours * (Math.clamp(load.doneIn(WAIT_MICROS) / (1 + ourLastWait.get(now)), 1, lanes) - 1);
  }

  static long upTo(int rank, long[] costs) {
    long sum = 0;
    for (int better = 0; better <= rank; better++) {
      sum += costs[better];
    }
    return sum;
  }
}

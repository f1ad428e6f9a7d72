package tollgate.validator.door;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.RecentRows;
import tollgate.host.Host;
import tollgate.validator.door.Connections.Turn;
import tollgate.validator.door.Flights.Leg;
import tollgate.validator.metrics.Count;
import tollgate.validator.metrics.Metrics;
import tollgate.validator.metrics.Stage;

/**
 * The admission rule. It follows every lane's deployments from their blocks to their certificates,
 * and says whether there is room for one more of a given rank.
 */
final class Gate {
  /** Some seconds of an overload. One that comes again within them is remembered anew. */
  private static final int SHED_IDS_MIN = 65_536;

  private static final int STRANGERS_IDS_MIN = 32_768;

  /** A stranger that is back sooner starts its wait anew, so sending copies earns nothing. */
  static final long RETURN_MICROS_MIN = 250_000;

  /** A block that is not final after this long was a liar's, or went to a leader that failed. */
  static final long LOST_MICROS = 10_000_000;

  /** Looking for those may read every row. */
  private static final long SWEEP_MICROS = 1_000_000;

  final Clock clock;
  final Shares shares;
  final Backlog backlog;
  final Connections connections;
  final Overdrafts overdrafts;
  final QueueRoom queueRoom;
  private final int self;
  private final int lanes;
  private final LongSupplier lateMicros;
  private LongSupplier uncheckedMicros = () -> 0;
  private final Metrics metrics;
  private final SpareRoom spare;
  private final Pauses pauses;
  private final Flights flights = new Flights();

  /** The lanes that have brought copies of what is under way, once any has. */
  private final Map<Hash, BitSet> copiers = new HashMap<>();

  private final RecentRows retries = new RecentRows(SHED_IDS_MIN, 0);

  /** For each deployment that was shed here as a stranger's, the time from which it is not one. */
  private final RecentRows welcomeMicros = new RecentRows(STRANGERS_IDS_MIN, 1);

  private final long[] checking = new long[Shares.RANKS];
  private long checkingRetries;
  private long ranHeight;
  private long sweepMicros;

  /** {@code lateMicros} tells how long the oldest final cut has waited to run here. */
  Gate(Host host, int self, int lanes, LongSupplier lateMicros, Metrics metrics) {
    this.clock = new Clock(host.loop());
    this.self = self;
    this.lanes = lanes;
    this.lateMicros = lateMicros;
    this.metrics = metrics;
    this.shares = new Shares(clock);
    this.connections = new Connections(clock, lanes);
    this.overdrafts = new Overdrafts(clock);
    this.queueRoom = new QueueRoom(clock, self, lanes);
    this.backlog = new Backlog(clock, lanes);
    this.spare = new SpareRoom(clock, this::isEasy);
    this.pauses = new Pauses(host, lanes);
  }

  /**
   * Takes how long the oldest final cut has waited for its checks. One that only waits to run is in
   * the backlog already, and must not count twice.
   */
  void allowFor(LongSupplier uncheckedMicros) {
    this.uncheckedMicros = uncheckedMicros;
  }

  /**
   * Charges nothing, so it may be asked before the payer's signature is checked.
   *
   * <p>The room must have been there throughout a pause. Otherwise all whose pauses had run on
   * while it was gone would enter together.
   */
  Optional<Denial> denialOf(Claim claim, long source, long pausedMicros) {
    return judge(claim, source, pausedMicros, /* isChecked= */ true);
  }

  /** The same for one that has yet to be checked, behind those that are being checked now. */
  Optional<Denial> denialOfCheck(Claim claim, long source) {
    return judge(claim, source, 0, /* isChecked= */ false);
  }

  /**
   * Keeps its room while it is checked, and returns what ends that. Otherwise, whenever some room
   * came free, a whole crowd would be checked for it.
   */
  Runnable onChecking(Claim claim) {
    int rank = shares.rankOf(claim);
    long retryCost = isRetry(claim.id()) ? claim.cost() : 0;
    checking[rank] += claim.cost();
    checkingRetries += retryCost;
    return () -> {
      checking[rank] -= claim.cost();
      checkingRetries -= retryCost;
    };
  }

  private Optional<Denial> judge(Claim claim, long source, long pausedMicros, boolean isChecked) {
    forgetLost();
    long since = now() - pausedMicros;
    Turn turn = connections.turnOf(source, claim.cost(), since);
    if (turn == Turn.NEVER || (turn == Turn.LAST && !spare.ofTheLast().hasHadRoomSince(since))) {
      connections.onThrottled(source);
      return Optional.of(Denial.FAILING);
    }
    int rank = shares.rankOf(claim);
    boolean isCrowded = pausedMicros == 0 && pauses.isFullFor(claim, rank);
    if (isCrowded
        || (needsSpareRoom(claim, rank) && !spare.hasRoomFor(rank, claim.cost(), since))) {
      connections.onNoRoom(source, claim.cost());
      return Optional.of(Denial.NO_SPARE_ROOM);
    }
    long graceMicros = graceMicros(claim, rank, source);
    long ahead = isChecked ? 0 : Backlog.upTo(rank, checking);
    long goneMicros = uncheckedMicros.getAsLong() - graceMicros;
    if (!backlog.hasRoomFor(rank, goneMicros, ahead, /* mayBeFlood= */ graceMicros < 0)) {
      if (graceMicros == 0) {
        backlog.onShed(claim.cost());
        if (!isRetry(claim.id())) {
          backlog.onNewShed(claim.cost());
        }
        holdBackAsRetry(claim.id());
      } else if (graceMicros < 0) {
        welcomeMicros.set(welcomeMicros.open(claim.id()), 0, now() + RETURN_MICROS_MIN);
      }
      // Shedding must not hide a flood, nor make one of an overload of ordinary deployments.
      if (graceMicros < 0 || claim.isDear()) {
        connections.onNoRoom(source, claim.cost());
      }
      return Optional.of(Denial.BACKLOG);
    }
    return !isRetry(claim.id()) || hasRoomForRetries(isChecked ? 0 : checkingRetries)
        ? Optional.empty()
        : Optional.of(Denial.RETRY);
  }

  /** How much longer than others' its wait may be, or how much shorter. */
  private long graceMicros(Claim claim, int rank, long source) {
    // Slow answers make honest clients open connections, but unlike a flood they try again.
    if (connections.mayBeOfTheFlood(source) && !hasWaitedHere(claim.id())) {
      return isEasy() ? -Backlog.WAIT_MICROS / 2 : -Backlog.WAIT_MICROS;
    }
    // Shedding one that publishes strands all its callers, who then cost more than it would have.
    return claim.publishes() && !needsSpareRoom(claim, rank) ? Backlog.WAIT_MICROS : 0;
  }

  private boolean hasWaitedHere(Hash id) {
    int row = welcomeMicros.find(id);
    return row != RecentRows.ABSENT && welcomeMicros.get(row, 0) <= now();
  }

  /**
   * This door has had no room for it, or its sender says that others have had none. Anyone can say
   * so, so it must never be an advantage.
   */
  void holdBackAsRetry(Hash id) {
    retries.open(id);
  }

  boolean hasRoomForRetries() {
    return hasRoomForRetries(checkingRetries);
  }

  /** A flood never retries, so whoever it had once shut out would stand behind it to its end. */
  private boolean hasRoomForRetries(long ahead) {
    return connections.isFlooded() || backlog.hasRoomForRetries(ahead);
  }

  private boolean isRetry(Hash id) {
    return retries.find(id) != RecentRows.ABSENT;
  }

  /** Runs one of the two, the second after listening to the other doors. */
  void pause(Claim claim, long source, Runnable atOnce, Runnable afterPause) {
    int rank = shares.rankOf(claim);
    boolean isLast = connections.turnOf(source, claim.cost(), now()) != Turn.USUAL;
    long room = isLast ? SpareRoom.LAST_COST_PER_SECOND : SpareRoom.BURST;
    long micros = pauses.drawMicros(claim, rank, room, shares.sendsCopies(claim.payer()));
    metrics.time(Stage.PAUSE, micros);
    if (micros == 0) {
      atOnce.run();
    } else {
      pauses.begin(claim, rank, micros, afterPause);
    }
  }

  /** Warms the cache for some deployments that are about to be followed. */
  <T> void prefetch(List<T> items, Function<T, Hash> idOf) {
    flights.prefetch(items, idOf);
  }

  /** Whether a cut has lately held it. */
  boolean wasInACut(Hash id) {
    Leg leg = flights.legOf(flights.find(id));
    return leg == Leg.QUEUED || leg == Leg.LANDED;
  }

  boolean isUnderWay(Hash id) {
    return flights.legOf(flights.find(id)) == Leg.UNDER_WAY;
  }

  /** A deployment has entered our lane, or has come in another's block. */
  void onEntered(Claim claim, int lane) {
    int row = flights.open(claim.id());
    Leg leg = flights.legOf(row);
    if (leg == Leg.UNDER_WAY) {
      onCopy(flights.claimOf(row, claim.id()), flights.rankOf(row), lane);
    } else if (leg == Leg.NONE) {
      int rank = shares.rankOf(claim);
      flights.begin(row, claim, rank, lane == self, now());
      shares.countPending(claim, 1);
      backlog.add(rank, claim.cost(), lane == self);
      if (lane == self && isRetry(claim.id())) {
        backlog.onRetry(claim.cost());
      }
      metrics.count(Count.COST, claim.cost());
      if (needsSpareRoom(claim, rank)) {
        takeSpareRoom(rank, Math.max(claim.cost(), Cost.ORDINARY));
      }
    }
  }

  /**
   * The usual case: a cut has run one that was under way, in the name of a payer who is beyond
   * doubt. Returns what it had claimed, or does nothing if it is no such.
   */
  @Nullable Claim tryToLand(Hash id, long height) {
    int row = flights.find(id);
    if (flights.legOf(row) != Leg.UNDER_WAY) {
      return null;
    }
    Claim claim = flights.claimOf(row, id);
    if (claim.isUnconfirmed()) {
      return null;
    }
    leaveLane(claim);
    flights.land(row, height);
    flights.settle(row, height);
    return claim;
  }

  /** Whether {@link #tryToLand} has done all that this cut asks for it. */
  boolean isSettledAt(Hash id, long height) {
    return flights.isSettledAt(flights.find(id), height);
  }

  /** A cut has held the deployment. Returns what it had claimed, unless this is a later copy. */
  Optional<Claim> onExecuted(Hash id, long height, long finalMicros) {
    onRun(height, finalMicros);
    int row = flights.open(id);
    Optional<Claim> claim = take(row, id);
    claim.ifPresent(_ -> flights.land(row, height));
    return claim;
  }

  /**
   * The same for one that the cut had no time for. It keeps its room until {@link #onDequeued}, so
   * a short queue in the ledger counts as backlog, by rank. A long one is for the {@link
   * QueueRoom}.
   */
  Optional<Claim> onQueued(Hash id) {
    int row = flights.open(id);
    Optional<Claim> claim = take(row, id);
    claim.ifPresent(_ -> flights.move(row, Leg.QUEUED));
    return claim;
  }

  /** A cut has begun or refused a deployment, which may have been queued. */
  void onDequeued(Hash id, long height) {
    int row = flights.find(id);
    if (flights.legOf(row) == Leg.QUEUED) {
      flights.land(row, height);
    }
  }

  /** A cut that became final then has run. Only the first word of each counts. */
  void onRun(long height, long finalMicros) {
    if (height != ranHeight) {
      ranHeight = height;
      backlog.load.onRun(finalMicros);
      spare.adjust();
    }
  }

  /** Whether cuts leave this validator time for what can wait. */
  boolean isEasy() {
    return backlog.load.isEasy(lateMicros.getAsLong());
  }

  double busyShare() {
    return backlog.load.busyShare(lateMicros.getAsLong());
  }

  /** Its run has set off work that others had parked, which no door could foresee. */
  void onWoke(Claim claim, long cost) {
    if (cost > 0) {
      shares.onWoke(claim.payer(), cost);
      takeSpareRoom(shares.rankOf(claim), cost);
    }
  }

  void onCertified(long height) {
    forgetLost();
    long now = now();
    flights.certifyUpTo(
        height,
        (rank, cost, isOurs, sinceMicros) -> {
          release(rank, cost, isOurs, sinceMicros);
          backlog.onCertified(cost, isOurs, now - sinceMicros);
        });
  }

  /** Forgets what is under way, whose cuts this validator may never run. */
  void clear() {
    forgetBefore(Long.MAX_VALUE);
    flights.certifyUpTo(Long.MAX_VALUE, this::release);
  }

  /** A copy takes no room from anyone who is within their share. */
  private void onCopy(Claim first, int rank, int lane) {
    takeSpareRoom(Math.max(rank, Shares.FIRST_RANK_PAST_SHARE), first.excess());
    BitSet copying = copiers.computeIfAbsent(first.id(), _ -> new BitSet());
    copying.set(lane);
    // Liars hold under a third of the lanes, and an honest client may fail over once more.
    if (copying.cardinality() > lanes / 3 + 1) {
      shares.onCopied(first.payer());
    }
  }

  private void takeSpareRoom(int rank, long cost) {
    metrics.count(Count.SPARE_COST, cost);
    spare.take(rank, cost);
  }

  private static boolean needsSpareRoom(Claim claim, int rank) {
    return claim.isDear() || rank >= Shares.FIRST_RANK_PAST_SHARE;
  }

  private void forgetLost() {
    if (now() >= sweepMicros) {
      sweepMicros = now() + SWEEP_MICROS;
      forgetBefore(now() - LOST_MICROS);
    }
  }

  private void forgetBefore(long micros) {
    for (Hash id : flights.enteredBefore(micros)) {
      int row = flights.find(id);
      take(row, id);
      flights.lose(row, this::release);
    }
  }

  /** What it had claimed, if it was under way. Otherwise its id is remembered. */
  private Optional<Claim> take(int row, Hash id) {
    if (flights.legOf(row) == Leg.NONE) {
      flights.move(row, Leg.LANDED);
    }
    if (flights.legOf(row) != Leg.UNDER_WAY) {
      return Optional.empty();
    }
    Claim claim = flights.claimOf(row, id);
    leaveLane(claim);
    return Optional.of(claim);
  }

  private void leaveLane(Claim claim) {
    shares.countPending(claim, -1);
    if (!copiers.isEmpty()) {
      copiers.remove(claim.id());
    }
  }

  private void release(int rank, long cost, boolean isOurs, long unusedSinceMicros) {
    backlog.add(rank, -cost, isOurs);
  }

  private long now() {
    return clock.nowMicros();
  }
}

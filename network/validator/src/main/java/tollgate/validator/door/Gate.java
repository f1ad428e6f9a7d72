package tollgate.validator.door;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import tollgate.codec.Hash;
import tollgate.codec.Recent;
import tollgate.host.Host;
import tollgate.validator.pace.DecayingSum;

/**
 * The admission rule. It follows every lane's deployments from their blocks to their certificates,
 * and says whether there is room for one more of a given rank.
 */
final class Gate {
  /** About how long a block takes to reach the other doors. */
  private static final long JOURNEY_MICROS = 150_000;

  private static final int EXECUTED_IDS_MAX = 32_768;

  /** A block that is not final after this long was a liar's, or went to a leader that failed. */
  static final long LOST_MICROS = 10_000_000;

  private record Flight(Claim claim, int rank, boolean isOurs, long sinceMicros, BitSet copiers) {}

  private record Landed(Flight flight, long height) {}

  final Shares shares;
  private final Host host;
  private final int self;
  private final int lanes;
  private final LongSupplier lateMicros;
  private final Backlog backlog;
  private final SpareRoom spare;
  private final DecayingSum dearHere = new DecayingSum(JOURNEY_MICROS);
  private final SequencedMap<Hash, Flight> unexecuted = new LinkedHashMap<>();
  private final Recent<Hash, Boolean> executed = new Recent<>(EXECUTED_IDS_MAX);
  private final Queue<Landed> uncertified = new ArrayDeque<>();

  /** {@code lateMicros} tells how long the oldest final cut has waited to run here. */
  Gate(Host host, int self, int lanes, LongSupplier lateMicros) {
    this.host = host;
    this.self = self;
    this.lanes = lanes;
    this.lateMicros = lateMicros;
    this.shares = new Shares(host.loop());
    this.backlog = new Backlog(host.loop(), lanes);
    this.spare = new SpareRoom(host.loop());
  }

  /** Charges nothing, so it may be asked before the payer's signature is checked. */
  Optional<Denial> denialOf(Claim claim) {
    forgetLost();
    int rank = shares.rankOf(claim);
    if (needsSpareRoom(claim, rank) && !spare.hasRoomFor(rank)) {
      return Optional.of(Denial.NO_SPARE_ROOM);
    }
    return backlog.hasRoomFor(rank, lateMicros.getAsLong())
        ? Optional.empty()
        : Optional.of(Denial.BACKLOG);
  }

  /**
   * How long to listen to the other doors before entering. The odds of a wait grow exponentially
   * with its length, so that a few doors go first and the rest hear of them in time, however many
   * they are. That keeps them from all taking the same spare room, or all sending the same copy.
   */
  long drawPauseMicros(Claim claim) {
    double contenders = shares.sendsCopies(claim.payer()) ? lanes : 0;
    if (claim.isDear()) {
      dearHere.add(claim.cost(), now());
      contenders = Math.max(contenders, lanes * dearHere.get(now()) / SpareRoom.BURST);
    }
    return contenders <= 1
        ? 0
        : (long) (JOURNEY_MICROS * StrictMath.log(Math.max(1, contenders * draw())));
  }

  boolean isUnderWay(Hash id) {
    return unexecuted.containsKey(id);
  }

  /** A deployment has entered our lane, or has come in another's block. */
  void onEntered(Claim claim, int lane) {
    Flight earlier = unexecuted.get(claim.id());
    if (earlier != null) {
      onCopy(earlier, lane);
    } else if (executed.get(claim.id()) == null) {
      int rank = shares.rankOf(claim);
      unexecuted.put(claim.id(), new Flight(claim, rank, lane == self, now(), new BitSet(0)));
      shares.countPending(claim, 1);
      backlog.add(rank, claim.cost(), lane == self);
      if (needsSpareRoom(claim, rank)) {
        spare.take(rank, claim.cost());
      }
    }
  }

  /** A cut has held the deployment. Returns what it had claimed, unless this is a later copy. */
  Optional<Claim> onExecuted(Hash id, long height, long finalMicros) {
    executed.put(id, true);
    Optional<Flight> flight = take(id);
    flight.ifPresent(it -> uncertified.add(new Landed(it, height)));
    spare.onWait(now() - finalMicros);
    return flight.map(Flight::claim);
  }

  /** Its run has set off work that others had parked, which no door could foresee. */
  void onWoke(Claim claim, long cost) {
    if (cost > 0) {
      shares.onWoke(claim.payer(), cost);
      spare.take(shares.rankOf(claim), cost);
    }
  }

  /** Whether next to nothing asks for spare room. */
  boolean isQuiet() {
    return spare.isQuiet();
  }

  void onCertified(long height) {
    forgetLost();
    while (!uncertified.isEmpty() && uncertified.element().height() <= height) {
      Landed landed = uncertified.remove();
      release(landed.flight());
      backlog.onCertified(landed.flight().claim().cost(), now() - landed.flight().sinceMicros());
    }
  }

  /** Forgets what is under way, whose cuts this validator may never run. */
  void clear() {
    while (!unexecuted.isEmpty()) {
      forgetOldest();
    }
    uncertified.forEach(landed -> release(landed.flight()));
    uncertified.clear();
  }

  /** A copy takes no room from anyone who is within their share. */
  private void onCopy(Flight first, int lane) {
    spare.take(Math.max(first.rank(), Shares.FIRST_RANK_PAST_SHARE), first.claim().excess());
    first.copiers().set(lane);
    // Liars hold under a third of the lanes, and an honest client may fail over once more.
    if (first.copiers().cardinality() > lanes / 3 + 1) {
      shares.onCopied(first.claim().payer());
    }
  }

  private static boolean needsSpareRoom(Claim claim, int rank) {
    return claim.isDear() || rank >= Shares.FIRST_RANK_PAST_SHARE;
  }

  private void forgetLost() {
    while (!unexecuted.isEmpty()
        && now() - unexecuted.firstEntry().getValue().sinceMicros() > LOST_MICROS) {
      forgetOldest();
    }
  }

  private void forgetOldest() {
    take(unexecuted.firstEntry().getKey()).ifPresent(this::release);
  }

  private Optional<Flight> take(Hash id) {
    Flight flight = unexecuted.remove(id);
    if (flight != null) {
      shares.countPending(flight.claim(), -1);
    }
    return Optional.ofNullable(flight);
  }

  private void release(Flight flight) {
    backlog.add(flight.rank(), -flight.claim().cost(), flight.isOurs());
  }

  private double draw() {
    return host.random().nextDouble();
  }

  private long now() {
    return host.loop().nowMicros();
  }
}

package tollgate.validator.door;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import tollgate.codec.Hash;
import tollgate.host.Host;

/**
 * Each door for itself. It watches its own deployments' waits, and while they are long it lowers
 * the worst rank that it takes. Loads still come from final cuts, but no door counts other lanes.
 */
final class Gate {
  static final long LOST_MICROS = 10_000_000;
  private static final long WAIT_MICROS = 600_000;
  private static final long STEP_MICROS = 200_000;

  private record Flight(Claim claim, int rank, long sinceMicros) {}

  private record Landed(Flight flight, long height) {}

  final Shares shares;
  private final Host host;
  private final int self;
  private final Map<Hash, Claim> seen = new HashMap<>();
  private final java.util.SequencedMap<Hash, Flight> ours = new java.util.LinkedHashMap<>();
  private final Queue<Landed> uncertified = new ArrayDeque<>();
  private int worstRank = Shares.RANKS;
  private int worstRankTaken;
  private long longestMicros;
  private long steppedMicros;

  Gate(Host host, int self, int lanes, java.util.function.LongSupplier lateMicros) {
    this.host = host;
    this.self = self;
    this.shares = new Shares(host.loop());
  }

  Optional<Denial> denialOf(Claim claim) {
    if (now() - steppedMicros >= STEP_MICROS) {
      long oldest = ours.isEmpty() ? 0 : now() - ours.firstEntry().getValue().sinceMicros();
      boolean isLong = Math.max(oldest, longestMicros) > WAIT_MICROS;
      worstRank =
          Math.clamp(isLong ? Math.min(worstRank, worstRankTaken) - 2 : worstRank + 1, 6, Shares.RANKS);
      worstRankTaken = worstRank;
      longestMicros = 0;
      steppedMicros = now();
    }
    return shares.rankOf(claim) <= worstRank ? Optional.empty() : Optional.of(Denial.BACKLOG);
  }

  long drawPauseMicros(Claim claim) {
    return 0;
  }

  boolean isUnderWay(Hash id) {
    return seen.containsKey(id);
  }

  void onEntered(Claim claim, int lane) {
    if (seen.putIfAbsent(claim.id(), claim) == null && lane == self) {
      int rank = shares.rankOf(claim);
      worstRankTaken = Math.max(worstRankTaken, rank);
      ours.put(claim.id(), new Flight(claim, rank, now()));
    }
  }

  Optional<Claim> onExecuted(Hash id, long height, long finalMicros) {
    Optional.ofNullable(ours.remove(id)).ifPresent(it -> uncertified.add(new Landed(it, height)));
    return Optional.ofNullable(seen.remove(id));
  }

  void onCertified(long height) {
    while (!uncertified.isEmpty() && uncertified.element().height() <= height) {
      longestMicros = Math.max(longestMicros, now() - uncertified.remove().flight().sinceMicros());
    }
  }

  void clear() {
    seen.clear();
    ours.clear();
    uncertified.clear();
  }

  private long now() {
    return host.loop().nowMicros();
  }
}

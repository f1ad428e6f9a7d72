package tollgate.validator.door;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import tollgate.codec.Hash;
import tollgate.codec.Recent;
import tollgate.host.Host;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;
import tollgate.state.Dropped;
import tollgate.validator.execution.CheckedBlock;
import tollgate.validator.execution.Entry;
import tollgate.validator.execution.Executed;

/** Says who has had their share of our lane, and learns that from what final cuts did. */
final class Throttle {
  /** Clients that fail over send a few copies. More than this many is a flood. */
  static final int FREE_COPIES = 3;

  private static final int TRACKED_MAX = 4096;

  /** How many runs a program's usual length is averaged over. */
  private static final int RUNS_AVERAGED = 16;

  /**
   * A claim on our lane.
   *
   * @param costOfBytes what it costs to carry and check
   * @param isCovered false if the payer has more in flight here than it holds
   */
  record Claim(long source, Hash payer, long costOfBytes, long steps, boolean isCovered) {
    long cost() {
      return costOfBytes + Cost.ofSteps(steps);
    }
  }

  private record Shipped(int lane, Entry entry) {}

  private final Host host;
  private final LaneConduct conduct;
  private final LaneAllowance lane;
  private final Standings<Long> sources = new Standings<>();

  /** Kept apart from waste, so that large deployments never cost a source its small ones. */
  private final Standings<Long> bulkSenders = new Standings<>();

  private final Standings<Hash> payers = new Standings<>();
  private final PayerShares shares = new PayerShares();
  private final Recent<Hash, Integer> copies = new Recent<>(TRACKED_MAX);
  private final Recent<Hash, Long> usualSteps = new Recent<>(TRACKED_MAX);

  Throttle(Host host, int lanes, LaneConduct conduct) {
    this.host = host;
    this.conduct = conduct;
    this.lane = new LaneAllowance(lanes, now());
  }

  /** The steps to expect. A small bound says nothing of what a program wakes, or runs in a slot. */
  long stepsOf(Hash program, long bound) {
    Long usual = usualSteps.get(program);
    return usual == null ? bound : Math.max(bound, usual);
  }

  /** A first look, before the signatures, which therefore charges only the source. */
  boolean mayCheck(Claim claim) {
    double fraction = shares.fractionFor(claim.payer());
    return (fraction == 1 || host.random().nextDouble() < fraction) && hasRoom(claim);
  }

  /** Takes a claim's share of the lane, and returns how long it must wait; or nothing. */
  OptionalLong admit(Claim claim) {
    if (!hasRoom(claim)) {
      chargeIfLongRun(claim, payers, claim.payer());
      return OptionalLong.empty();
    }
    if (isPlain(claim)) {
      lane.onPlain(now());
      bulkSenders.reward(claim.source(), now());
      return OptionalLong.of(0);
    }
    lane.spend(claim.cost(), now());
    if (claim.cost() > Cost.LIGHT_MAX) {
      bulkSenders.charge(claim.source(), claim.cost() - Cost.LIGHT_MAX, now());
    }
    return OptionalLong.of(host.random().nextLong(1 + lane.scatterMicros(claim.cost())));
  }

  /** Charges for a program's bytes that had to be sent after all. */
  void onAttachedAgain(int bytes) {
    lane.spend(Cost.ofBytes(bytes), now());
  }

  /** {@code sourceOf} knows the deployments that came through our own door. */
  void learnFrom(Executed cut, Function<Hash, OptionalLong> sourceOf) {
    Map<Hash, Shipped> shipped = new HashMap<>();
    for (CheckedBlock block : cut.blocks()) {
      for (Entry entry : block.entries()) {
        shipped.putIfAbsent(entry.id(), new Shipped(block.lane(), entry));
        shares.count(entry.authorized().payer());
        if (costOf(entry) > Cost.LIGHT_MAX) {
          conduct.charge(block.lane(), costOf(entry));
        }
      }
    }
    shares.onCutEnd(cut.checkpoint().timeMs());
    for (Receipt receipt : cut.applied().receipts()) {
      learnSteps(receipt);
      Shipped origin = shipped.remove(receipt.id());
      if (origin != null) {
        settle(
            origin.lane(),
            origin.entry().authorized().payer(),
            sourceOf.apply(receipt.id()),
            wasteOf(receipt));
      }
    }
    for (Dropped dropped : cut.applied().dropped()) {
      Hash id = dropped.entry().id();
      if (isWaste(dropped)) {
        // Anyone can copy a stranger's deployment, so copies do not count against its payer.
        conduct.charge(dropped.lane(), Cost.TYPICAL);
        sourceOf.apply(id).ifPresent(source -> sources.charge(source, 4 * Cost.TYPICAL, now()));
      }
      if (dropped.reason() == Dropped.Reason.CROWDED_OUT) {
        payers.charge(dropped.entry().payer(), Cost.TYPICAL, now());
      }
    }
  }

  /**
   * Whoever keeps asking for long runs may well be waking them too, with deployments that look
   * light.
   */
  private <K extends Comparable<K>> void chargeIfLongRun(Claim claim, Standings<K> among, K who) {
    if (Cost.ofSteps(claim.steps()) > Cost.LIGHT_MAX) {
      among.charge(who, Standings.CREDIT / 2, now());
    }
  }

  private void settle(int inLane, Hash payer, OptionalLong source, long waste) {
    if (waste == 0) {
      conduct.reward(inLane);
      payers.reward(payer, now());
      source.ifPresent(known -> sources.reward(known, now()));
    } else {
      conduct.charge(inLane, Math.min(waste, Cost.MIDDLING_MAX));
      payers.charge(payer, waste, now());
      source.ifPresent(known -> sources.charge(known, waste, now()));
    }
  }

  private void learnSteps(Receipt receipt) {
    if (receipt.status() == Receipt.Status.REFUSED
        || receipt.status() == Receipt.Status.FOLLOW_UP) {
      return;
    }
    long steps = Cost.stepsOf(receipt);
    Long usual = usualSteps.get(receipt.program());
    usualSteps.put(
        receipt.program(), usual == null ? steps : usual + (steps - usual) / RUNS_AVERAGED);
  }

  /** A refusal costs its sender nothing. Expiry is no one's fault: the network may have stalled. */
  private static long wasteOf(Receipt receipt) {
    if (receipt.refusal() != null) {
      return receipt.refusal() instanceof Refusal.Expired ? 0 : Cost.TYPICAL;
    }
    return Math.max(0, Cost.ofSteps(Cost.stepsOf(receipt)) - Cost.LIGHT_MAX);
  }

  private boolean isWaste(Dropped dropped) {
    if (dropped.reason() != Dropped.Reason.DUPLICATE) {
      return true;
    }
    Hash id = dropped.entry().id();
    int count = copies.getOrAdd(id, () -> 1) + 1;
    copies.put(id, count);
    return count > FREE_COPIES;
  }

  private boolean hasRoom(Claim claim) {
    if (isPlain(claim)) {
      return true;
    }
    boolean mayUseReserve = isInGoodStanding(claim) && bulkSenders.isGood(claim.source(), now());
    boolean hasRoom = lane.hasRoom(claim.cost(), mayUseReserve, now());
    if (!hasRoom) {
      bulkSenders.charge(claim.source(), claim.cost(), now());
      chargeIfLongRun(claim, sources, claim.source());
    }
    return hasRoom;
  }

  private boolean isPlain(Claim claim) {
    return claim.cost() <= Cost.LIGHT_MAX && claim.isCovered() && isInGoodStanding(claim);
  }

  private boolean isInGoodStanding(Claim claim) {
    return sources.isGood(claim.source(), now()) && payers.isGood(claim.payer(), now());
  }

  private static long costOf(Entry entry) {
    return Cost.ofEntry(entry.bytes(), entry.authorized().parties().signers().size());
  }

  private long now() {
    return host.loop().nowMicros();
  }
}

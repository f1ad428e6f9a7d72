package tollgate.validator.door;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import tollgate.codec.Hash;
import tollgate.codec.Recent;
import tollgate.host.Loop;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;
import tollgate.state.Dropped;
import tollgate.validator.execution.CheckedBlock;
import tollgate.validator.execution.Entry;
import tollgate.validator.execution.Executed;

/** What sources, payers and programs have done lately, at this door and in final cuts. */
final class Reputation {
  /** Clients that fail over send a few copies. More than this many is a flood. */
  static final int FREE_COPIES = 3;

  /** A slow network makes honest bids late and honest clients send copies, so they count less. */
  private static final int SLOW_LENIENCE = 4;

  private static final int TRACKED_MAX = 4096;

  private record Shipped(int lane, Entry entry) {}

  private final Loop loop;
  private final Manners manners = new Manners();
  private final Credits<Long> sources = new Credits<>();

  /** Kept apart from waste, so that large deployments never cost a source its small ones. */
  private final Credits<Long> bulkSenders = new Credits<>();

  private final Credits<Hash> payers = new Credits<>();
  private final PayerShares shares = new PayerShares();
  private final Recent<Hash, Integer> copies = new Recent<>(TRACKED_MAX);
  private final Programs programs = new Programs();
  private final Calm calm;

  Reputation(Loop loop) {
    this.loop = loop;
    this.calm = new Calm(now());
  }

  Standing standingOf(Claim claim) {
    boolean isGood =
        sources.isGood(claim.source(), now())
            && payers.isGood(claim.payer(), now())
            && (claim.isLight() || bulkSenders.isGood(claim.source(), now()));
    return isGood ? manners.of(claim.source(), now()) : Standing.DOUBTED;
  }

  /**
   * Whether its check is likely to be in vain. A sender whom the merge refuses still signs well.
   */
  boolean isUnpromising(Claim claim) {
    Standing standing = claim.isLight() ? manners.of(claim.source(), now()) : standingOf(claim);
    return standing == Standing.DOUBTED;
  }

  /** The fraction of a payer's submissions to admit. */
  double fractionFor(Hash payer) {
    return shares.fractionFor(payer);
  }

  Programs programs() {
    return programs;
  }

  /** Whether a flood is on, and neither the claim's source nor its program has a record. */
  boolean isUntried(Claim claim) {
    return !isCalm()
        && !programs.isFamiliar(claim.program())
        && manners.of(claim.source(), now()) != Standing.PROVEN;
  }

  void onLightAdmitted(long source) {
    manners.add(source, 1, now());
    bulkSenders.reward(source, now());
    calm.onAdmission(now());
  }

  /** The source has sent something invalid or unfunded. */
  void onOffence(long source) {
    manners.add(source, -1, now());
    onTrouble();
  }

  /** The source has traded what made it proven for a dear deployment that did not wait. */
  void onFavour(long source) {
    manners.add(source, -Manners.PROVEN_SCORE, now());
  }

  /** A dear claim has come while another of its source's waits, or has waited in vain. */
  void onPressing(Claim claim) {
    bulkSenders.charge(claim.source(), claim.cost(), now());
  }

  /**
   * Whoever keeps asking for long runs may be waking them too, with deployments that look light.
   */
  void onDearDenied(Claim claim) {
    onPressing(claim);
    if (claim.isLongRun()) {
      onTrouble();
      sources.charge(claim.source(), Credits.CREDIT / 2, now());
    }
  }

  /** Only for a claim whose signatures hold, or anyone could ruin any payer. */
  void onPayerDenied(Claim claim) {
    if (claim.isLongRun()) {
      payers.charge(claim.payer(), Credits.CREDIT / 2, now());
    }
  }

  /** {@code sourceOf} knows the deployments that came through our own door. */
  void learnFrom(Executed cut, Function<Hash, OptionalLong> sourceOf, boolean isSlow) {
    long blame = isSlow ? Cost.TYPICAL / SLOW_LENIENCE : Cost.TYPICAL;
    int entries = cut.blocks().stream().mapToInt(block -> block.entries().size()).sum();
    Map<Hash, Shipped> shipped = HashMap.newHashMap(entries);
    for (CheckedBlock block : cut.blocks()) {
      for (Entry entry : block.entries()) {
        shipped.putIfAbsent(entry.id(), new Shipped(block.lane(), entry));
        shares.count(entry.authorized().payer());
      }
    }
    shares.onCutEnd(cut.checkpoint().timeMs());
    boolean isCalm = isCalm();
    long nowMicros = now();
    for (Receipt receipt : cut.applied().receipts()) {
      if (receipt.status() != Receipt.Status.REFUSED
          && receipt.status() != Receipt.Status.FOLLOW_UP) {
        programs.onRun(receipt.program(), Cost.stepsOf(receipt), isCalm);
      }
      Shipped origin = shipped.remove(receipt.id());
      if (origin != null) {
        settle(origin, sourceOf.apply(receipt.id()), receipt, blame, nowMicros);
      }
    }
    for (Dropped dropped : cut.applied().dropped()) {
      Hash id = dropped.entry().id();
      if (isWaste(dropped)) {
        // Anyone can copy a stranger's deployment, so copies do not count against its payer.
        sourceOf.apply(id).ifPresent(source -> sources.charge(source, 4 * blame, now()));
      }
      if (dropped.reason() == Dropped.Reason.CROWDED_OUT) {
        payers.charge(dropped.entry().payer(), blame, now());
      }
    }
  }

  /** A refusal costs its sender nothing. Expiry is no one's fault: the network may have stalled. */
  private void settle(
      Shipped shipped, OptionalLong source, Receipt receipt, long blame, long nowMicros) {
    if (receipt.refusal() instanceof Refusal.Expired) {
      return;
    }
    Hash payer = shipped.entry().authorized().payer();
    long excess = Cost.ofSteps(Cost.stepsOf(receipt)) - Cost.LIGHT_MAX;
    if (receipt.refusal() != null) {
      payers.chargeRefusal(payer, blame, nowMicros);
      source.ifPresent(known -> sources.chargeRefusal(known, blame, nowMicros));
    } else if (excess > 0) {
      payers.charge(payer, excess, nowMicros);
      source.ifPresent(known -> sources.charge(known, excess, nowMicros));
    } else {
      payers.reward(payer, nowMicros);
      source.ifPresent(known -> sources.reward(known, nowMicros));
    }
  }

  void onTrouble() {
    calm.onTrouble(now());
  }

  boolean isCalm() {
    return calm.holds(now());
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

  private long now() {
    return loop.nowMicros();
  }
}

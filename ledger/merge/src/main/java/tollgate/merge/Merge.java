package tollgate.merge;

import static tollgate.merge.Ruling.Plain.ACCEPT;
import static tollgate.merge.Ruling.Plain.DELAY;
import static tollgate.merge.Ruling.Plain.DUPLICATE;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import tollgate.codec.Hash;
import tollgate.codec.HashIndex;
import tollgate.kernel.CutLimits;
import tollgate.protocol.Refusal;

/** One application of the rule that this package describes. */
public final class Merge<C extends Claim> {
  /** For this many cuts, the oldest claim that waits for a purse keeps later ones from it. */
  public static final int HOLD_CUTS = 8;

  public static final int DELAYED_PER_PURSE_MAX = CutLimits.STANDARD.waiting().delayedPerPurse();

  /**
   * The limits on claims that wait for funds. Those that wait for anything else have as much again,
   * apart, because anyone can make them for nothing by pinning a deployment that never comes.
   */
  public static final int DELAYED_MAX = CutLimits.STANDARD.waiting().delayed();

  public static final int DELAYED_BYTES_MAX = 16 << 20;

  private static final int NONE = -1;

  private final List<C> order;
  private final LedgerView<C> standing;
  private final Ruling[] rulings;
  private final Tensor tensor;
  private final Lookahead<C> lookahead;
  private final long[] balances;
  // What is left after this cut's reserves. It is kept up only where it can matter.
  private final long[] available;
  private final BitSet contended = new BitSet();
  private final BitSet awaited = new BitSet();
  private final BitSet held = new BitSet();
  private final short[] delayedCounts;
  private final Room room;

  private Merge(List<C> order, long timeMs, LedgerView<C> standing) {
    this.order = order;
    this.standing = standing;
    this.room = new Room(standing);
    this.rulings = new Ruling[order.size()];
    this.tensor = new Tensor(order.size());
    this.lookahead = new Lookahead<>(order);
    HashIndex ids = new HashIndex(order.size());
    for (int start = 0; start < rulings.length; start += Lookahead.BATCH) {
      tensor.addAll(liveDemands(start, ids, timeMs));
    }
    this.balances = standing.balances(tensor.purses());
    this.available = balances.clone();
    this.delayedCounts = new short[balances.length];
    long[] totals = tensor.totals();
    for (int purse = 0; purse < totals.length; purse++) {
      if (totals[purse] > balances[purse]) {
        contended.set(purse);
      }
    }
  }

  /** One ruling for each claim, given in {@link MergeOrder}. */
  public static <C extends Claim> List<Ruling> judge(
      List<C> order, long timeMs, LedgerView<C> standing) {
    return new Merge<>(order, timeMs, standing).walk();
  }

  /** Rules on a batch's duplicate and expired claims, which then demand nothing. */
  private Demand[] liveDemands(int start, HashIndex ids, long timeMs) {
    lookahead.lookups(start, batchEnd(start), standing);
    Hash[] batch = new Hash[batchEnd(start) - start];
    Arrays.setAll(batch, i -> order.get(start + i).id());
    int unseen = ids.size();
    int[] numbers = ids.numberAll(batch);
    Demand[] demands = new Demand[batch.length];
    for (int i = 0; i < batch.length; i++) {
      C claim = order.get(start + i);
      boolean isRepeated = numbers[i] < unseen;
      unseen = Math.max(unseen, numbers[i] + 1);
      if (isRepeated || standing.isJudged(claim)) {
        rulings[start + i] = DUPLICATE;
      } else if (claim.untilMs() < timeMs) {
        rulings[start + i] = new Ruling.Refuse(new Refusal.Expired(claim.untilMs()));
      }
      demands[i] = rulings[start + i] == null ? claim.demand() : Demand.NOTHING;
    }
    return demands;
  }

  private List<Ruling> walk() {
    for (int position = 0; position < rulings.length; position++) {
      if (position % Lookahead.BATCH == 0) {
        lookahead.claims(position, batchEnd(position));
      }
      if (rulings[position] == null) {
        C claim = order.get(position);
        rulings[position] = rule(claim, tensor.firstPart(position), tensor.firstPart(position + 1));
        if (rulings[position] == ACCEPT) {
          standing.onAccepted(claim);
        }
      }
    }
    return Arrays.asList(rulings);
  }

  private int batchEnd(int start) {
    return Math.min(start + Lookahead.BATCH, rulings.length);
  }

  private Ruling rule(C claim, int firstPart, int endPart) {
    Ruling examined = standing.examine(claim);
    if (examined instanceof Ruling.Refuse
        || examined == Ruling.Plain.CROWDED_OUT
        || (examined == ACCEPT && !isContended(firstPart, endPart))) {
      return examined;
    }
    int shortPurse = NONE;
    int heldPurse = NONE;
    for (int part = firstPart; part < endPart; part++) {
      int purse = tensor.purse(part);
      if (tensor.tokens(part) > available[purse]) {
        long outstanding = outstanding(purse);
        if (tensor.tokens(part) - available[purse] > outstanding) {
          return refuseAsShort(purse, tensor.tokens(part), outstanding);
        }
        shortPurse = shortPurse == NONE ? purse : shortPurse;
      } else if (heldPurse == NONE && held.get(purse)) {
        heldPurse = purse;
      }
    }
    if (examined == DELAY) {
      return waitForLedger(claim, tensor.purse(firstPart));
    }
    if (shortPurse != NONE) {
      return delayHoldingPlace(claim, shortPurse);
    }
    if (heldPurse != NONE) {
      Ruling waiting = waitForFunds(claim, heldPurse);
      if (waiting == DELAY) {
        return waiting;
      }
    }
    return reserve(firstPart, endPart);
  }

  private boolean isContended(int firstPart, int endPart) {
    for (int part = firstPart; part < endPart; part++) {
      if (contended.get(tensor.purse(part))) {
        return true;
      }
    }
    return false;
  }

  private long outstanding(int purse) {
    return balances[purse]
        - available[purse]
        + standing.reservedByRunning(tensor.purses().get(purse));
  }

  private Ruling reserve(int firstPart, int endPart) {
    for (int part = firstPart; part < endPart; part++) {
      available[tensor.purse(part)] -= tensor.tokens(part);
    }
    return ACCEPT;
  }

  private Ruling refuseAsShort(int purse, long demand, long outstanding) {
    return new Ruling.Refuse(
        new Refusal.ShortOfFunds(
            tensor.purses().get(purse), demand, available[purse], outstanding));
  }

  private Ruling delayHoldingPlace(C claim, int purse) {
    Ruling ruling = waitForFunds(claim, purse);
    if (ruling == DELAY && !awaited.get(purse)) {
      awaited.set(purse);
      if (claim.cutsWaited() < HOLD_CUTS) {
        held.set(purse);
      }
    }
    return ruling;
  }

  private Ruling waitForLedger(C claim, int payer) {
    if (!room.takeForLedger(claim, delayedCounts[payer])) {
      return Ruling.Plain.CROWDED_OUT;
    }
    delayedCounts[payer]++;
    return DELAY;
  }

  private Ruling waitForFunds(C claim, int purse) {
    if (delayedCounts[purse] >= standing.limits().delayedPerPurse() || !room.takeForFunds(claim)) {
      return new Ruling.Refuse(new Refusal.QueueFull(tensor.purses().get(purse)));
    }
    delayedCounts[purse]++;
    return DELAY;
  }
}

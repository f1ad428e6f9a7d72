package tollgate.merge;

import static tollgate.merge.Ruling.Plain.ACCEPT;
import static tollgate.merge.Ruling.Plain.DELAY;
import static tollgate.merge.Ruling.Plain.DUPLICATE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tollgate.codec.Hash;
import tollgate.protocol.Amount;
import tollgate.protocol.Refusal;

/**
 * The rule as the obvious walk: one claim at a time, with ordinary maps and no shortcut. Validators
 * do not run it. Tests and the benchmark hold {@link Merge} to its answers.
 */
public final class SequentialMerge<C extends Claim> {
  private final LedgerView<C> standing;
  private final Set<Hash> seen = new HashSet<>();
  private final Map<Hash, Long> reserved = new HashMap<>();
  private final Map<Hash, C> oldestShort = new HashMap<>();
  private final Map<Hash, Integer> delayedOn = new HashMap<>();
  private final Room room;

  private SequentialMerge(LedgerView<C> standing) {
    this.standing = standing;
    this.room = new Room(standing);
  }

  public static <C extends Claim> List<Ruling> judge(
      List<C> order, long timeMs, LedgerView<C> standing) {
    SequentialMerge<C> walk = new SequentialMerge<>(standing);
    List<Ruling> rulings = new ArrayList<>();
    for (C claim : order) {
      rulings.add(walk.rule(claim, timeMs));
    }
    return rulings;
  }

  private Ruling rule(C claim, long timeMs) {
    if (!seen.add(claim.id()) || standing.isJudged(claim)) {
      return DUPLICATE;
    }
    if (timeMs > claim.untilMs()) {
      return new Ruling.Refuse(new Refusal.Expired(claim.untilMs()));
    }
    Ruling examined = standing.examine(claim);
    if (examined instanceof Ruling.Refuse || examined == Ruling.Plain.CROWDED_OUT) {
      return examined;
    }
    List<Amount> demand = claim.demand().amounts();
    for (Amount part : demand) {
      Hash purse = part.purse();
      long outstanding = reserved.getOrDefault(purse, 0L) + standing.reservedByRunning(purse);
      if (part.tokens() > available(purse) + outstanding) {
        return new Ruling.Refuse(
            new Refusal.ShortOfFunds(purse, part.tokens(), available(purse), outstanding));
      }
    }
    return examined == DELAY
        ? waitForLedger(claim, demand.getFirst().purse())
        : reserveOrWait(claim, demand);
  }

  private Ruling reserveOrWait(C claim, List<Amount> demand) {
    for (Amount part : demand) {
      if (part.tokens() > available(part.purse())) {
        Ruling ruling = waitForFunds(claim, part.purse());
        if (ruling == DELAY) {
          oldestShort.putIfAbsent(part.purse(), claim);
        }
        return ruling;
      }
    }
    for (Amount part : demand) {
      C oldest = oldestShort.get(part.purse());
      if (oldest != null && oldest.cutsWaited() < Merge.HOLD_CUTS) {
        Ruling waiting = waitForFunds(claim, part.purse());
        if (waiting == DELAY) {
          return waiting;
        }
        break;
      }
    }
    demand.forEach(part -> reserved.merge(part.purse(), part.tokens(), Long::sum));
    standing.onAccepted(claim);
    return ACCEPT;
  }

  private long available(Hash purse) {
    return standing.balances(List.of(purse))[0] - reserved.getOrDefault(purse, 0L);
  }

  private Ruling waitForLedger(C claim, Hash payer) {
    if (!room.takeForLedger(claim, delayedOn.getOrDefault(payer, 0))) {
      return Ruling.Plain.CROWDED_OUT;
    }
    delayedOn.merge(payer, 1, Integer::sum);
    return DELAY;
  }

  private Ruling waitForFunds(C claim, Hash purse) {
    if (delayedOn.getOrDefault(purse, 0) >= standing.limits().delayedPerPurse()
        || !room.takeForFunds(claim)) {
      return new Ruling.Refuse(new Refusal.QueueFull(purse));
    }
    delayedOn.merge(purse, 1, Integer::sum);
    return DELAY;
  }
}

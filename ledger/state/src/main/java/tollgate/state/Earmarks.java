package tollgate.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import tollgate.codec.Hash;
import tollgate.machine.KeptId;
import tollgate.merge.Demand;
import tollgate.protocol.Amount;
import tollgate.protocol.Call;
import tollgate.protocol.Intent;

/**
 * Keeps one merge from spending what queued deployments need. Each that has a place has its demand
 * earmarked in its purses, accounts and allowances. The money stays there, but a later deployment
 * that needs it too waits, as it would for one that is running.
 */
final class Earmarks {
  private final FinalQueue queue;
  private final ToLongFunction<Hash> balances;

  /** What is neither earmarked nor accepted, of the purses that have earmarks. */
  private final Map<Hash, Long> free = new HashMap<>();

  Earmarks(FinalQueue queue, ToLongFunction<Hash> balances) {
    this.queue = queue;
    this.balances = balances;
  }

  /** What to earmark for one that is queued. The deposit for its id is taken at once. */
  static List<Amount> of(Candidate candidate) {
    KeptId kept = candidate.deposit().keptId();
    List<Amount> parts = new ArrayList<>();
    for (Amount part : candidate.demand().amounts()) {
      long paid = kept != null && kept.payer().equals(part.purse()) ? kept.tokens() : 0;
      if (part.tokens() > paid) {
        parts.add(new Amount(part.purse(), part.tokens() - paid));
      }
    }
    return parts;
  }

  /**
   * Whether earmarks bind a call. A change of keys that the account pays for is free of them, or a
   * thief could hold it off with the very calls that it would stop.
   */
  static boolean bind(Call call) {
    Intent intent = call.intent();
    return intent.change().isEmpty()
        || !intent.purses().getFirst().policy().keys().contains(intent.signers().getFirst());
  }

  /** Whether its payer has a call with a place, which may bring in what this one lacks. */
  static boolean mayFund(FinalQueue queue, Call call) {
    return queue.size() > 0 && queue.earmarked(call.payer()) > 0 && !call.intent().isLimited();
  }

  /** Whether one of its purses is short, whatever is earmarked. */
  boolean isOverdrawn(Candidate candidate) {
    Demand demand = candidate.demand();
    for (int part = 0; part < demand.size(); part++) {
      if (demand.tokens(part) > balances.applyAsLong(demand.purse(part))) {
        return true;
      }
    }
    return false;
  }

  /** Whether it would need what others have earmarked. */
  boolean standInTheWayOf(Candidate candidate) {
    Demand demand = candidate.demand();
    for (int part = 0; queue.size() > 0 && part < demand.size(); part++) {
      Hash purse = demand.purse(part);
      long more = queue.earmarked(purse) == 0 ? 0 : beyondItsOwn(candidate, part);
      if (more > 0 && more > freeIn(purse)) {
        return bind(candidate.call());
      }
    }
    return false;
  }

  void onAccepted(Candidate candidate) {
    Demand demand = candidate.demand();
    for (int part = 0; queue.size() > 0 && part < demand.size(); part++) {
      Hash purse = demand.purse(part);
      long more = queue.earmarked(purse) == 0 ? 0 : beyondItsOwn(candidate, part);
      if (more > 0) {
        free.put(purse, freeIn(purse) - more);
      }
    }
  }

  private long freeIn(Hash purse) {
    return free.computeIfAbsent(purse, it -> balances.applyAsLong(it) - queue.earmarked(it));
  }

  private long beyondItsOwn(Candidate candidate, int part) {
    FinalQueue.Place place = candidate.origin() == null ? queue.placeOf(candidate.id()) : null;
    Ticket ticket = place == null ? null : place.ticket();
    long own = ticket == null ? 0 : ticket.earmarkIn(candidate.demand().purse(part));
    return candidate.demand().tokens(part) - own;
  }
}

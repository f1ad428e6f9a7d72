package tollgate.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Tariff;
import tollgate.machine.KeptId;
import tollgate.merge.Demand;
import tollgate.protocol.Amount;
import tollgate.protocol.Call;
import tollgate.protocol.Intent;
import tollgate.protocol.Role;

/**
 * Keeps one merge from spending what earlier deployments wait to spend. Each that has a place has
 * its demand earmarked in its purses, accounts and allowances, and never needs more than that. The
 * money stays there, but a later deployment that needs it too waits, and is not passed in its turn.
 */
final class Earmarks {
  private final FinalQueue queue;
  private final ToLongFunction<Hash> balances;

  /** What this merge's candidates have spoken for beyond their earmarks. */
  private final Map<Hash, Long> taken = new HashMap<>();

  /** The part of that which is for those that it has told to wait. */
  private final Map<Hash, Long> awaited = new HashMap<>();

  private final Set<Hash> repriced = new HashSet<>();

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
   * Whether no lack of funds costs a call its place. An account's own change of keys stays in its
   * line, or a guardian's {@code finish} could pass it.
   */
  static boolean spare(Call call) {
    return call.intent().change().isPresent() && call.intent().role() != Role.GUARDIANS;
  }

  /**
   * Whether they bind a call. Such a change may take those in a purse that is the account's alone,
   * or a thief could hold it off with the very calls that it would stop.
   */
  static boolean bind(Call call) {
    Intent intent = call.intent();
    return !spare(call)
        || !intent.purses().getFirst().policy().keys().equals(List.of(intent.signers().getFirst()));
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

  /** For one that they spare: whether its payer is short beside all that it may not take. */
  boolean mustWait(Candidate change) {
    Hash payer = change.call().payer();
    long balance = balances.applyAsLong(payer);
    return bind(change.call())
        ? beyondItsOwn(change, 0) > balance - spokenFor(payer)
        : change.demand().tokens(0) > balance;
  }

  /** Whether it would need what others wait to spend. */
  boolean standInTheWayOf(Candidate candidate) {
    Demand demand = candidate.demand();
    for (int part = 0; queue.size() > 0 && part < demand.size(); part++) {
      Hash purse = demand.purse(part);
      long more =
          queue.earmarked(purse) > 0 || awaited.containsKey(purse)
              ? beyondItsOwn(candidate, part)
              : 0;
      if (more > 0 && more > freeIn(purse)) {
        return !spare(candidate.call());
      }
    }
    return false;
  }

  /**
   * A plain deposit can rise while its call waits, as when a payee's purse closes. One with a place
   * puts up only as much of that as its purse has free and its ceiling allows, or its sender could
   * call it off. Its run may then outgrow its deposit. Ask before the merge begins.
   */
  Candidate withinItsMeans(Candidate candidate, Tariff tariff) {
    Ticket ticket = ticketOf(candidate);
    Demand demand = candidate.demand();
    if (ticket == null || ticket.earmarks().isEmpty() || beyondItsOwn(candidate, 0) <= 0) {
      return candidate;
    }
    long ceiling = candidate.call().intent().ceiling().orElse(Long.MAX_VALUE);
    long lack = candidate.askedOfPayer(tariff) - ceiling;
    for (int part = 0; part < demand.size(); part++) {
      lack = Math.max(lack, beyondItsOwn(candidate, part) - freeIn(demand.purse(part)));
    }
    long tokens = Math.clamp(lack, 0, beyondItsOwn(candidate, 0));
    Candidate within = candidate.with(candidate.deposit().less(tokens, tariff));
    addTo(taken, within);
    repriced.add(within.id());
    return within;
  }

  void onAccepted(Candidate candidate) {
    addTo(taken, candidate);
  }

  /** For one that its purses cover, and that waits for something earlier. */
  void onWaiting(Candidate candidate) {
    addTo(taken, candidate);
    addTo(awaited, candidate);
  }

  /** What those that wait with no earmark are to spend of a purse. */
  long awaitedIn(Hash purse) {
    return awaited.getOrDefault(purse, 0L);
  }

  private void addTo(Map<Hash, Long> sums, Candidate candidate) {
    Demand demand = candidate.demand();
    for (int part = 0; queue.size() > 0 && part < demand.size(); part++) {
      long more = beyondItsOwn(candidate, part);
      if (more > 0) {
        sums.merge(demand.purse(part), more, Demand::saturatedSum);
      }
    }
  }

  private long freeIn(Hash purse) {
    return Math.max(0, balances.applyAsLong(purse) - spokenFor(purse));
  }

  private long spokenFor(Hash purse) {
    return Demand.saturatedSum(queue.earmarked(purse), taken.getOrDefault(purse, 0L));
  }

  private long beyondItsOwn(Candidate candidate, int part) {
    Ticket ticket = ticketOf(candidate);
    long tokens = candidate.demand().tokens(part);
    if (ticket == null) {
      return tokens;
    }
    return repriced.contains(candidate.id())
        ? 0
        : tokens - ticket.earmarkIn(candidate.demand().purse(part));
  }

  private @Nullable Ticket ticketOf(Candidate candidate) {
    FinalQueue.Place place = candidate.origin() == null ? queue.placeOf(candidate.id()) : null;
    return place == null ? null : place.ticket();
  }
}

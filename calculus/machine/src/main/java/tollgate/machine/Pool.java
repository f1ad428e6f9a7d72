package tollgate.machine;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import tollgate.codec.Hash;
import tollgate.machine.Lots.Lot;
import tollgate.machine.primitive.Meter;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Stack;

/**
 * Splits a stack that several parties paid into. What stays in it may go home one day, so what
 * leaves must be the tokens of the party whose share it is, and none that another is still owed.
 *
 * <p>The prover lets a piece of a pool go home only if the body has looked that party up. The other
 * signs of whose share it is serve programs that were proved before it checked.
 */
final class Pool {
  private static final int MOVE_TICKS = 64;

  /** How well a lot fits what is taken, the best first. */
  private enum Fit {
    LOOKED_UP,
    NAMED_AND_EXACT,
    NAMED,
    EXACT,
    NONE
  }

  /** A party's claim to be the one whose tokens leave. Of two, the lesser is the stronger. */
  private record Claim(Fit fit, int rank, Hash party) {
    boolean beats(Claim other) {
      return fit != other.fit ? fit.compareTo(other.fit) < 0 : rank < other.rank;
    }
  }

  private final long amount;
  private final Parties parties;
  private final Map<Hash, Integer> ranks = new HashMap<>();
  private final int lookedUp;
  private final List<Lot> lots;

  /** What each party has in the pool, less what it is owed. */
  private final Map<Hash, Long> spare = new HashMap<>();

  /** How many tokens leave each lot, by its index. */
  private final NavigableMap<Integer, Long> leaving = new TreeMap<>();

  private long missing;

  private Pool(Stack stack, long amount, Parties parties, Meter meter) {
    this.amount = amount;
    this.missing = amount;
    this.parties = parties;
    parties.lookedUp().forEach(party -> ranks.putIfAbsent(party, ranks.size()));
    this.lookedUp = ranks.size();
    parties.named().forEach(party -> ranks.putIfAbsent(party, ranks.size()));
    this.lots = Lots.of(stack, ranks.keySet(), meter);
    parties.owed().forEach((party, owed) -> spare.put(party, -owed));
    lots.forEach(lot -> spare.merge(partyOf(lot), lot.count(), Long::sum));
  }

  /** Takes so many tokens: what one party can spare, then what any can, and then the first. */
  static Stack.Halves take(Stack stack, long amount, Parties parties, Meter meter) {
    Pool pool = new Pool(stack, amount, parties, meter);
    if (pool.spare.size() == 1) {
      return stack.split(amount);
    }
    Claim best = pool.bestClaim();
    if (best.fit() != Fit.NONE) {
      pool.choose(lot -> lot.owner().equals(best.party()));
      pool.choose(lot -> lot.home().equals(best.party()));
    }
    if (!parties.owed().isEmpty()) {
      pool.choose(_ -> true);
    }
    return pool.takeTheChosen(stack, meter);
  }

  private Claim bestClaim() {
    Claim best = new Claim(Fit.NONE, 0, Hash.ZERO);
    for (Lot lot : lots) {
      for (Claim claim : List.of(claim(lot.home(), lot), claim(lot.owner(), lot))) {
        best = claim.beats(best) ? claim : best;
      }
    }
    return best;
  }

  private Claim claim(Hash party, Lot lot) {
    Integer rank = ranks.get(party);
    boolean isExact = lot.count() == amount;
    if (rank == null) {
      return new Claim(isExact ? Fit.EXACT : Fit.NONE, 0, party);
    }
    return new Claim(
        rank < lookedUp ? Fit.LOOKED_UP : isExact ? Fit.NAMED_AND_EXACT : Fit.NAMED, rank, party);
  }

  /** Books may go by the caller who paid in, or by the purse. */
  private Hash partyOf(Lot lot) {
    Map<Hash, Long> owed = parties.owed();
    return owed.containsKey(lot.home()) && !owed.containsKey(lot.owner())
        ? lot.home()
        : lot.owner();
  }

  private void choose(Predicate<Lot> test) {
    for (int index = 0; index < lots.size() && missing > 0; index++) {
      Lot lot = lots.get(index);
      long left = lot.count() - leaving.getOrDefault(index, 0L);
      long count = Math.min(Math.min(left, missing), spare.getOrDefault(partyOf(lot), 0L));
      if (count > 0 && test.test(lot)) {
        leaving.merge(index, count, Long::sum);
        spare.merge(partyOf(lot), -count, Long::sum);
        missing -= count;
      }
    }
  }

  private Stack.Halves takeTheChosen(Stack stack, Meter meter) {
    Rope chosen = Rope.EMPTY;
    Rope others = stack.runs();
    for (Map.Entry<Integer, Long> each : leaving.descendingMap().entrySet()) {
      meter.charge(MOVE_TICKS);
      Lot lot = lots.get(each.getKey());
      Stack.Halves halves = new Stack(others.slice(lot.from(), lot.to())).split(each.getValue());
      chosen = halves.first().runs().concat(chosen);
      Rope after = halves.rest().runs().concat(others.slice(lot.to(), others.size()));
      others = others.slice(0, lot.from()).concat(after);
    }
    Stack.Halves front = new Stack(others).split(missing);
    return new Stack.Halves(Lots.join(new Stack(chosen), front.first(), meter), front.rest());
  }
}

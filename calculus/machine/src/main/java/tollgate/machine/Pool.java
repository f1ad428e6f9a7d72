package tollgate.machine;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import tollgate.codec.Hash;
import tollgate.machine.Lots.Lot;
import tollgate.machine.edition.Edition;
import tollgate.machine.edition.Gate;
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
  /** Rules 4 looked for a long pool's surplus only among its first parties. */
  private static final Gate FINDS_ANY_SURPLUS = Gate.since(5);

  /** Earlier rules took a party's oldest tokens, though it had paid them in for several homes. */
  private static final Gate HEEDS_HOMES = Gate.since(7);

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

  private Pool(
      Stack stack, long amount, Parties parties, boolean isSearched, Edition edition, Meter meter) {
    this.amount = amount;
    this.missing = amount;
    this.parties = parties;
    parties.lookedUp().forEach(party -> ranks.putIfAbsent(party, ranks.size()));
    this.lookedUp = ranks.size();
    parties.named().forEach(party -> ranks.putIfAbsent(party, ranks.size()));
    List<Lot> owned =
        isSearched
            ? Lots.ofOnly(stack, ranks.keySet(), meter)
            : Lots.of(stack, ranks.keySet(), meter);
    this.lots =
        edition.has(HEEDS_HOMES) ? Lots.byHome(stack, owned, parties.lookedUp(), meter) : owned;
    parties.owed().forEach((party, owed) -> spare.put(party, -owed));
    lots.forEach(lot -> spare.merge(partyOf(lot), lot.count(), Long::sum));
  }

  /** Takes so many tokens: what one party can spare, then what any can, and then the first. */
  static Stack.Halves take(
      Stack stack, long amount, Parties parties, Edition edition, Meter meter) {
    boolean isSearched =
        edition.has(FINDS_ANY_SURPLUS)
            && stack.runCount() > Stack.UNORDERED_RUNS_MAX
            && !parties.owed().isEmpty();
    Pool pool = new Pool(stack, amount, parties, isSearched, edition, meter);
    Claim best = pool.bestClaim();
    List<Hash> clients = edition.has(HEEDS_HOMES) ? pool.namedClientsOf(best.party()) : List.of();
    if (pool.spare.size() == 1 && !isSearched && clients.isEmpty()) {
      return stack.split(amount);
    }
    for (Hash client : clients) {
      meter.charge(pool.lots.size());
      pool.choose(lot -> lot.owner().equals(best.party()) && lot.home().equals(client));
    }
    if (best.fit() != Fit.NONE) {
      pool.choose(lot -> lot.owner().equals(best.party()));
      pool.choose(lot -> lot.home().equals(best.party()));
    }
    if (!parties.owed().isEmpty()) {
      pool.choose(_ -> true);
    }
    Stack.Halves taken = takeOut(pool.chosen(), stack, meter);
    if (isSearched && pool.missing > 0) {
      List<Lot> surplus = Surplus.upTo(pool.missing, taken.rest(), parties.owed(), meter);
      taken = with(taken, takeOut(surplus, taken.rest(), meter), meter);
    }
    return with(taken, taken.rest().split(amount - taken.first().tokens()), meter);
  }

  /**
   * The homes that a party has paid in for and that the body has to do with, the likeliest first.
   */
  private List<Hash> namedClientsOf(Hash party) {
    return lots.stream()
        .filter(lot -> lot.owner().equals(party) && !lot.home().equals(party))
        .map(Lot::home)
        .filter(ranks::containsKey)
        .distinct()
        .sorted(Comparator.comparingInt(home -> ranks.getOrDefault(home, 0)))
        .toList();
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

  /** Each with the number of its tokens that leave. */
  private List<Lot> chosen() {
    List<Lot> chosen = new ArrayList<>();
    leaving.forEach(
        (index, count) -> {
          Lot lot = lots.get(index);
          chosen.add(new Lot(lot.from(), lot.to(), lot.home(), lot.owner(), count));
        });
    return chosen;
  }

  private static Stack.Halves takeOut(List<Lot> shares, Stack stack, Meter meter) {
    Rope chosen = Rope.EMPTY;
    Rope others = stack.runs();
    for (Lot lot : shares.reversed()) {
      meter.charge(MOVE_TICKS);
      Stack.Halves halves = new Stack(others.slice(lot.from(), lot.to())).split(lot.count());
      chosen = halves.first().runs().concat(chosen);
      Rope after = halves.rest().runs().concat(others.slice(lot.to(), others.size()));
      others = others.slice(0, lot.from()).concat(after);
    }
    return new Stack.Halves(new Stack(chosen), new Stack(others));
  }

  /** Adds what was split off the rest. */
  private static Stack.Halves with(Stack.Halves taken, Stack.Halves more, Meter meter) {
    return new Stack.Halves(Lots.join(taken.first(), more.first(), meter), more.rest());
  }
}

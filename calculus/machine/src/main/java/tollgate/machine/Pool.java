package tollgate.machine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import tollgate.codec.Hash;
import tollgate.machine.primitive.Meter;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Stack;
import tollgate.machine.value.Stack.Tokens;
import tollgate.machine.value.Value;

/**
 * Splits a stack that several parties paid into. What stays in it may go home one day, so what
 * leaves must be the tokens of the party whose share it is, and none that another is still owed.
 */
final class Pool {
  /**
   * The runs of tokens that one activation's splits may look through. Past that they take the
   * oldest, since anyone can lengthen a pool, and a split that always faulted would lock it.
   */
  static final int RUNS_MAX = 16_384;

  /** A long stack is read from its records each time. */
  private static final int RUN_TICKS = 24;

  private static final int MOVE_TICKS = 64;

  /** How well a run of tokens fits what is taken, the best first. */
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

  private final Stack stack;
  private final long amount;
  private final Parties parties;
  private final List<Tokens> runs = new ArrayList<>();
  private final Map<Hash, Integer> ranks = new HashMap<>();
  private final int lookedUp;

  /** What each party has in the pool, less what it is owed. */
  private final Map<Hash, Long> spare = new HashMap<>();

  /** How many tokens leave each run, by its index. */
  private final NavigableMap<Integer, Long> leaving = new TreeMap<>();

  private long missing;

  private Pool(Stack stack, long amount, Parties parties) {
    this.stack = stack;
    this.amount = amount;
    this.missing = amount;
    this.parties = parties;
    parties.lookedUp().forEach(party -> ranks.putIfAbsent(party, ranks.size()));
    this.lookedUp = ranks.size();
    parties.named().forEach(party -> ranks.putIfAbsent(party, ranks.size()));
    parties.owed().forEach((party, owed) -> spare.put(party, -owed));
    for (Value value : stack.runs()) {
      Tokens run = (Tokens) value;
      runs.add(run);
      spare.merge(partyOf(run), run.count(), Long::sum);
    }
  }

  /** Takes so many tokens: what one party can spare, then what any can, and then the oldest. */
  static Stack.Halves take(Stack stack, long amount, Parties parties, Meter meter) {
    meter.charge((long) RUN_TICKS * stack.runCount());
    Pool pool = new Pool(stack, amount, parties);
    if (pool.spare.size() == 1) {
      return stack.split(amount);
    }
    Claim best = pool.bestClaim();
    if (best.fit() != Fit.NONE) {
      pool.choose(run -> run.home().equals(best.party()) || run.owner().equals(best.party()));
    }
    if (!parties.owed().isEmpty()) {
      pool.choose(_ -> true);
    }
    meter.charge((long) MOVE_TICKS * pool.leaving.size());
    return pool.withTheChosenFirst().split(amount);
  }

  private Claim bestClaim() {
    Claim best = new Claim(Fit.NONE, 0, Hash.ZERO);
    for (Tokens run : runs) {
      for (Claim claim : List.of(claim(run.home(), run), claim(run.owner(), run))) {
        best = claim.beats(best) ? claim : best;
      }
    }
    return best;
  }

  private Claim claim(Hash party, Tokens run) {
    Integer rank = ranks.get(party);
    boolean isExact = run.count() == amount;
    if (rank == null) {
      return new Claim(isExact ? Fit.EXACT : Fit.NONE, 0, party);
    }
    return new Claim(
        rank < lookedUp ? Fit.LOOKED_UP : isExact ? Fit.NAMED_AND_EXACT : Fit.NAMED, rank, party);
  }

  /** Books may go by the caller who paid in, or by the purse. */
  private Hash partyOf(Tokens run) {
    Map<Hash, Long> owed = parties.owed();
    return owed.containsKey(run.home()) && !owed.containsKey(run.owner())
        ? run.home()
        : run.owner();
  }

  private void choose(Predicate<Tokens> test) {
    for (int index = 0; index < runs.size() && missing > 0; index++) {
      Tokens run = runs.get(index);
      long left = run.count() - leaving.getOrDefault(index, 0L);
      long count = Math.min(Math.min(left, missing), spare.getOrDefault(partyOf(run), 0L));
      if (count > 0 && test.test(run)) {
        leaving.merge(index, count, Long::sum);
        spare.merge(partyOf(run), -count, Long::sum);
        missing -= count;
      }
    }
  }

  private Stack withTheChosenFirst() {
    List<Value> chosen = new ArrayList<>();
    Rope others = stack.runs();
    for (Map.Entry<Integer, Long> each : leaving.descendingMap().entrySet()) {
      Tokens run = runs.get(each.getKey());
      long left = run.count() - each.getValue();
      chosen.add(run.withCount(each.getValue()));
      others =
          left == 0
              ? others.splice(each.getKey(), 1)
              : others.splice(each.getKey(), 1, run.withCount(left));
    }
    return new Stack(Rope.of(chosen.reversed()).concat(others));
  }
}

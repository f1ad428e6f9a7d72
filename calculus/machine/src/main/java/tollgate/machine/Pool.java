package tollgate.machine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tollgate.codec.Hash;
import tollgate.machine.primitive.Meter;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Stack;
import tollgate.machine.value.Value;

/**
 * Splits a stack that several parties paid into. What stays in it may go home one day, so what
 * leaves must be the tokens of the party whose share it is.
 */
final class Pool {
  private static final int RUN_TICKS = 2;
  private static final int MOVE_TICKS = 64;

  /**
   * Whose share may be leaving, the likeliest first.
   *
   * @param lookedUp those whom the activation looked up in a map, as it would in its books
   * @param named the others that it has to do with
   */
  record Parties(List<Hash> lookedUp, List<Hash> named) {}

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
  private final Meter meter;
  private final Map<Hash, Integer> ranks = new HashMap<>();
  private final int lookedUp;

  private Pool(Stack stack, long amount, Parties parties, Meter meter) {
    this.stack = stack;
    this.amount = amount;
    this.meter = meter;
    parties.lookedUp().forEach(party -> ranks.putIfAbsent(party, ranks.size()));
    this.lookedUp = ranks.size();
    parties.named().forEach(party -> ranks.putIfAbsent(party, ranks.size()));
  }

  /** Takes so many tokens: one party's as far as they go, and then the oldest. */
  static Stack.Halves take(Stack stack, long amount, Parties parties, Meter meter) {
    meter.charge((long) RUN_TICKS * stack.runCount());
    return new Pool(stack, amount, parties, meter).reordered().split(amount);
  }

  private Stack reordered() {
    Hash firstOwner = stack.run(0).owner();
    Claim best = new Claim(Fit.NONE, 0, firstOwner);
    boolean isShared = false;
    for (Value value : stack.runs()) {
      Stack.Tokens run = (Stack.Tokens) value;
      isShared |= !run.owner().equals(firstOwner);
      for (Claim claim : List.of(claim(run.home(), run), claim(run.owner(), run))) {
        best = claim.beats(best) ? claim : best;
      }
    }
    return isShared && best.fit() != Fit.NONE ? withFirst(best.party()) : stack;
  }

  private Claim claim(Hash party, Stack.Tokens run) {
    Integer rank = ranks.get(party);
    boolean isExact = run.count() == amount;
    if (rank == null) {
      return new Claim(isExact ? Fit.EXACT : Fit.NONE, 0, party);
    }
    return new Claim(
        rank < lookedUp ? Fit.LOOKED_UP : isExact ? Fit.NAMED_AND_EXACT : Fit.NAMED, rank, party);
  }

  /** The stack with enough of a party's runs moved to its front. */
  private Stack withFirst(Hash party) {
    List<Value> moved = new ArrayList<>();
    Rope others = stack.runs();
    long missing = amount;
    int index = 0;
    for (Value value : stack.runs()) {
      Stack.Tokens run = (Stack.Tokens) value;
      if (missing > 0 && (run.home().equals(party) || run.owner().equals(party))) {
        meter.charge(MOVE_TICKS);
        others = others.splice(index, 1);
        moved.add(run);
        missing -= run.count();
      } else {
        index++;
      }
    }
    return new Stack(Rope.of(moved).concat(others));
  }
}

package tollgate.machine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import tollgate.codec.Hash;
import tollgate.codec.HashIndex;
import tollgate.machine.state.Held;

/** By how much a cut has changed each purse's balance, and what is held for it. */
final class PurseChanges {
  private final HashIndex purses;

  // By each purse's number.
  private long[] held;
  private long[] balances;

  PurseChanges(int expected) {
    purses = new HashIndex(expected);
    held = new long[expected];
    balances = new long[expected];
  }

  /** Returns whether it is the purse's first. */
  boolean add(Hash purse, long moreHeld, long moreBalance) {
    int known = purses.size();
    int number = purses.number(purse);
    if (number == held.length) {
      held = Arrays.copyOf(held, 2 * number + 1);
      balances = Arrays.copyOf(balances, held.length);
    }
    held[number] += moreHeld;
    balances[number] += moreBalance;
    return number == known;
  }

  /** The purses that are left with no balance and nothing held, in order. */
  List<Hash> emptied(Purses before, ToLongFunction<Hash> heldBefore) {
    List<Hash> lowered = new ArrayList<>();
    int[] numbers = new int[purses.size()];
    for (int number = 0; number < numbers.length; number++) {
      if (balances[number] <= 0 && held[number] <= 0) {
        numbers[lowered.size()] = number;
        lowered.add(purses.get(number));
      }
    }
    before.prefetch(lowered);
    List<Hash> emptied = new ArrayList<>();
    for (int i = 0; i < lowered.size(); i++) {
      Hash purse = lowered.get(i);
      if (before.balance(purse) + balances[numbers[i]] == 0
          && heldBefore.applyAsLong(purse) + held[numbers[i]] == 0) {
        emptied.add(purse);
      }
    }
    emptied.sort(null);
    return emptied;
  }

  /** Makes the changes in what is held, and returns their sum. */
  long changeHeld(Held totals, long timeMs) {
    totals.change(purses, held, timeMs);
    long sum = 0;
    for (long change : held) {
      sum += change;
    }
    return sum;
  }
}

package tollgate.state;

import java.util.Arrays;
import tollgate.merge.HashIndex;
import tollgate.protocol.Amount;
import tollgate.protocol.Movements;
import tollgate.state.store.Store;

/**
 * A cut's movements added up, so that each purse is written once. Debits and credits stay apart: a
 * purse must cover all its debits from what it held before the cut.
 */
final class PurseChanges {
  private static final int DEBITS = 0;
  private static final int CREDITS = 1;

  private final HashIndex purses;
  private long[] sums;

  PurseChanges(int expectedPurses) {
    purses = new HashIndex(expectedPurses);
    sums = new long[2 * expectedPurses + 2];
  }

  void add(Movements movements) {
    for (Amount debit : movements.debits()) {
      add(debit, DEBITS);
    }
    for (Amount credit : movements.credits()) {
      add(credit, CREDITS);
    }
  }

  void writeTo(Store store) {
    for (int purse = 0; purse < purses.size(); purse++) {
      store.move(purses.get(purse), sums[2 * purse + DEBITS], sums[2 * purse + CREDITS]);
    }
  }

  private void add(Amount amount, int side) {
    int at = 2 * purses.number(amount.purse()) + side;
    if (at >= sums.length) {
      sums = Arrays.copyOf(sums, 2 * sums.length);
    }
    sums[at] = Math.addExact(sums[at], amount.tokens());
  }
}

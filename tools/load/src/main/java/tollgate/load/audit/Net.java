package tollgate.load.audit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tollgate.codec.Hash;
import tollgate.protocol.Amount;

/** The net change of each purse. Purses that come out even are left out. */
record Net(Map<Hash, Long> changes) {
  Net() {
    this(new HashMap<>());
  }

  Net move(List<Amount> debits, List<Amount> credits) {
    debits.forEach(debit -> add(debit.purse(), -debit.tokens()));
    credits.forEach(credit -> add(credit.purse(), credit.tokens()));
    return this;
  }

  Net add(Hash purse, long tokens) {
    if (changes.merge(purse, tokens, Long::sum) == 0) {
      changes.remove(purse);
    }
    return this;
  }

  long of(Hash purse) {
    return changes.getOrDefault(purse, 0L);
  }

  long total() {
    return changes.values().stream().mapToLong(change -> change).sum();
  }

  @Override
  public String toString() {
    return changes.toString();
  }
}

package tollgate.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.merge.Ruling;
import tollgate.protocol.Amount;

/** What purses have left beside the demands that a merge accepted. Few cuts ask. */
final class Remainders {
  private final List<Candidate> order;
  private final List<Ruling> rulings;
  private final Balances balances;
  private @Nullable Map<Hash, Long> taken;

  Remainders(List<Candidate> order, List<Ruling> rulings, Balances balances) {
    this.order = order;
    this.rulings = rulings;
    this.balances = balances;
  }

  /** Sets so much more of a purse aside, if it has that left. */
  boolean take(Hash purse, long tokens) {
    if (taken == null) {
      taken = acceptedDemands();
    }
    if (balances.balance(purse) - taken.getOrDefault(purse, 0L) < tokens) {
      return false;
    }
    taken.merge(purse, tokens, Long::sum);
    return true;
  }

  private Map<Hash, Long> acceptedDemands() {
    Map<Hash, Long> demands = new HashMap<>();
    for (int position = 0; position < rulings.size(); position++) {
      if (rulings.get(position) == Ruling.Plain.ACCEPT) {
        for (Amount part : order.get(position).demand().amounts()) {
          demands.merge(part.purse(), part.tokens(), Long::sum);
        }
      }
    }
    return demands;
  }
}

package tollgate.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.merge.Ruling;
import tollgate.protocol.Amount;
import tollgate.protocol.Call;

/** What purses have left beside the demands that a merge accepted, and {@link Earmarks}. */
final class Remainders {
  private final List<Candidate> order;
  private final List<Ruling> rulings;
  private final Balances balances;
  private final FinalQueue queue;
  private @Nullable Map<Hash, Long> taken;

  Remainders(List<Candidate> order, List<Ruling> rulings, Balances balances, FinalQueue queue) {
    this.queue = queue;
    this.order = order;
    this.rulings = rulings;
    this.balances = balances;
  }

  /** Sets so much more of a purse aside, if it has that left. */
  boolean take(Call call, Hash purse, long tokens) {
    if (leftFor(call, purse, balances.balance(purse)) < tokens) {
      return false;
    }
    taken().merge(purse, tokens, Long::sum);
    return true;
  }

  /** Of a purse, an account or an allowance that had a balance before the cut. */
  long leftFor(Call call, Hash purse, long balance) {
    long earmarked = Earmarks.bind(call) ? queue.earmarked(purse) : 0;
    return balance - taken().getOrDefault(purse, 0L) - earmarked;
  }

  private Map<Hash, Long> taken() {
    if (taken == null) {
      taken = acceptedDemands();
    }
    return taken;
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

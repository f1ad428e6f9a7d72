package tollgate.state;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tollgate.codec.Hash;
import tollgate.merge.Merge;
import tollgate.merge.Ruling;
import tollgate.protocol.Call;

/**
 * Has the merge judge accounts' own changes of keys before all else, so that no other call's
 * reserve can delay one. They still run in their turn, or a crowd of them could starve the queue.
 */
final class KeysFirst {
  private KeysFirst() {}

  /** As {@link Merge#judge}. */
  static List<Ruling> judge(List<Candidate> order, long timeMs, CutStanding standing) {
    BitSet first = coveredChanges(order, standing);
    if (first.isEmpty()) {
      return Merge.judge(order, timeMs, standing);
    }
    List<Candidate> judged = new ArrayList<>(order.size());
    first.stream().forEach(position -> judged.add(order.get(position)));
    for (int at = first.nextClearBit(0); at < order.size(); at = first.nextClearBit(at + 1)) {
      judged.add(order.get(at));
    }
    List<Ruling> found = Merge.judge(judged, timeMs, standing);
    List<Ruling> rulings = new ArrayList<>(order.size());
    for (int at = 0, change = 0, other = first.cardinality(); at < order.size(); at++) {
      rulings.add(found.get(first.get(at) ? change++ : other++));
    }
    return rulings;
  }

  /** One that is short even so must not take the room of those that are delayed already. */
  private static BitSet coveredChanges(List<Candidate> order, CutStanding standing) {
    BitSet covered = new BitSet();
    Map<Hash, Long> left = new HashMap<>();
    for (int position = 0; position < order.size(); position++) {
      Call call = order.get(position).call();
      if (call.concernsOwners() && Earmarks.spare(call)) {
        long tokens = order.get(position).demand().tokens(0);
        if (tokens <= left.computeIfAbsent(call.payer(), standing::balanceOf)) {
          left.merge(call.payer(), -tokens, Long::sum);
          covered.set(position);
        }
      }
    }
    return covered;
  }
}

package tollgate.merge;

import java.util.List;
import tollgate.codec.Prefetch;

/** Warms the cache for a batch of claims, and decides nothing. A large cut is bound by memory. */
final class Lookahead<C extends Claim> {
  static final int BATCH = 128;

  private final List<C> order;
  private final Prefetch prefetch = new Prefetch();

  Lookahead(List<C> order) {
    this.order = order;
  }

  void claims(int start, int end) {
    long sum = 0;
    for (int i = start; i < end; i++) {
      sum += order.get(i).untilMs();
    }
    prefetch.keep(sum);
  }

  void lookups(int start, int end, LedgerView<C> standing) {
    claims(start, end);
    long sum = 0;
    for (int i = start; i < end; i++) {
      sum += order.get(i).id().w3() + order.get(i).demand().firstAndLastWords();
    }
    prefetch.keep(sum);
    for (int i = start; i < end; i++) {
      standing.prefetchJudged(order.get(i), prefetch);
    }
    prefetch.flush();
  }
}

package tollgate.bench.merge;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import tollgate.codec.Hash;
import tollgate.codec.Prefetch;
import tollgate.merge.Claim;
import tollgate.merge.Demand;
import tollgate.merge.LedgerView;
import tollgate.merge.Ruling;
import tollgate.protocol.Amount;
import tollgate.state.JudgedIds;
import tollgate.state.store.Store;

/**
 * A store of purses, and cuts that draw on them. Use follows Zipf's law with exponent 0.8, and one
 * purse in eight holds only a few demands' worth, some of the busiest among them.
 */
final class Market implements LedgerView<Market.Order> {
  static final long NOW_MS = 1_800_000_000_000L;

  private static final double ZIPF_EXPONENT = 0.8;
  private static final int JUDGED_IDS = 50_000;
  private static final int LIFETIME_MS = 60_000;

  private final int purses;
  private final Store store = new Store();
  private final JudgedIds judged = new JudgedIds(store);
  private final List<Order> earlier = new ArrayList<>();
  private final SplittableRandom random;

  record Order(Hash id, Demand demand, long untilMs) implements Claim {
    @Override
    public long cutsWaited() {
      return 0;
    }

    @Override
    public int sizeBytes() {
      return 2048;
    }
  }

  Market(int purses, long seed) {
    this.purses = purses;
    this.random = new SplittableRandom(seed);
    store.creditAll(
        IntStream.range(0, purses)
            .mapToObj(i -> new Amount(address(i), i % 8 == 1 ? 1_000 + i % 5_000 : 1_000_000_000))
            .toList());
    judged.beginCut(NOW_MS);
    for (int i = 0; i < JUDGED_IDS; i++) {
      earlier.add(newOrder());
      judged.add(earlier.getLast().id(), earlier.getLast().untilMs());
    }
    store.commit();
  }

  /** One order in a hundred is also in another block, and as many were judged before. */
  List<List<Order>> newCut(int blocks, int perBlock) {
    List<List<Order>> cut = new ArrayList<>();
    for (int block = 0; block < blocks; block++) {
      List<Order> orders = new ArrayList<>(perBlock);
      for (int i = 0; i < perBlock; i++) {
        int kind = random.nextInt(100);
        if (kind == 0 && block > 0) {
          orders.add(cut.get(random.nextInt(block)).get(random.nextInt(perBlock)));
        } else {
          orders.add(kind == 1 ? earlier.get(random.nextInt(JUDGED_IDS)) : newOrder());
        }
      }
      cut.add(orders);
    }
    return cut;
  }

  @Override
  public boolean isJudged(Order order) {
    return judged.contains(order.id(), order.untilMs());
  }

  @Override
  public void prefetchJudged(Order order, Prefetch prefetch) {
    judged.prefetch(order.id(), order.untilMs(), prefetch);
  }

  @Override
  public long[] balances(List<Hash> addresses) {
    return store.balances(addresses);
  }

  @Override
  public long reservedByRunning(Hash purse) {
    return 0;
  }

  @Override
  public Ruling examine(Order order) {
    return Ruling.Plain.ACCEPT;
  }

  @Override
  public void onAccepted(Order order) {}

  /** Fuel from one purse; half also draw on a second, and one in twenty on a third. */
  private Order newOrder() {
    int kind = random.nextInt(20);
    List<Amount> amounts = new ArrayList<>();
    amounts.add(new Amount(address(skewed()), 20 + random.nextInt(200)));
    for (int draws = kind == 0 ? 2 : kind < 10 ? 1 : 0; draws > 0; draws--) {
      amounts.add(new Amount(address(skewed()), 1 + random.nextInt(1_500)));
    }
    return new Order(randomHash(random), Demand.of(amounts), NOW_MS + random.nextInt(LIFETIME_MS));
  }

  private int skewed() {
    double rise = 1 - ZIPF_EXPONENT;
    double rank = Math.pow(1 + random.nextDouble() * (Math.pow(purses + 1, rise) - 1), 1 / rise);
    return Math.min((int) rank - 1, purses - 1);
  }

  private static Hash address(int purse) {
    return randomHash(new SplittableRandom(purse));
  }

  private static Hash randomHash(SplittableRandom source) {
    return new Hash(source.nextLong(), source.nextLong(), source.nextLong(), source.nextLong());
  }
}

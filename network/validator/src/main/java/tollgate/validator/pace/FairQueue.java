package tollgate.validator.pace;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;

/**
 * A queue in the order in which its items would finish if all flows were served at once, in equal
 * shares. So a cheap item of a quiet flow overtakes a busy flow and any crowd of dear items, and
 * those wait for their share, not for ever.
 *
 * <p>A flow stops counting once it is empty, so the clock runs fast as a crowd thins, and the last
 * third of a crowd that came together is not overtaken. If flows counted until their share was due,
 * a stream of cheap items under new keys would starve the dear ones.
 */
public final class FairQueue<K extends Comparable<K>, T> {
  private record Item<K, T>(double due, long arrival, K flow, long cost, T value) {}

  private static final class Flow {
    double lastDue;
    int items;
  }

  private final long costMax;
  private final TreeSet<Item<K, T>> items =
      new TreeSet<>(
          Comparator.<Item<K, T>>comparingDouble(Item::due).thenComparingLong(Item::arrival));
  private final Map<K, Flow> flows = new HashMap<>();

  /** What each flow would have been served by now. */
  private double share;

  private long arrivals;
  private long queuedCost;

  public FairQueue(long costMax) {
    this.costMax = costMax;
  }

  /**
   * Returns what gives up the turn. While it {@link #isOverfull}, the caller must {@link #evict}.
   */
  public Runnable add(K key, long cost, T value) {
    Flow flow = flows.computeIfAbsent(key, _ -> new Flow());
    flow.lastDue = Math.max(share, flow.lastDue) + (double) cost;
    flow.items++;
    Item<K, T> item = new Item<>(flow.lastDue, arrivals++, key, cost, value);
    items.add(item);
    queuedCost += cost;
    return () -> remove(item);
  }

  public T peek() {
    return items.first().value();
  }

  /** Removes the value whose turn has come. */
  public T take() {
    pass(items.first().cost());
    return remove(items.first());
  }

  /** Removes the value whose turn is furthest away. */
  public T evict() {
    Item<K, T> last = items.last();
    Objects.requireNonNull(flows.get(last.flow())).lastDue -= (double) last.cost();
    return remove(last);
  }

  /** Counts work that had no turn, or else work that is priced too low would always come first. */
  public void pass(long cost) {
    share += (double) cost / Math.max(1, flows.size());
  }

  public boolean isOverfull() {
    return queuedCost > costMax;
  }

  public boolean isEmpty() {
    return items.isEmpty();
  }

  public long cost() {
    return queuedCost;
  }

  public int size() {
    return items.size();
  }

  private T remove(Item<K, T> item) {
    Flow flow = flows.get(item.flow());
    if (flow != null && items.remove(item)) {
      queuedCost -= item.cost();
      if (--flow.items == 0) {
        flows.remove(item.flow());
      }
    }
    return item.value();
  }
}

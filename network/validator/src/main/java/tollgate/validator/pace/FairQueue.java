package tollgate.validator.pace;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;

/**
 * A bounded queue that shares its server among flows by cost (self-clocked fair queueing).
 *
 * <p>An item's turn comes after the cost that its own flow has queued before it, so a cheap item of
 * a quiet flow passes all that a busy flow has queued. When the queue is full, the item whose turn
 * is furthest away makes room.
 */
public final class FairQueue<K extends Comparable<K>, T> {
  private record Item<K, T>(long turn, long arrival, K flow, long cost, T value) {}

  private final long costMax;
  private final TreeSet<Item<K, T>> items =
      new TreeSet<>(
          Comparator.<Item<K, T>>comparingLong(Item::turn).thenComparingLong(Item::arrival));
  private final Map<K, Long> lastTurns = new HashMap<>();
  private long currentTurn;
  private long arrivals;
  private long queuedCost;

  public FairQueue(long costMax) {
    this.costMax = costMax;
  }

  /** Queues a value. While the queue {@link #isOverfull}, the caller must then {@link #evict}. */
  public void add(K flow, long cost, T value) {
    long turn = Math.max(currentTurn, lastTurns.getOrDefault(flow, 0L)) + cost;
    lastTurns.put(flow, turn);
    items.add(new Item<>(turn, arrivals++, flow, cost, value));
    queuedCost += cost;
  }

  public boolean isOverfull() {
    return queuedCost > costMax;
  }

  /** Removes the value whose turn is furthest away. */
  public T evict() {
    Item<K, T> last = items.removeLast();
    queuedCost -= last.cost();
    long earlierTurn = last.turn() - last.cost();
    if (earlierTurn > currentTurn) {
      lastTurns.put(last.flow(), earlierTurn);
    } else {
      lastTurns.remove(last.flow());
    }
    return last.value();
  }

  public T peek() {
    return items.first().value();
  }

  /** Removes the value whose turn has come. */
  public T take() {
    Item<K, T> first = items.removeFirst();
    queuedCost -= first.cost();
    currentTurn = first.turn();
    lastTurns.remove(first.flow(), first.turn());
    return first.value();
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
}

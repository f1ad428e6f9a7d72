package tollgate.api.http;

import java.util.Comparator;
import java.util.TreeSet;

/**
 * A queue in the order in which its items would finish if all were served at once, in equal shares.
 * So a cheap one overtakes any crowd of dear ones, and a dear one waits for its share, not for
 * ever.
 */
final class Turns<T> {
  private record Turn<T>(double due, long number, long cost, T value) {}

  private final TreeSet<Turn<T>> waiting =
      new TreeSet<>(Comparator.<Turn<T>>comparingDouble(Turn::due).thenComparingLong(Turn::number));

  /** What each item would have been served by now. */
  private double share;

  private long numbers;

  /** Returns what gives up the turn. */
  Runnable add(long cost, T value) {
    Turn<T> turn = new Turn<>(share + (double) cost, numbers++, cost, value);
    waiting.add(turn);
    return () -> waiting.remove(turn);
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  T peek() {
    return waiting.first().value();
  }

  /** Counts work that had no turn, or else work that is priced too low would always come first. */
  void pass(long cost) {
    share += (double) cost / Math.max(1, waiting.size());
  }

  T take() {
    pass(waiting.first().cost());
    return waiting.removeFirst().value();
  }
}

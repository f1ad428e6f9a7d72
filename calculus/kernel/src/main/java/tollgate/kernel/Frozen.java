package tollgate.kernel;

import java.util.AbstractList;
import java.util.RandomAccess;

/**
 * The immutable list in decoded terms and data. {@code List.of} would copy each array, and its
 * several classes would keep the walks over them from being inlined.
 */
final class Frozen<T> extends AbstractList<T> implements RandomAccess {
  private final T[] items;
  private final boolean isAscending;

  private Frozen(T[] items, boolean isAscending) {
    this.items = items;
    this.isAscending = isAscending;
  }

  /** Takes over an array that no one else holds. */
  static <T> Frozen<T> of(T[] items) {
    return new Frozen<>(items, false);
  }

  /** Takes over a set's items or a map's entries, so that no one checks their order again. */
  static <T> Frozen<T> ascending(T[] items) {
    return new Frozen<>(items, true);
  }

  boolean isAscending() {
    return isAscending;
  }

  @Override
  public T get(int index) {
    return items[index];
  }

  @Override
  public int size() {
    return items.length;
  }
}

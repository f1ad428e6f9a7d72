package tollgate.kernel;

import java.util.AbstractList;
import java.util.RandomAccess;
import tollgate.codec.Decoder;

/**
 * The immutable list in decoded terms and data. {@code List.of} would copy each array, and its
 * several classes would keep the walks over them from being inlined. Each factory takes over an
 * array that no one else holds.
 */
public final class Frozen<T> extends AbstractList<T> implements RandomAccess {
  private final T[] items;
  private final boolean isAscending;
  private final int from;
  private final int to;

  private Frozen(T[] items, boolean isAscending, int from, int to) {
    this.items = items;
    this.isAscending = isAscending;
    this.from = from;
    this.to = to;
  }

  public static <T> Frozen<T> of(T[] items) {
    return new Frozen<>(items, false, 0, 0);
  }

  /** A set's items or a map's entries, whose order no one need check again. */
  static <T> Frozen<T> ascending(T[] items) {
    return new Frozen<>(items, true, 0, 0);
  }

  /** The children of a value, as they were decoded from between two positions. */
  static <T> Frozen<T> decoded(T[] items, boolean isAscending, int from, int to) {
    return new Frozen<>(items, isAscending, from, to);
  }

  boolean isAscending() {
    return isAscending;
  }

  /** Whether two lists that this decoder read had the same bytes, and so are equal. */
  boolean hadSameBytes(Frozen<?> other, Decoder in) {
    return in.isSame(from, to, other.from, other.to);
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

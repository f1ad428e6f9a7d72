package tollgate.kernel;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import tollgate.codec.MalformedException;

/**
 * The total order of ground data, which gives each set and map one form. Comparing recurses, to at
 * most {@link Limits#VALUE_DEPTH_MAX} for decoded values.
 */
final class DataOrder {
  static final Comparator<Data> ITEMS = DataOrder::compare;
  static final Comparator<Data.Entry> KEYS = (a, b) -> compare(a.key(), b.key());

  private DataOrder() {}

  static int compare(Data a, Data b) {
    if (a.getClass() != b.getClass()) {
      return DataCodec.kindOf(a).compareTo(DataCodec.kindOf(b));
    }
    return switch (a) {
      case Data.Nil _ -> 0;
      case Data.Int number -> Long.compare(number.value(), ((Data.Int) b).value());
      case Data.SetOf set -> compareItems(set.items(), ((Data.SetOf) b).items());
      case Data.ListOf list -> compareItems(list.items(), ((Data.ListOf) b).items());
      case Data.Tuple tuple -> compareItems(tuple.items(), ((Data.Tuple) b).items());
      case Data.MapOf map -> compareEntries(map.entries(), ((Data.MapOf) b).entries());
      case Data.Bool bool -> Boolean.compare(bool.value(), ((Data.Bool) b).value());
      case Data.Text text -> text.value().compareTo(((Data.Text) b).value());
      case Data.Uri uri -> uri.value().compareTo(((Data.Uri) b).value());
      case Data.Blob blob -> blob.value().compareTo(((Data.Blob) b).value());
    };
  }

  /** The items in order, with the last of those that are equal. */
  static <T> List<T> distinct(List<T> items, Comparator<T> order, IntFunction<T[]> array) {
    if (items instanceof Frozen<T> frozen && frozen.isAscending()) {
      return items;
    }
    List<T> sorted = new ArrayList<>(items);
    sorted.sort(order);
    List<T> kept = new ArrayList<>(sorted.size());
    for (T item : sorted) {
      if (!kept.isEmpty() && order.compare(kept.getLast(), item) == 0) {
        kept.removeLast();
      }
      kept.add(item);
    }
    return Frozen.ascending(kept.toArray(array));
  }

  /** Refuses decoded items that are not strictly ascending. */
  static <T> List<T> ascending(T[] items, Comparator<T> order) {
    for (int i = 1; i < items.length; i++) {
      if (order.compare(items[i - 1], items[i]) >= 0) {
        throw new MalformedException("a set's items or a map's keys are not in ascending order");
      }
    }
    return Frozen.ascending(items);
  }

  private static int compareItems(List<Data> a, List<Data> b) {
    int shared = Math.min(a.size(), b.size());
    for (int i = 0; i < shared; i++) {
      int byItem = compare(a.get(i), b.get(i));
      if (byItem != 0) {
        return byItem;
      }
    }
    return Integer.compare(a.size(), b.size());
  }

  private static int compareEntries(List<Data.Entry> a, List<Data.Entry> b) {
    int shared = Math.min(a.size(), b.size());
    for (int i = 0; i < shared; i++) {
      int byKey = compare(a.get(i).key(), b.get(i).key());
      int byEntry = byKey != 0 ? byKey : compare(a.get(i).value(), b.get(i).value());
      if (byEntry != 0) {
        return byEntry;
      }
    }
    return Integer.compare(a.size(), b.size());
  }
}

package tollgate.kernel;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;

/**
 * The total order of ground data, which gives each set and map one form. Comparing recurses, to at
 * most {@link Limits#VALUE_DEPTH_MAX} for decoded values.
 */
final class DataOrder {
  static final Comparator<Data> ITEMS = (a, b) -> compare(a, b, null);
  static final Comparator<Data.Entry> KEYS = (a, b) -> compare(a.key(), b.key(), null);

  private DataOrder() {}

  /**
   * Compares two values. If a decoder has just read both, parts with the same bytes are skipped;
   * without that, checking nested sets would compare each leaf once for every level above it.
   */
  static int compare(Data a, Data b, @Nullable Decoder in) {
    if (a.getClass() != b.getClass()) {
      return DataCodec.kindOf(a).compareTo(DataCodec.kindOf(b));
    }
    return switch (a) {
      case Data.Nil _ -> 0;
      case Data.Int number -> Long.compare(number.value(), ((Data.Int) b).value());
      case Data.SetOf set -> compareItems(set.items(), ((Data.SetOf) b).items(), in);
      case Data.ListOf list -> compareItems(list.items(), ((Data.ListOf) b).items(), in);
      case Data.Tuple tuple -> compareItems(tuple.items(), ((Data.Tuple) b).items(), in);
      case Data.MapOf map -> compareEntries(map.entries(), ((Data.MapOf) b).entries(), in);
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

  private static int compareItems(List<Data> a, List<Data> b, @Nullable Decoder in) {
    int shared = hadSameBytes(a, b, in) ? 0 : Math.min(a.size(), b.size());
    for (int i = 0; i < shared; i++) {
      int byItem = compare(a.get(i), b.get(i), in);
      if (byItem != 0) {
        return byItem;
      }
    }
    return Integer.compare(a.size(), b.size());
  }

  private static int compareEntries(List<Data.Entry> a, List<Data.Entry> b, @Nullable Decoder in) {
    int shared = hadSameBytes(a, b, in) ? 0 : Math.min(a.size(), b.size());
    for (int i = 0; i < shared; i++) {
      int byKey = compare(a.get(i).key(), b.get(i).key(), in);
      int byEntry = byKey != 0 ? byKey : compare(a.get(i).value(), b.get(i).value(), in);
      if (byEntry != 0) {
        return byEntry;
      }
    }
    return Integer.compare(a.size(), b.size());
  }

  private static boolean hadSameBytes(List<?> a, List<?> b, @Nullable Decoder in) {
    return in != null && ((Frozen<?>) a).hadSameBytes((Frozen<?>) b, in);
  }
}

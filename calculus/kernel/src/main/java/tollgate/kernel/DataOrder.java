package tollgate.kernel;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** The total order of ground data, which gives each set and map one form. */
final class DataOrder {
  private DataOrder() {}

  static int compare(Data a, Data b) {
    int byKind = DataCodec.kindOf(a).compareTo(DataCodec.kindOf(b));
    if (byKind != 0) {
      return byKind;
    }
    return switch (a) {
      case Data.Bool bool -> Boolean.compare(bool.value(), ((Data.Bool) b).value());
      case Data.Int number -> Long.compare(number.value(), ((Data.Int) b).value());
      case Data.Text text -> text.value().compareTo(((Data.Text) b).value());
      case Data.Uri uri -> uri.value().compareTo(((Data.Uri) b).value());
      case Data.Blob blob -> blob.value().compareTo(((Data.Blob) b).value());
      case Data.MapOf map -> compare(map.entries(), ((Data.MapOf) b).entries(), DataOrder::compare);
      default -> compare(a.children(), b.children(), DataOrder::compare);
    };
  }

  /** The items in order, with the last of those that are equal. */
  static <T> List<T> distinct(List<T> items, Comparator<T> order) {
    if (isAscending(items, order)) {
      return items;
    }
    List<T> sorted = new ArrayList<>(items);
    sorted.sort(order);
    List<T> kept = new ArrayList<>();
    for (T item : sorted) {
      if (!kept.isEmpty() && order.compare(kept.getLast(), item) == 0) {
        kept.removeLast();
      }
      kept.add(item);
    }
    return Collections.unmodifiableList(kept);
  }

  static <T> boolean isAscending(List<T> items, Comparator<T> order) {
    for (int i = 1; i < items.size(); i++) {
      if (order.compare(items.get(i - 1), items.get(i)) >= 0) {
        return false;
      }
    }
    return true;
  }

  private static int compare(Data.Entry a, Data.Entry b) {
    int byKey = compare(a.key(), b.key());
    return byKey != 0 ? byKey : compare(a.value(), b.value());
  }

  private static <T> int compare(List<T> a, List<T> b, Comparator<T> order) {
    for (int i = 0; i < a.size() && i < b.size(); i++) {
      int byItem = order.compare(a.get(i), b.get(i));
      if (byItem != 0) {
        return byItem;
      }
    }
    return Integer.compare(a.size(), b.size());
  }
}

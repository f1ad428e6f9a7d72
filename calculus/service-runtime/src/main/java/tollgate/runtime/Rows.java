package tollgate.runtime;

import org.jspecify.annotations.Nullable;
import tollgate.kernel.service.Type;
import tollgate.runtime.storage.OrderedMap;
import tollgate.runtime.value.Value;
import tollgate.runtime.value.ValueCodec;

/** A walk over some of a table's rows, in order. */
final class Rows {
  private final OrderedMap map;

  /** Null if no key can start as was asked. */
  private final byte @Nullable [] prefix;

  private byte[] from = {};

  /**
   * Starts before the first.
   *
   * @param under the first fields of their keys
   * @param after a key that they are all above
   */
  Rows(Scope scope, int table, Value[] under, @Nullable Value after) {
    Type key = scope.service().tables().get(table).key();
    boolean fits = true;
    for (int i = 0; i < under.length; i++) {
      fits &= scope.fits(key.parts().get(i), under[i]);
    }
    this.map = scope.state().deployed.state();
    this.prefix =
        fits
            ? ValueCodec.writePrefix(key.parts().size(), under, Layout.rowsOf(table)).toArray()
            : null;
    if (after != null) {
      if (!scope.fits(key, after)) {
        throw Scope.misfit("the key to start after", key, after);
      }
      from = OrderedMap.successor(Layout.rowKey(table, after));
    }
  }

  OrderedMap.@Nullable Entry next() {
    OrderedMap.Entry entry = prefix == null ? null : map.first(prefix, from);
    if (entry != null) {
      from = OrderedMap.successor(entry.key());
    }
    return entry;
  }
}

package tollgate.runtime;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.service.Type;
import tollgate.runtime.storage.OrderedMap;
import tollgate.runtime.value.Value;
import tollgate.runtime.value.ValueCodec;

/** A walk over some of a table's rows, in order. */
final class Rows {
  /** Null if no key can start as was asked. */
  private final OrderedMap.@Nullable Cursor cursor;

  /**
   * Starts before the first.
   *
   * @param under the first fields of their keys
   * @param after a key that they are all above
   */
  Rows(Scope scope, int table, Value[] under, @Nullable Value after) {
    Type key = scope.service().tables().get(table).key();
    List<Type> fields = fieldsOf(key);
    boolean fits = true;
    for (int i = 0; i < under.length; i++) {
      fits &= scope.fits(fields.get(i), under[i]);
    }
    if (after != null && !scope.fits(key, after)) {
      throw Scope.misfit("the key to start after", key, after);
    }
    byte[] from = after == null ? new byte[0] : OrderedMap.successor(Layout.rowKey(table, after));
    this.cursor =
        fits ? scope.state().deployed.state().new Cursor(prefixOf(table, key, under), from) : null;
  }

  /** A key that is no tuple is its own one field. */
  static List<Type> fieldsOf(Type key) {
    return key.kind() == Type.Kind.TUPLE ? key.parts() : List.of(key);
  }

  private static byte[] prefixOf(int table, Type key, Value[] under) {
    return key.kind() != Type.Kind.TUPLE && under.length > 0
        ? Layout.rowKey(table, under[0])
        : ValueCodec.writePrefix(key.parts().size(), under, Layout.rowsOf(table)).toArray();
  }

  OrderedMap.@Nullable Entry next() {
    return cursor == null ? null : cursor.next();
  }
}

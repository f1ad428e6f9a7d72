package tollgate.runtime;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.service.Prices;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Term;
import tollgate.machine.value.Fault;
import tollgate.runtime.storage.OrderedMap;
import tollgate.runtime.value.Value;

/** What the terms for tables do once they have their operands. Each gives null if it fails. */
record Tables(Transaction transaction, Scope scope) {
  void put(Term.Put term, Value key, Value value) {
    Service.Table table = table(term.table());
    if (!scope.fits(table.key(), key)) {
      throw Scope.misfit("a key of " + table.name(), table.key(), key);
    }
    if (!scope.fits(table.value(), value)) {
      throw Scope.misfit("a row of " + table.name(), table.value(), value);
    }
    transaction.workOnRow(key.size() + value.size());
    scope.state().put(table, Layout.rowKey(term.table(), key), value, scope);
  }

  @Nullable Value lookUp(Term.Lookup term, Value key) {
    Service.Table table = table(term.table());
    byte[] place = scope.fits(table.key(), key) ? Layout.rowKey(term.table(), key) : null;
    Layout.Row row = place == null ? null : scope.state().row(place);
    transaction.workOnRow(row == null ? 0 : key.size() + row.value().size());
    boolean takes = term.mode() == Term.Lookup.Mode.TAKE || term.mode() == Term.Lookup.Mode.REMOVE;
    Value taken = takes && place != null && row != null ? take(table, place, row) : null;
    return switch (term.mode()) {
      case GET -> row == null ? null : readable(table, row);
      case TAKE -> taken;
      case HAS -> Value.of(row != null);
      case REMOVE -> Value.Items.UNIT;
    };
  }

  /** The first row's step has been paid. */
  @Nullable Value scan(Term.Scan term, Value[] under, @Nullable Value after) {
    Service.Table table = table(term.table());
    Rows rows = new Rows(scope, term.table(), under, after);
    List<Value> pairs = new ArrayList<>();
    while (pairs.size() < term.limit()) {
      OrderedMap.Entry entry = rows.next();
      if (entry == null) {
        break;
      }
      Value key = Layout.keyOf(entry);
      Layout.Row row = Layout.Row.of(entry.value());
      transaction.step(pairs.isEmpty() ? 0 : Prices.ROW);
      transaction.workOnRow(key.size() + row.value().size());
      boolean takes = term.mode() == Term.Scan.Mode.TAKE_FIRST;
      pairs.add(
          Value.Items.tuple(key, takes ? take(table, entry.key(), row) : readable(table, row)));
    }
    transaction.work(pairs.isEmpty() ? Prices.rowTicks(0) : 0);
    if (term.mode() == Term.Scan.Mode.ROWS) {
      return Value.Items.of(true, pairs.toArray(Value[]::new));
    }
    return pairs.isEmpty() ? null : pairs.getFirst();
  }

  Fault missing(int table) {
    return new Fault(Fault.Reason.OUT_OF_RANGE, table(table).name() + " has no such row");
  }

  private Service.Table table(int index) {
    return scope.service().tables().get(index);
  }

  private Value take(Service.Table table, byte[] key, Layout.Row row) {
    return scope.padded(table, scope.state().take(table, key, row));
  }

  private Value readable(Service.Table table, Layout.Row row) {
    return scope.padded(table, table.value().hasStack() ? row.value().counted() : row.value());
  }
}

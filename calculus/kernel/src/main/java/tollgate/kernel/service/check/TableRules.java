package tollgate.kernel.service.check;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.check.Refusal.Cause;
import tollgate.kernel.check.Refuse;
import tollgate.kernel.service.Prices;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;

/** The types, effects and prices of reading and writing rows. */
final class TableRules {
  /** The types that a table gives. Each takes a walk to make, so they are made once. */
  private record Rows(Type countedValue, Type countedPair, Type pair) {}

  private final TermRules terms;
  private final List<Service.Table> tables;
  private final @Nullable Rows[] rows;
  private final Scope scope;
  private final Tally tally;

  TableRules(TermRules terms, List<Service.Table> tables, Scope scope, Tally tally) {
    this.terms = terms;
    this.tables = tables;
    this.rows = new Rows[tables.size()];
    this.scope = scope;
    this.tally = tally;
  }

  Type put(Term.Put put) {
    Service.Table table = touch(put.table(), 1);
    terms.expect(table.key(), put.key());
    terms.expect(table.value(), put.value());
    tally.add(0, Prices.rowRoom(table), 0);
    return changing(Type.UNIT);
  }

  Type lookup(Term.Lookup lookup) {
    Service.Table table = touch(lookup.table(), 1);
    terms.expect(table.key(), lookup.key());
    Type found =
        switch (lookup.mode()) {
          case GET -> rows(lookup.table()).countedValue();
          case TAKE -> changing(table.value());
          case HAS -> Type.BOOL;
          case REMOVE -> changing(Type.UNIT);
        };
    return terms.orElse(found, lookup.otherwise());
  }

  Type scan(Term.Scan scan) {
    Refuse.unless(
        scan.limit() == 1 || (scan.limit() > 1 && scan.mode() == Term.Scan.Mode.ROWS),
        Cause.TYPE,
        "this cannot read so few rows, or so many");
    Type key = touch(scan.table(), scan.limit()).key();
    for (int i = 0; i < scan.under().size(); i++) {
      terms.expect(Declarations.member(key.parts(), i), scan.under().get(i));
    }
    if (scan.after() != null) {
      terms.expect(key, scan.after());
    }
    Rows given = rows(scan.table());
    Type found =
        switch (scan.mode()) {
          case FIRST -> given.countedPair();
          case TAKE_FIRST -> changing(given.pair());
          case ROWS -> Type.list(given.countedPair(), scan.limit());
        };
    return terms.orElse(Types.limited(found), scan.otherwise());
  }

  private Type changing(Type result) {
    scope.change();
    return result;
  }

  private Service.Table touch(int index, long count) {
    Service.Table table = Declarations.member(tables, index);
    long bytes = table.key().bytesMax() + table.value().bytesMax();
    tally.add(count * Prices.ROW, 0, count * Prices.rowTicks(bytes));
    return table;
  }

  private Rows rows(int index) {
    Rows known = rows[index];
    if (known == null) {
      Service.Table table = tables.get(index);
      Type counted = table.value().counted();
      known =
          new Rows(
              counted, Type.tuple(table.key(), counted), Type.tuple(table.key(), table.value()));
      rows[index] = known;
    }
    return known;
  }
}

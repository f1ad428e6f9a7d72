package tollgate.machine.primitive;

import java.util.ArrayList;
import java.util.List;
import tollgate.machine.value.Fault;
import tollgate.machine.value.Kind;
import tollgate.machine.value.Order;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Value;

/** The methods of sets and maps. A table is either; a set is one whose values are ignored. */
final class Tables {
  /** Up to this many rows are merged one by one, which leaves most of a large table shared. */
  private static final int FEW_ROWS = 16;

  private record Row(Value key, Value value) {}

  private final Meter meter;

  Tables(Meter meter) {
    this.meter = meter;
  }

  static boolean isTable(Value value) {
    return value.kind() == Kind.SET || value.kind() == Kind.MAP;
  }

  /** A table without the row at an index. */
  static Value without(Value table, int index) {
    return table instanceof Value.MapOf map
        ? new Value.MapOf(map.keys().splice(index, 1), map.values().splice(index, 1))
        : new Value.Items(Kind.SET, keys(table).splice(index, 1));
  }

  Value setOf(Rope members) {
    List<Row> rows = new ArrayList<>(members.size());
    members.forEach(member -> rows.add(new Row(member, Value.Nil.VALUE)));
    return build(Kind.SET, rows);
  }

  Value mapOf(Value[] keysAndValues) {
    List<Row> rows = new ArrayList<>(keysAndValues.length / 2);
    for (int i = 0; i + 1 < keysAndValues.length; i += 2) {
      rows.add(new Row(keysAndValues[i], keysAndValues[i + 1]));
    }
    return build(Kind.MAP, rows);
  }

  /** The index of a key, or where it belongs, as {@link Rope#search} says. */
  int find(Value table, Value key) {
    meter.chargeOrdering(key.bytes(), keys(table).size());
    return Order.find(keys(table), key);
  }

  Value get(Value.MapOf map, Value key, Value otherwise) {
    int index = find(map, key);
    return index < 0 ? otherwise : map.values().get(index);
  }

  Value put(Value table, Value key, Value value) {
    int found = find(table, key);
    int index = found < 0 ? -found - 1 : found;
    meter.charge(2 * Meter.STEP_TICKS);
    Rope keys = found < 0 ? keys(table).splice(index, 0, key) : keys(table);
    return table instanceof Value.MapOf map
        ? new Value.MapOf(keys, map.values().splice(index, found < 0 ? 0 : 1, value))
        : new Value.Items(Kind.SET, keys);
  }

  Value delete(Value table, Value key) {
    int index = find(table, key);
    meter.charge(2 * Meter.STEP_TICKS);
    return index < 0 ? table : without(table, index);
  }

  Value union(Value a, Value b) {
    List<Row> added = rows(Operands.require(kindOfTable(a), b));
    if (added.size() > FEW_ROWS) {
      List<Row> both = rows(a);
      both.addAll(added);
      return build(a.kind(), both);
    }
    Value result = a;
    for (Row row : added) {
      result = put(result, row.key(), row.value());
    }
    return result;
  }

  Value diff(Value a, Value b) {
    Rope removed = keys(Operands.require(kindOfTable(a), b));
    if (removed.size() > FEW_ROWS) {
      return build(a.kind(), rows(a).stream().filter(row -> find(b, row.key()) < 0).toList());
    }
    Value result = a;
    for (Value key : removed) {
      result = delete(result, key);
    }
    return result;
  }

  /** The items of a list, tuple or set, or a map's pairs. */
  Rope members(Value value) {
    return switch (value) {
      case Value.Items list -> list.items();
      case Value.MapOf map -> {
        meter.charge(map.size() * Meter.STEP_TICKS);
        yield Rope.of(rows(map).stream().map(Tables::pair).toList());
      }
      default -> throw Fault.expected("a collection", value);
    };
  }

  Value toSet(Value value) {
    return isTable(value) ? new Value.Items(Kind.SET, members(value)) : setOf(members(value));
  }

  Value toMap(Value value) {
    if (value.kind() == Kind.MAP) {
      return value;
    }
    meter.charge(members(value).size());
    List<Row> rows = new ArrayList<>();
    for (Value member : members(value)) {
      if (!(member instanceof Value.Items pair) || pair.kind() != Kind.TUPLE || pair.size() != 2) {
        throw Fault.expected("a pair", member);
      }
      rows.add(new Row(pair.items().get(0), pair.items().get(1)));
    }
    return build(Kind.MAP, rows);
  }

  private static Value pair(Row row) {
    return new Value.Items(Kind.TUPLE, Rope.of(row.key(), row.value()));
  }

  private static Kind kindOfTable(Value value) {
    if (!isTable(value)) {
      throw Fault.expected("a Set or a Map", value);
    }
    return value.kind();
  }

  private static Rope keys(Value table) {
    return kindOfTable(table) == Kind.MAP
        ? ((Value.MapOf) table).keys()
        : ((Value.Items) table).items();
  }

  private List<Row> rows(Value table) {
    Rope keys = keys(table);
    meter.charge(4L * keys.size());
    List<Row> rows = new ArrayList<>(keys.size());
    for (Value key : keys) {
      Value value =
          table instanceof Value.MapOf map ? map.values().get(rows.size()) : Value.Nil.VALUE;
      rows.add(new Row(key, value));
    }
    return rows;
  }

  /** The table of some rows in any order. The last row for a key wins. */
  private Value build(Kind kind, List<Row> rows) {
    meter.chargeOrdering(rows.stream().mapToLong(row -> row.key().bytes()).sum(), rows.size());
    List<Row> sorted = new ArrayList<>(rows);
    sorted.sort((a, b) -> Order.compare(a.key(), b.key()));
    List<Value> keys = new ArrayList<>(sorted.size());
    List<Value> values = new ArrayList<>(sorted.size());
    for (int i = 0; i < sorted.size(); i++) {
      Row row = sorted.get(i);
      if (i + 1 == sorted.size() || !Order.equal(row.key(), sorted.get(i + 1).key())) {
        keys.add(row.key());
        values.add(row.value());
      }
    }
    return kind == Kind.MAP
        ? new Value.MapOf(Rope.of(keys), Rope.of(values))
        : new Value.Items(Kind.SET, Rope.of(keys));
  }
}

package tollgate.prover.flow;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tollgate.kernel.Data;

/** The sets of values found so far, which only grow, and how to look inside a value. */
public final class Store {
  /** Deeper than this, two collections may be equal. */
  private static final int COMPARISON_DEPTH_MAX = 3;

  /** A larger set knows further data by its kind alone, which keeps the analysis quick. */
  private static final int EXACT_VALUES_MAX = 16;

  private final List<Set<Value>> variables = new ArrayList<>();
  private final IdentityHashMap<Object, Map<Kind, Value.Collection>> collections =
      new IdentityHashMap<>();
  private final Agenda agenda;
  private boolean hasGrown;

  Store(int variableCount, Agenda agenda) {
    this.agenda = agenda;
    for (int i = 0; i < variableCount; i++) {
      variables.add(new LinkedHashSet<>());
    }
  }

  Set<Value> variable(int variable) {
    return variables.get(variable);
  }

  /** The collections of a kind that a term or pattern makes. */
  Value.Collection collection(Object site, Kind kind) {
    return collections
        .computeIfAbsent(site, _ -> new EnumMap<>(Kind.class))
        .computeIfAbsent(kind, Value.Collection::new);
  }

  @SuppressWarnings("ReferenceEquality") // A set cannot be added to itself while it is read.
  void add(Set<Value> to, Set<Value> values) {
    for (Value value : to == values ? Set.<Value>of() : values) {
      if (!to.contains(value) && to.add(to.size() < EXACT_VALUES_MAX ? value : blurred(value))) {
        noteGrowth(to);
      }
    }
  }

  void noteGrowth(Object grown) {
    hasGrown = true;
    agenda.wake(grown);
  }

  private static Value blurred(Value value) {
    if (value instanceof Value.Foreign foreign) {
      Value.Origin nowhere = new Value.Origin(-1, 0, foreign.origin().isCaller());
      return new Value.Foreign(value.kind(), nowhere, false);
    }
    return value instanceof Value.Constant ? new Value.Computed(value.kind()) : value;
  }

  /** Whether any set has grown since the last time that this was asked. */
  boolean hasGrown() {
    boolean result = hasGrown;
    hasGrown = false;
    return result;
  }

  /** The items of a collection, or a map's values. */
  public static Set<Value> items(Value value) {
    if (value instanceof Value.Constant(Data data)) {
      return constants(
          data instanceof Data.MapOf map
              ? map.entries().stream().map(Data.Entry::value).toList()
              : data.children());
    }
    return value instanceof Value.Collection collection ? collection.items : unknownPart(value);
  }

  static Set<Value> keys(Value value) {
    if (value instanceof Value.Constant(Data.MapOf map)) {
      return constants(map.entries().stream().map(Data.Entry::key).toList());
    }
    return value instanceof Value.Collection collection ? collection.keys : unknownPart(value);
  }

  static Set<Value> item(Value value, long index) {
    int length = length(value);
    if (length < 0) {
      return items(value);
    }
    if (index < 0 || index >= length) {
      return Set.of();
    }
    return value instanceof Value.Constant(Data data)
        ? Set.of(new Value.Constant(data.children().get((int) index)))
        : ((Value.Collection) value).positions.get((int) index);
  }

  /** The length of a list or tuple, or -1 if it is not known. */
  public static int length(Value value) {
    if (value instanceof Value.Collection collection && !collection.positions.isEmpty()) {
      return collection.positions.size();
    }
    boolean isSequence = value.kind() == Kind.LIST || value.kind() == Kind.TUPLE;
    return isSequence && value instanceof Value.Constant(Data data) ? (int) data.size() : -1;
  }

  private static Set<Value> constants(List<Data> data) {
    Set<Value> values = new LinkedHashSet<>();
    data.forEach(each -> values.add(new Value.Constant(each)));
    return values;
  }

  private static Set<Value> unknownPart(Value value) {
    boolean hasParts = value.kind() == Kind.ANY || value.kind().isCollection();
    return hasParts ? Set.of(derived(value, Kind.ANY)) : Set.of();
  }

  /** An unknown value made from another, which is foreign if that one is. */
  static Value derived(Value from, Kind kind) {
    if (from instanceof Value.Registered && (kind == Kind.ANY || kind.isCollection())) {
      return new Value.Registered(null);
    }
    return from instanceof Value.Foreign foreign
        ? new Value.Foreign(kind, foreign.origin(), false)
        : new Value.Computed(kind);
  }

  /** The part of some values that is of one kind. */
  static Set<Value> narrow(Set<Value> values, Kind kind) {
    if (kind == Kind.ANY) {
      return values;
    }
    Set<Value> narrowed = new LinkedHashSet<>();
    for (Value value : values) {
      if (value.kind().isWithin(kind)) {
        narrowed.add(value);
      } else if (kind.isWithin(value.kind()) && !(value instanceof Value.Constant)) {
        narrowed.add(derived(value, kind));
      }
    }
    return narrowed;
  }

  static boolean mayEqual(Value a, Value b) {
    return mayEqual(a, b, COMPARISON_DEPTH_MAX);
  }

  private static boolean mayEqual(Value a, Value b, int depth) {
    if (a instanceof Value.Constant && b instanceof Value.Constant) {
      return a.equals(b);
    }
    if (a.kind() == Kind.NAME || b.kind() == Kind.NAME) {
      return a.equals(b) || mayBeAnyName(a) || mayBeAnyName(b);
    }
    int length = length(a);
    if (!a.kind().overlaps(b.kind()) || length < 0 || length(b) < 0 || depth == 0) {
      return a.kind().overlaps(b.kind());
    }
    boolean same = length == length(b);
    for (int i = 0; i < length && same; i++) {
      same = mayShare(item(a, i), item(b, i), depth - 1);
    }
    return same;
  }

  public static boolean mayBeAnyName(Value value) {
    return value.kind() == Kind.ANY && !(value instanceof Value.Computed);
  }

  private static boolean mayShare(Set<Value> some, Set<Value> others, int depth) {
    for (Value one : some) {
      for (Value other : others) {
        if (mayEqual(one, other, depth)) {
          return true;
        }
      }
    }
    return false;
  }
}

package tollgate.prover.flow;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import tollgate.kernel.Data;
import tollgate.kernel.Pattern;
import tollgate.prover.draft.Terms;
import tollgate.prover.draft.Variables;

/** What patterns let through, and what they bind. */
final class Matching {
  private final Store store;
  private final Variables variables;

  Matching(Store store, Variables variables) {
    this.store = store;
    this.variables = variables;
  }

  /** Those of the values that may match, as far as the top of the pattern tells. */
  Set<Value> admitted(Pattern pattern, Set<Value> values) {
    return switch (pattern) {
      case Pattern.Bind bind when variables.isBox(bind.slot()) -> boxes(values);
      case Pattern.Bind bind -> Store.narrow(values, Kind.of(variables.declared(bind.slot())));
      case Pattern.Type type -> Store.narrow(values, Kind.valueOf(type.name()));
      case Pattern.And both -> admitted(both.right(), admitted(both.left(), values));
      case Pattern.Or either -> {
        Set<Value> all = new LinkedHashSet<>(admitted(either.left(), values));
        all.addAll(admitted(either.right(), values));
        yield all;
      }
      case Pattern.Literal literal -> {
        Value wanted = new Value.Constant(literal.value());
        boolean found = values.stream().anyMatch(value -> Store.mayEqual(value, wanted));
        yield found ? Set.of(wanted) : Set.of();
      }
      case Pattern.Compound compound when kind(compound) != Kind.ANY -> {
        Set<Value> fitting = new LinkedHashSet<>(Store.narrow(values, kind(compound)));
        fitting.removeIf(value -> !fits(compound, value));
        yield fitting;
      }
      default -> values;
    };
  }

  /** Opening anything else as a box faults. */
  private Set<Value> boxes(Set<Value> values) {
    Set<Value> boxes = new LinkedHashSet<>(values);
    boxes.removeIf(it -> !(it instanceof Value.Name name && variables.isBox(name.variable())));
    return boxes;
  }

  private boolean fits(Pattern.Compound pattern, Value value) {
    int length = Store.length(value);
    if (length < 0) {
      return true;
    }
    List<Pattern> items = pattern.items();
    boolean fits = pattern.rest() == null ? length == items.size() : length >= items.size();
    for (int i = 0; i < items.size() && fits; i++) {
      fits =
          !(items.get(i) instanceof Pattern.Literal)
              || !admitted(items.get(i), Store.item(value, i)).isEmpty();
    }
    return fits;
  }

  private static Kind kind(Pattern.Compound pattern) {
    return switch (pattern.form()) {
      case LIST, TUPLE, SET, MAP -> Kind.valueOf(pattern.form().name());
      case PAR, SEND, PERSISTENT_SEND -> Kind.ANY;
    };
  }

  void bind(Pattern pattern, Set<Value> values) {
    Set<Value> admitted = admitted(pattern, values);
    if (pattern instanceof Pattern.Bind bind) {
      store.add(store.variable(bind.slot()), admitted);
    } else if (pattern instanceof Pattern.And both) {
      bind(both.left(), admitted);
      bind(both.right(), admitted);
    } else if (pattern instanceof Pattern.Compound compound) {
      for (Value value : List.copyOf(admitted)) {
        takeApart(compound, value);
      }
    }
  }

  private void takeApart(Pattern.Compound pattern, Value value) {
    Kind kind = kind(pattern);
    if (kind == Kind.ANY) {
      Set<Value> pieces = new LinkedHashSet<>(List.of(value, new Value.Constant(Data.NIL)));
      if (value instanceof Value.Code code) {
        pieces.addAll(code.contents);
        pieces.add(new Value.Computed(Kind.ANY));
      } else if (Store.mayBeAnyName(value)) {
        pieces.add(Store.derived(value, Kind.ANY));
      }
      Terms.children(pattern).forEach(part -> bind(part, pieces));
      return;
    }
    for (int i = 0; i < pattern.items().size(); i++) {
      boolean isKey = kind == Kind.MAP && i % 2 == 0;
      bind(pattern.items().get(i), isKey ? Store.keys(value) : Store.item(value, i));
    }
    if (pattern.rest() != null) {
      Value.Collection rest = store.collection(pattern, kind);
      store.add(rest.items, Store.items(value));
      store.add(rest.keys, kind == Kind.MAP ? Store.keys(value) : Set.of());
      bind(pattern.rest(), Set.of(value instanceof Value.Foreign ? value : rest));
    }
  }
}

package tollgate.prover.flow;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;

/** What each primitive may give. */
final class Operations {
  private static final Value NIL = new Value.Constant(Data.NIL);

  private final Store store;

  /** What this program puts in the registry. */
  final Set<Value> registered = new LinkedHashSet<>();

  /** A bundle has the values of what is in it, so a literal among them may stand for its bundle. */
  boolean bundlesLiterals;

  Operations(Store store) {
    this.store = store;
  }

  /** Rholang's {@code +} and {@code -} also work on sets and maps, where the kernel's do not. */
  static Op resolve(Op op, List<Set<Value>> operands) {
    if (op != Op.ADD && op != Op.SUBTRACT) {
      return op;
    }
    boolean isArithmetic = has(operands.get(0), Kind.INT) && has(operands.get(1), Kind.INT);
    if (isArithmetic || !(has(operands.get(0), Kind.SET) || has(operands.get(0), Kind.MAP))) {
      return op;
    }
    return op == Op.ADD ? Op.INSERT : Op.DELETE;
  }

  private static boolean has(Set<Value> values, Kind kind) {
    return values.stream().anyMatch(value -> value.kind().isWithin(kind));
  }

  Set<Value> apply(Expr.Apply site, List<Set<Value>> operands) {
    Set<Value> first = operands.isEmpty() ? Set.of() : operands.getFirst();
    return switch (resolve(site.op(), operands)) {
      case ADD, SUBTRACT -> first.isEmpty() ? first : scalar(Kind.INT, operands);
      case MULTIPLY, DIVIDE, REMAINDER, NEGATE -> scalar(Kind.INT, operands);
      case LENGTH, STACK_COUNT, NOW, HEIGHT -> Set.of(new Value.Computed(Kind.NAT));
      case LESS,
          LESS_OR_EQUAL,
          GREATER,
          GREATER_OR_EQUAL,
          EQUAL,
          NOT_EQUAL,
          NOT,
          AND,
          OR,
          CONTAINS,
          VERIFY_ED25519,
          VERIFY_SECP256K1 ->
          Set.of(new Value.Computed(Kind.BOOL));
      case INTERPOLATE, BYTES_TO_HEX, TO_TEXT -> scalar(Kind.TEXT, operands);
      case TO_BYTE_ARRAY, HEX_TO_BYTES, TO_UTF8_BYTES -> scalar(Kind.BYTES, operands);
      case SHA_256, KECCAK_256, BLAKE2B_256, DEPLOYER, DEPLOYMENT_ID, CALLER ->
          Set.of(new Value.Computed(Kind.ADDRESS));
      case VIEW -> scalar(Kind.ANY, operands);
      case SIGNERS -> Set.of(new Value.Computed(Kind.LIST));
      case LIST, TUPLE, SET, MAP -> Set.of(literal(site, operands));
      case NTH, GET, GET_OR_ELSE -> element(site, operands);
      case CONCAT, UNION -> combined(site, operands);
      case SLICE, TAKE, DELETE, DIFF -> combined(site, List.of(first));
      case PUT -> Set.of(extended(site, Kind.MAP, first, operands.get(1), operands.get(2)));
      case INSERT -> Set.of(extended(site, Kind.SET, first, Set.of(), operands.get(1)));
      case KEYS, TO_LIST, TO_SET, TO_MAP -> Set.of(converted(site, first));
      case BUNDLE, BUNDLE_SEND, BUNDLE_RECEIVE, BUNDLE_NONE -> {
        bundlesLiterals |= first.stream().anyMatch(Value.Constant.class::isInstance);
        yield first;
      }
      case STACK_EMPTY, STACK_JOIN, STACK_REHOME -> Set.of();
      case STDOUT, STDERR -> Set.of(Value.Given.PRINTER);
      case DEPLOYER_ID -> Set.of(Value.Given.DEPLOYER_ID);
      case REGISTER -> {
        store.add(registered, first);
        yield Set.of(new Value.Computed(Kind.URI));
      }
      case LOOKUP -> {
        Set<Value> found = new LinkedHashSet<>(registered);
        first.forEach(
            uri ->
                found.add(
                    new Value.Registered(
                        uri instanceof Value.Constant(Data known) ? known : null)));
        yield found;
      }
    };
  }

  private static Set<Value> scalar(Kind kind, List<Set<Value>> operands) {
    Set<Value> results = new LinkedHashSet<>(Set.of(new Value.Computed(kind)));
    operands.forEach(values -> values.forEach(value -> results.add(Store.derived(value, kind))));
    return results;
  }

  private Value literal(Expr.Apply site, List<Set<Value>> operands) {
    Kind kind = Kind.valueOf(site.op().name());
    Value.Collection result = store.collection(site, kind);
    for (int i = 0; i < operands.size(); i++) {
      store.add(kind == Kind.MAP && i % 2 == 0 ? result.keys : result.items, operands.get(i));
      if (kind == Kind.LIST || kind == Kind.TUPLE) {
        if (result.positions.size() == i) {
          result.positions.add(new LinkedHashSet<>());
        }
        store.add(result.positions.get(i), operands.get(i));
      }
    }
    return result;
  }

  private static Set<Value> element(Expr.Apply site, List<Set<Value>> operands) {
    Set<Value> results = new LinkedHashSet<>();
    for (Value value : operands.getFirst()) {
      if (value.kind().isWithin(Kind.BYTES)) {
        results.add(new Value.Computed(Kind.NAT));
      } else if (value instanceof Value.Constant(Data.MapOf map)
          && site.operands().get(1) instanceof Expr.Const(Data key)) {
        map.entries().stream()
            .filter(entry -> entry.key().equals(key))
            .forEach(entry -> results.add(new Value.Constant(entry.value())));
      } else if (site.operands().get(1) instanceof Expr.Const(Data.Int(long index))) {
        results.addAll(Store.item(value, index));
      } else {
        results.addAll(Store.items(value));
      }
    }
    if (site.op() != Op.NTH) {
      results.addAll(site.op() == Op.GET ? Set.of(NIL) : operands.get(2));
    }
    return results;
  }

  /** A result of the operands' own kind, with some of their items. */
  private Set<Value> combined(Expr.Apply site, List<Set<Value>> operands) {
    Set<Value> results = new LinkedHashSet<>();
    for (Set<Value> operand : operands) {
      for (Value value : operand) {
        if (value.kind().isCollection()) {
          results.add(store.collection(site, value.kind()));
        } else if (value.kind() != Kind.NAME && value.kind() != Kind.CODE && !value.equals(NIL)) {
          results.add(Store.derived(value, value.kind().widened()));
        }
      }
    }
    for (Value result : results) {
      if (result instanceof Value.Collection collection) {
        operands.forEach(operand -> pour(operand, collection));
      }
    }
    return results;
  }

  private Value extended(
      Expr.Apply site, Kind kind, Set<Value> base, Set<Value> keys, Set<Value> items) {
    Value.Collection result = store.collection(site, kind);
    pour(base, result);
    store.add(result.keys, keys);
    store.add(result.items, items);
    return result;
  }

  private void pour(Set<Value> from, Value.Collection into) {
    for (Value value : List.copyOf(from)) {
      store.add(into.items, Store.items(value));
      store.add(into.keys, into.kind() == Kind.MAP ? Store.keys(value) : Set.of());
    }
  }

  private Value converted(Expr.Apply site, Set<Value> from) {
    Kind kind = site.op() == Op.TO_LIST ? Kind.LIST : site.op() == Op.TO_MAP ? Kind.MAP : Kind.SET;
    Value.Collection result = store.collection(site, kind);
    for (Value value : List.copyOf(from)) {
      if (site.op() == Op.KEYS) {
        store.add(result.items, Store.keys(value));
      } else if ((value.kind() == Kind.MAP) == (kind == Kind.MAP)) {
        pour(Set.of(value), result);
      } else if (kind == Kind.MAP) {
        for (Value pair : List.copyOf(Store.items(value))) {
          store.add(result.keys, Store.item(pair, 0));
          store.add(result.items, Store.item(pair, 1));
        }
      } else {
        store.add(result.items, Set.of(pair(site, value)));
      }
    }
    return result;
  }

  private Value pair(Expr.Apply site, Value map) {
    Value.Collection pair = store.collection(site, Kind.TUPLE);
    while (pair.positions.size() < 2) {
      pair.positions.add(new LinkedHashSet<>());
    }
    store.add(pair.positions.get(0), Store.keys(map));
    store.add(pair.positions.get(1), Store.items(map));
    pair.positions.forEach(values -> store.add(pair.items, values));
    return pair;
  }
}

package tollgate.compiler;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Limits;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;
import tollgate.kernel.service.Type.Kind;
import tollgate.syntax.Position;
import tollgate.syntax.service.Node.Name;
import tollgate.syntax.service.TypeName;

/** Finds the types that a source writes. */
final class TypeNames {
  private static final Map<String, SourceType> PLAIN =
      Map.of(
          "Int",
          SourceType.INT,
          "Nat",
          SourceType.NAT,
          "Wide",
          SourceType.WIDE,
          "Bool",
          SourceType.BOOL,
          "Address",
          SourceType.ADDRESS,
          "Asset",
          SourceType.ASSET,
          "Stack",
          SourceType.TOKENS);

  private static final Map<String, String> EXAMPLES =
      Map.of("String", "String<64>", "Bytes", "Bytes<32>", "List", "List<Address, 16>");

  private final Globals globals;
  private final Map<String, SourceType> named = new HashMap<>(PLAIN);

  TypeNames(Globals globals) {
    this.globals = globals;
  }

  void define(Name name, Supplier<SourceType> type) {
    if (named.containsKey(name.text()) || EXAMPLES.containsKey(name.text())) {
      throw Rejected.invalid(
          name.at(), "`" + name.text() + "` is a built-in type", "Choose another name.");
    }
    named.put(name.text(), type.get());
  }

  Optional<SourceType> find(String name) {
    return Optional.ofNullable(named.get(name));
  }

  /** Those that the source declares. */
  Map<String, SourceType> declared() {
    Map<String, SourceType> own = new HashMap<>(named);
    own.keySet().removeAll(PLAIN.keySet());
    return own;
  }

  SourceType resolve(TypeName written) {
    SourceType type =
        switch (written) {
          case TypeName.Named it -> named(it);
          case TypeName.Tuple it -> {
            requireDistinct(it.names(), it.at());
            yield SourceType.tuple(it.names(), all(it.columns()));
          }
          case TypeName.Limit it ->
              throw Rejected.type(it.at(), "a number is no type", "Write `Nat` or `Int`.");
        };
    return type.computed(written.at()).within(Limits.VALUE_BYTES_MAX, "value", written.at());
  }

  private List<SourceType> all(List<TypeName> columns) {
    var types = columns.stream().map(it -> globals.errors.attempt(() -> resolve(it))).toList();
    return types.stream().map(it -> it.orElseThrow(Rejected::silently)).toList();
  }

  /** That of a cell or a method's parameter. */
  SourceType field(TypeName written) {
    SourceType type = resolve(written);
    if (type.has(Kind.STACK) && !type.is(Kind.STACK)) {
      throw Rejected.stack(
          written.at(),
          "a stack cannot be part of a tuple here",
          "Give it a cell or a parameter of its own.");
    }
    return type;
  }

  static void requireDistinct(List<String> names, Position at) {
    Set<String> seen = new HashSet<>();
    for (String name : names) {
      if (!name.isEmpty() && !seen.add(name)) {
        throw Globals.twice(new Name(at, name));
      }
    }
  }

  private SourceType named(TypeName.Named type) {
    List<TypeName> arguments = type.arguments();
    SourceType known = named.get(type.name());
    if (known != null && arguments.isEmpty()) {
      return known;
    }
    return switch (type.name() + "/" + arguments.size()) {
      case "String/1" -> SourceType.of(Type.text(limit(arguments.getFirst())));
      case "Bytes/1" -> SourceType.of(Type.bytes(limit(arguments.getFirst())));
      case "List/2" -> list(resolve(arguments.getFirst()), limit(arguments.getLast()), type.at());
      case "Option/1" -> Optionals.typeOf(resolve(arguments.getFirst()), type.at());
      case "Stack/1" ->
          stack(
              new Name(
                  type.at(), arguments.getFirst() instanceof TypeName.Named it ? it.name() : "?"));
      default -> throw misspelt(type, known != null);
    };
  }

  private Rejected misspelt(TypeName.Named type, boolean isKnown) {
    String name = type.name();
    if (SharedNames.isCopy(name) && !isKnown) {
      return SharedNames.unshared(new Name(type.at(), name), globals.errors);
    }
    if (EXAMPLES.containsKey(name)) {
      return Rejected.type(
          type.at(),
          "`" + name + "` needs its greatest length",
          "Write it like `" + EXAMPLES.get(name) + "`.");
    }
    return isKnown
        ? Rejected.type(type.at(), "`" + name + "` has no limit", "Write just `" + name + "`.")
        : globals.errors.unknown(
            type.at(),
            "type",
            name,
            "The types are Nat, Int, Wide, Bool, Address, String<n>, Bytes<n>, List<T, n>, Option<T>, Stack, tuples, and any earlier `type` or `enum`. For a map or a set, declare a `table`.");
  }

  static SourceType list(SourceType item, int itemsMax, Position at) {
    if (item.has(Kind.STACK)) {
      throw Rejected.stack(at, "a list cannot hold stacks", "Keep them in a table's rows.");
    }
    return SourceType.list(item, itemsMax).computed(at);
  }

  SourceType stack(@Nullable Name asset) {
    if (asset == null) {
      return SourceType.TOKENS;
    }
    Term id = asset(asset).term();
    int own = Assets.indexOf(id);
    int index =
        id instanceof Term.Input(int parameter)
            ? parameter
            : own < 0 ? own : globals.parameters.size() + own;
    if (index < 0 && !id.equals(Value.TOKEN.term())) {
      throw Rejected.type(
          asset.at(),
          "a stack's asset is a parameter, or one of the service's own",
          "Declare `param " + asset.text() + ": Asset`.");
    }
    return index < 0
        ? SourceType.TOKENS
        : new SourceType(
            Type.stack(Type.FIRST_NAMED_ASSET + index), List.of(asset.text()), List.of());
  }

  /** The token, unless another is named. */
  Value asset(@Nullable Name name) {
    if (name == null) {
      return Value.TOKEN;
    }
    Value value =
        globals.values.getOrDefault(
            name.text(), name.text().equals("token") ? Value.TOKEN : Value.UNIT);
    if (!value.type().is(Kind.ASSET)) {
      throw globals.errors.unknown(
          name.at(), "asset", name.text(), "For the network's tokens, leave out the `<...>`.");
    }
    if (!globals.values.containsKey(name.text())) {
      globals.namesTokenAt = name.at();
    }
    return value;
  }

  int limit(TypeName written) {
    BigInteger limit =
        switch (written) {
          case TypeName.Limit it -> it.value();
          case TypeName.Named it -> globals.values.getOrDefault(it.name(), Value.UNIT).number();
          case TypeName.Tuple _ -> null;
        };
    return limit(limit, written.at());
  }

  static int limit(@Nullable BigInteger limit, Position at) {
    if (limit == null
        || limit.signum() <= 0
        || limit.compareTo(BigInteger.valueOf(Limits.VALUE_BYTES_MAX)) > 0) {
      throw Rejected.type(
          at,
          "a limit must be a fixed number from 1 to " + Limits.VALUE_BYTES_MAX,
          "Write a number, or a `const`.");
    }
    return limit.intValue();
  }
}

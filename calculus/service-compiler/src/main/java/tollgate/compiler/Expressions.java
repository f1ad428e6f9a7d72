package tollgate.compiler;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tollgate.codec.TextForm;
import tollgate.kernel.Data;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;
import tollgate.kernel.service.Type.Kind;
import tollgate.syntax.Position;
import tollgate.syntax.service.Node;
import tollgate.syntax.service.Node.Name;

/** Hands each node to its rule, and holds values to the types that their uses expect. */
final class Expressions {
  private final Body body;

  Expressions(Body body) {
    this.body = body;
  }

  Value compile(Node node, Statements.Use use) {
    SourceType hint = use.hint();
    return switch (node) {
      case Node.Numeral it -> Value.of(it.value(), it.at());
      case Node.Bool it -> Value.of(it.value());
      case Node.Text it when hint != null && hint.meaning() instanceof Meaning.Enumeration of -> {
        of.require(it.value(), it.at());
        yield new Value(Value.of(it.value()).term(), hint);
      }
      case Node.Text it ->
          hint != null && hint.is(Kind.ADDRESS) && TextForm.resembles(it.value())
              ? Builtins.decoded("toAddress", it)
              : Value.of(it.value());
      case Node.Tuple it -> tuple(it, hint);
      case Node.ListOf it -> list(it, hint != null && hint.is(Kind.LIST) ? hint.item() : null);
      case Name it when it.text().equals(Optionals.NONE) && !body.variables.has(it) ->
          Optionals.none(it, hint);
      case Node.Call it when isSome(it) -> Optionals.some(body, it, hint);
      case Name it -> body.variables.read(it);
      case Node.Column it -> body.variables.column(it);
      case Node.Unary it -> new Operators(body).unary(it);
      case Node.Binary _, Node.Index _, Node.Call _, Node.Timer _, Node.Send _ -> {
        Value value = fallible(node, new Fallback(body, null));
        yield use.isWanted() ? tested(value, node) : value;
      }
      case Node.Else it -> body.branches.attempt(it);
      case Node.If it -> body.branches.conditional(it, use);
      case Node.Each it -> body.branches.loop(it, use);
      case Node.Block it -> body.statements.block(it, use);
      case Node.Let it -> body.variables.let(it);
      case Node.Assign it -> body.variables.assign(it);
      case Node.Require it -> body.statements.require(it);
      case Node.Abort it -> body.statements.abort(it);
      case Node.Return it -> body.statements.exit(it);

      case Node.Bound it ->
          throw Rejected.invalid(
              it.at(),
              "`" + it.word() + "` has no meaning here",
              "Use it in a table's `first`, `takeFirst` or `rows`.");
      case Node.Broken _ -> throw Rejected.silently();
    };
  }

  private boolean isSome(Node.Call call) {
    return call.name().equals(Optionals.SOME)
        && call.receiver() == null
        && call.asset() == null
        && call.speaker() == null
        && !body.globals.methods.declared.containsKey(Optionals.SOME);
  }

  /** An import's answer aborts if it has a member that this program does not know. */
  Value tested(Value value, Node at) {
    return value.term() instanceof Term.Invoke && value.type().hasEnumeration()
        ? new Enumerations(body, at).tested(value)
        : value;
  }

  Value fallible(Node node, Fallback fallback) {
    return switch (node) {
      case Node.Binary it -> new Operators(body).binary(it, fallback);
      case Node.Index it -> new Operators(body).index(it, fallback);
      case Node.Call it -> body.calls.call(it, fallback);
      case Node.Timer it -> new Timers(body).compile(it, fallback);
      case Node.Send it -> new Sends(body, it, fallback).compile();
      default -> value(node, null);
    };
  }

  Value value(Node node, @Nullable SourceType hint) {
    Value value = compile(node, new Statements.Use(true, hint));
    if (value.exits()) {
      throw Rejected.invalid(
          node.at(),
          "this always returns or aborts, so it has no value",
          "Make it a statement of its own.");
    }
    return value;
  }

  /** A value that holds no stack. */
  Value data(Node node, @Nullable SourceType hint) {
    Value value = value(node, hint);
    if (value.type().has(Kind.STACK)) {
      throw Rejected.stack(
          node.at(),
          "a stack cannot be used as data",
          "For its amount, write `count(stack)`. To add two, write `join(a, b, home)`.");
    }
    return value;
  }

  Value of(Node node, Kind kind, String what) {
    return of(node, it -> it.is(kind), what);
  }

  Value of(Node node, Predicate<SourceType> isRight, String what) {
    Value value = data(node, null);
    if (!isRight.test(value.type())) {
      throw Rejected.type(
          node.at(), "expected " + what + ", but found " + value.type().described(), "");
    }
    return value;
  }

  /** For a use that aborts unless the value fits. */
  Value expect(Node node, SourceType type) {
    return fitting(matching(node, type), node, type);
  }

  /**
   * The same for an import's argument, which the import tests. It may be a plain text or list, and
   * the import's source may not be known.
   */
  Value argument(Node node, SourceType type) {
    return fitting(matching(node, type, found -> found.seenAs(type)), node, type);
  }

  private Value fitting(Value value, Node node, SourceType type) {
    body.globals.keep(type, value.type(), node.at());
    if (!type.hasRoomFor(value.type())) {
      body.effects.mayAbort(
          node, "a value that may be too long for " + type, "Raise the type's limit.");
    } else if (!type.hasRangeFor(value.type())) {
      body.effects.mayAbort(
          node,
          "a number that may not fit " + type,
          "Declare it a `Wide`, as for a counter or a sum. Or bound it, as in `max(n - 1, 0)`, or write `toNat(n) else ...` or `toInt(n) else ...`.");
    }
    return value;
  }

  /** The type of arithmetic that has no {@code else}. */
  SourceType arithmetic(Node node, SourceType left, Primitive op, SourceType right) {
    SourceType result = left.apply(op, right);
    if (left.range().mayOverflow(op, right.range())) {
      body.effects.mayOverflow(node, result.range().isTally());
    }
    return result;
  }

  /** Reports any error, and then gives a stand-in, so that the operands beside it are checked. */
  Value matching(Node node, SourceType type) {
    return matching(node, type, UnaryOperator.identity());
  }

  private Value matching(Node node, SourceType type, UnaryOperator<SourceType> seen) {
    var moved = body.frame.moves.snapshot();
    try {
      Value value = value(node, type);
      requireMatch(seen.apply(value.type()), type, node.at());
      requireLiteralsFit(value.term(), type, node.at());
      return value;
    } catch (Rejected rejected) {
      body.errors.report(rejected);
      body.frame.moves.restore(moved);
      return new Value(Term.UNIT, type);
    }
  }

  private static void requireLiteralsFit(Term term, SourceType type, Position at) {
    if (term instanceof Term.Apply tuple && tuple.op() == Primitive.TUPLE) {
      for (int i = 0; i < tuple.operands().size(); i++) {
        requireLiteralsFit(tuple.operands().get(i), type.parts().get(i), at);
      }
    } else if ((term instanceof Term.Literal(Data data) && !type.erased().admits(data))
        || (term instanceof Term.WideLiteral && !type.is(Kind.WIDE))) {
      throw Rejected.type(
          at,
          "this value does not fit " + type,
          type.isNumber()
              ? "An Int may be negative, and a Wide has 256 bits."
              : "Raise the type's limit, which counts bytes of UTF-8.");
    }
  }

  static void requireMatch(SourceType found, SourceType wanted, Position at) {
    if (!found.matches(wanted)) {
      throw Rejected.type(
          at,
          "expected " + wanted.described() + ", but found " + found.described(),
          advice(found, wanted));
    }
  }

  private static String advice(SourceType found, SourceType wanted) {
    if (wanted.has(Kind.STACK) && found.matches(wanted.counted())) {
      return "A number holds no tokens. They come from a `Stack` parameter, from `stack.split(n)`, or from a row that you `take`: `get` only counts them.";
    } else if (found.has(Kind.STACK) && found.counted().matches(wanted)) {
      return "For a stack's amount, write `count(stack)`.";
    }
    if (wanted.isOption() && found.matches(wanted.item())) {
      return "Write `some(value)`, or `none`.";
    } else if (found.isOption() && found.item().matches(wanted)) {
      return "It may be absent, so follow it with `else` and a value, `return` or `abort \"why\"`.";
    } else if (wanted.meaning() instanceof Meaning.Enumeration it) {
      return "Give a member, such as `" + it.path() + "." + it.members().getFirst() + "`.";
    } else if (found.meaning() instanceof Meaning.Enumeration && wanted.is(Kind.TEXT)) {
      return "For a member's name, write `toString(member)`.";
    }
    return switch (wanted.erased().kind()) {
      case BOOL -> "Write a test, such as `x != 0` or `table.has(key)`.";
      case TEXT -> "Make a text of a number with `toString(n)`.";
      case BYTES -> "Encode a value with `toByteArray(value)`, or a text with `toUtf8Bytes(text)`.";
      case ADDRESS -> "Use `caller()`, a purse, an `Address` parameter or \"tg1…\".";
      case TUPLE ->
          wanted.isUnit()
              ? "Give a value on every path, or on none."
              : "Give every column, in the declared order.";
      default -> "Give a value of that type, or change the declaration.";
    };
  }

  static SourceType union(SourceType first, SourceType second, Position at) {
    requireMatch(second, first, at);
    return first.union(second).computed(at);
  }

  private Value tuple(Node.Tuple node, @Nullable SourceType hint) {
    int size = node.items().size();
    if (size == 0) {
      if (hint != null && hint.is(Kind.STACK) && hint.bound() == Type.ANY_ASSET) {
        throw Rejected.type(
            node.at(),
            "this empty stack is of no known asset",
            "Name it first: `let none: Stack<money> = ()`.");
      }

      return hint != null && hint.is(Kind.STACK)
          ? new Value(new Term.Blank(hint.erased()), hint)
          : Value.UNIT;
    }
    TypeNames.requireDistinct(node.names(), node.at());
    SourceType wanted =
        hint != null && hint.is(Kind.TUPLE) && hint.parts().size() == size ? hint : null;
    List<Optional<Value>> tried = new ArrayList<>();
    for (int i = 0; i < size; i++) {
      Node item = node.items().get(i);
      SourceType column =
          wanted == null ? null : ColumnNames.columnFor(wanted, i, node.names().get(i), item);
      tried.add(body.errors.attempt(() -> value(item, column)));
    }
    List<Value> items = tried.stream().map(it -> it.orElseThrow(Rejected::silently)).toList();
    return new Value(
        Terms.apply(node, Primitive.TUPLE, items.stream().map(Value::term).toArray(Term[]::new)),
        SourceType.tuple(node.names(), items.stream().map(Value::type).toList())
            .computed(node.at()));
  }

  private Value list(Node.ListOf node, @Nullable SourceType hint) {
    if (node.items().isEmpty()) {
      if (hint == null) {
        throw Rejected.type(
            node.at(),
            "this empty list has no type",
            "Write it like `var all: List<Nat, 16> = []`.");
      }
      SourceType type = SourceType.list(hint, 0);
      return new Value(new Term.Blank(type.erased()), type);
    }
    List<Value> items = node.items().stream().map(it -> value(it, hint)).toList();
    SourceType item = items.getFirst().type();
    for (int i = 1; i < items.size(); i++) {
      item = union(item, items.get(i).type(), node.items().get(i).at());
    }
    return new Value(
        Terms.apply(node, Primitive.LIST, items.stream().map(Value::term).toArray(Term[]::new)),
        TypeNames.list(item, items.size(), node.at()));
  }
}

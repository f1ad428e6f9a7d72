package tollgate.compiler;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Formula;
import tollgate.kernel.Limits;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;
import tollgate.kernel.service.Type.Kind;
import tollgate.syntax.Position;
import tollgate.syntax.service.Node;

/** Arithmetic, comparison, logic, joining and indexing. */
final class Operators {
  private static final Map<String, Primitive> PRIMITIVES =
      Map.ofEntries(
          Map.entry("+", Primitive.ADD),
          Map.entry("-", Primitive.SUBTRACT),
          Map.entry("*", Primitive.MULTIPLY),
          Map.entry("/", Primitive.DIVIDE),
          Map.entry("%", Primitive.REMAINDER),
          Map.entry("==", Primitive.EQUAL),
          Map.entry("!=", Primitive.NOT_EQUAL),
          Map.entry("<", Primitive.LESS),
          Map.entry("<=", Primitive.LESS_OR_EQUAL),
          Map.entry(">", Primitive.GREATER),
          Map.entry(">=", Primitive.GREATER_OR_EQUAL),
          Map.entry("++", Primitive.CONCAT));

  private final Body body;

  Operators(Body body) {
    this.body = body;
  }

  Value unary(Node.Unary node) {
    if (node.operator().equals("not")) {
      return new Value(
          Terms.apply(node, Primitive.NOT, body.expect(node.operand(), SourceType.BOOL)),
          SourceType.BOOL);
    }
    Value operand = body.expressions.expect(node.operand(), SourceType.WIDE);
    BigInteger known = operand.number();
    return known != null
        ? Value.of(known.negate(), node.at())
        : new Value(
            Terms.apply(node, Primitive.NEGATE, operand.term()),
            body.expressions.arithmetic(
                node, Value.of(0).type(), Primitive.SUBTRACT, operand.type()));
  }

  Value binary(Node.Binary node, Fallback fallback) {
    Primitive op = PRIMITIVES.get(node.operator());
    if (op == null) {
      return logic(node);
    }
    return switch (op) {
      case ADD, SUBTRACT, MULTIPLY, DIVIDE, REMAINDER -> arithmetic(node, op, fallback);
      case CONCAT -> concat(node);
      default -> comparison(node, op);
    };
  }

  private Value logic(Node.Binary node) {
    Term left = body.expect(node.left(), SourceType.BOOL);
    Moves.Path skipped = body.frame.moves.snapshot();
    Term right = body.expect(node.right(), SourceType.BOOL);
    body.frame.moves.meet(skipped);
    return new Value(
        node.operator().equals("and")
            ? new Term.If(Terms.at(node), left, right, Value.of(false).term())
            : new Term.If(Terms.at(node), left, Value.of(true).term(), right),
        SourceType.BOOL);
  }

  private Value comparison(Node.Binary node, Primitive op) {
    Value left = body.expressions.data(node.left(), null);
    Value right = body.expressions.data(node.right(), left.type());
    Expressions.requireMatch(right.type(), left.type(), node.right().at());
    boolean orders = op != Primitive.EQUAL && op != Primitive.NOT_EQUAL;
    if (orders && (left.type().hasEnumeration() || left.type().isOption())) {
      throw Rejected.type(
          node.at(),
          "the values of " + left.type() + " have no order",
          "Compare with `==`, or write `contains([a, b], value)`.");
    }
    return new Value(Terms.apply(node, op, left.term(), right.term()), SourceType.BOOL);
  }

  private Value concat(Node.Binary node) {
    Value left =
        body.expressions.of(
            node.left(),
            SourceType::hasLength,
            "a text, bytes or a list before `++` (see `toString(n)` and `toByteArray(value)`)");
    Value right = body.expressions.data(node.right(), left.type());
    SourceType both = Expressions.union(left.type(), right.type(), node.right().at());
    int length = left.type().bound() + right.type().bound();
    SourceType type =
        both.is(Kind.LIST)
            ? SourceType.list(both.item(), length)
            : SourceType.of(both.is(Kind.TEXT) ? Type.text(length) : Type.bytes(length));
    return new Value(
        Terms.apply(node, Primitive.CONCAT, left.term(), right.term()), type.computed(node.at()));
  }

  private Optional<Value> number(Node node) {
    return body.errors.attempt(
        () -> {
          Value value = body.expressions.data(node, null);
          if (!value.type().isNumber()) {
            throw Rejected.type(
                node.at(),
                "expected a number, but found " + value.type().described(),
                "Texts and lists are joined with `++`.");
          }
          return value;
        });
  }

  private Value arithmetic(Node.Binary node, Primitive op, Fallback fallback) {
    Optional<Value> first = number(node.left());
    Value right = number(node.right()).orElseThrow(Rejected::silently);
    Value left = first.orElseThrow(Rejected::silently);
    BigInteger a = left.number();
    BigInteger b = right.number();
    boolean divides = op == Primitive.DIVIDE || op == Primitive.REMAINDER;
    if (divides && b != null && b.signum() == 0) {
      throw Rejected.invalid(
          node.at(), "this divides by 0", "To stop the call, write `abort \"why\"`.");
    }
    if (a != null && b != null) {
      return Value.of(folded(op, a, b, node.at()), node.at());
    }
    Fallback.Operation operation =
        otherwise ->
            new Term.Apply(Terms.at(node), op, List.of(left.term(), right.term()), otherwise);
    Value value =
        divides && b == null
            ? fallback.optional(
                node, "a division with no `else`", left.type().apply(op, right.type()), operation)
            : new Value(
                operation.with(null),
                body.expressions.arithmetic(node, left.type(), op, right.type()));
    return fallback.isPresent()
        ? value
        : value.withFormula(formula(Formula.Operator.valueOf(op.name()), left, right));
  }

  static @Nullable Formula formula(Formula.Operator operator, Value left, Value right) {
    Formula a = left.formula();
    Formula b = right.formula();
    return a == null || b == null || a.nodes() + b.nodes() >= Limits.FORMULA_NODES_MAX
        ? null
        : new Formula.Binary(operator, a, b);
  }

  private static BigInteger folded(Primitive op, BigInteger a, BigInteger b, Position at) {
    if (op == Primitive.DIVIDE && a.signum() != 0 && a.divide(b).signum() == 0) {
      throw Rejected.invalid(
          at,
          a + " / " + b + " is 0, since numbers are whole",
          "Multiply first: `x * " + a + " / " + b + "`.");
    }
    return switch (op) {
      case ADD -> a.add(b);
      case SUBTRACT -> a.subtract(b);
      case MULTIPLY -> a.multiply(b);
      case DIVIDE -> a.divide(b);
      default -> a.remainder(b);
    };
  }

  Value index(Node.Index node, Fallback fallback) {
    Value of =
        body.expressions.of(
            node.of(),
            it -> it.is(Kind.LIST) || it.is(Kind.BYTES),
            "a list or bytes (a tuple's column is `row.name` or `row.0`)");
    List<Term> operands = List.of(of.term(), body.expect(node.index(), SourceType.WIDE));
    return fallback.optional(
        node,
        "an index with no `else`",
        of.type().is(Kind.LIST) ? of.type().item() : SourceType.NAT,
        otherwise -> new Term.Apply(Terms.at(node), Primitive.NTH, operands, otherwise));
  }
}

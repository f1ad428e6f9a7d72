package tollgate.prover.lower;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.MalformedException;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Limits;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;

/**
 * Works out the few primitives that literals and loop counters are made of. All else, and all that
 * would fault, is left for the machine.
 */
public final class Constants {
  private Constants() {}

  public static Expr fold(int at, Op op, List<Expr> operands) {
    return fold(at, op, operands, values -> compute(op, values));
  }

  private static Expr fold(
      int at, Op op, List<Expr> operands, Function<List<Data>, @Nullable Data> primitive) {
    List<Data> values = new ArrayList<>();
    for (Expr operand : operands) {
      if (operand instanceof Expr.Const constant) {
        values.add(constant.value());
      }
    }
    Data result = values.size() == operands.size() ? primitive.apply(values) : null;
    return result == null ? new Expr.Apply(at, op, operands) : new Expr.Const(result);
  }

  /**
   * Also takes a constant apart, where no index is out of range. An unrolled loop needs that.
   *
   * @param mayGrow whether to build longer constants too
   */
  static Expr foldParts(int at, Op op, List<Expr> operands, boolean mayGrow) {
    if (!operands.isEmpty() && operands.getFirst() instanceof Expr.Const(Data whole)) {
      long from = index(operands, 1, whole);
      long until = index(operands, 2, whole);
      boolean isSequence = whole instanceof Data.ListOf || whole instanceof Data.Tuple;
      boolean isAscii =
          whole instanceof Data.Text && whole.weightBytes() == Limits.NODE_BYTES + whole.size();
      if (op == Op.LENGTH && isAscii) {
        return new Expr.Const(new Data.Int(whole.size()));
      }
      if (op == Op.NTH && isSequence && from >= 0 && from < whole.size()) {
        return new Expr.Const(whole.children().get((int) from));
      }
      if (op == Op.SLICE && from >= 0 && from <= until) {
        if (whole instanceof Data.ListOf(List<Data> items)) {
          return new Expr.Const(new Data.ListOf(items.subList((int) from, (int) until)));
        }
        if (isAscii && whole instanceof Data.Text(String text)) {
          return new Expr.Const(new Data.Text(text.substring((int) from, (int) until)));
        }
      }
      return fold(at, op, operands, values -> computeAny(op, values, mayGrow));
    }
    return fold(at, op, operands);
  }

  private static @Nullable Data computeAny(Op op, List<Data> values, boolean mayGrow) {
    Data found = Lookups.read(op, values);
    if (found != null) {
      return found;
    }
    Data grown = mayGrow ? Lookups.grow(op, values) : null;
    return grown == null ? compute(op, values) : ifWithinLimits(grown);
  }

  /** An operand that is a constant from 0 to the whole's size, or else a negative number. */
  private static long index(List<Expr> operands, int operand, Data whole) {
    return operand < operands.size()
            && operands.get(operand) instanceof Expr.Const(Data.Int(long index))
            && index <= whole.size()
        ? index
        : -1;
  }

  private static @Nullable Data compute(Op op, List<Data> values) {
    return switch (op) {
      case LIST, TUPLE, SET, MAP -> collection(op, values);
      case EQUAL -> new Data.Bool(values.get(0).equals(values.get(1)));
      case NOT_EQUAL -> new Data.Bool(!values.get(0).equals(values.get(1)));
      case NOT -> values.get(0) instanceof Data.Bool(boolean it) ? new Data.Bool(!it) : null;
      case AND, OR ->
          values.get(0) instanceof Data.Bool(boolean a)
                  && values.get(1) instanceof Data.Bool(boolean b)
              ? new Data.Bool(op == Op.AND ? a && b : a || b)
              : null;
      case LENGTH -> values.get(0) instanceof Data.ListOf list ? new Data.Int(list.size()) : null;
      case HEX_TO_BYTES -> values.get(0) instanceof Data.Text(String hex) ? blob(hex) : null;
      default ->
          values.size() == 2
                  && values.get(0) instanceof Data.Int(long a)
                  && values.get(1) instanceof Data.Int(long b)
              ? arithmetic(op, a, b)
              : null;
    };
  }

  private static @Nullable Data collection(Op op, List<Data> values) {
    Data result =
        switch (op) {
          case LIST -> new Data.ListOf(values);
          case TUPLE -> new Data.Tuple(values);
          case SET -> new Data.SetOf(values);
          default -> {
            List<Data.Entry> entries = new ArrayList<>();
            for (int i = 0; i < values.size(); i += 2) {
              entries.add(new Data.Entry(values.get(i), values.get(i + 1)));
            }
            yield new Data.MapOf(entries);
          }
        };
    return ifWithinLimits(result);
  }

  private static @Nullable Data ifWithinLimits(Data result) {
    boolean fits =
        result.weightBytes() <= Limits.VALUE_BYTES_MAX && depth(result) <= Limits.VALUE_DEPTH_MAX;
    return fits ? result : null;
  }

  private static int depth(Data data) {
    int deepest = 0;
    for (Data child : data.children()) {
      deepest = Math.max(deepest, depth(child));
    }
    return deepest + 1;
  }

  private static @Nullable Data blob(String hex) {
    try {
      return new Data.Blob(Bytes.fromHex(hex));
    } catch (MalformedException _) {
      return null;
    }
  }

  private static @Nullable Data arithmetic(Op op, long a, long b) {
    return switch (op) {
      case ADD -> exactly(Math::addExact, a, b);
      case SUBTRACT -> exactly(Math::subtractExact, a, b);
      case MULTIPLY -> exactly(Math::multiplyExact, a, b);
      case DIVIDE -> exactly(Math::divideExact, a, b);
      case REMAINDER -> b > 0 ? new Data.Int(a % b) : null;
      case LESS -> new Data.Bool(a < b);
      case LESS_OR_EQUAL -> new Data.Bool(a <= b);
      case GREATER -> new Data.Bool(a > b);
      case GREATER_OR_EQUAL -> new Data.Bool(a >= b);
      default -> null;
    };
  }

  private static @Nullable Data exactly(LongBinaryOperator operation, long a, long b) {
    try {
      return new Data.Int(operation.applyAsLong(a, b));
    } catch (ArithmeticException _) {
      return null;
    }
  }

  enum Outcome {
    MATCHES,
    FAILS,
    /** The pattern is left for the machine. */
    UNKNOWN
  }

  /** Matches a constant, and adds what the pattern binds to {@code bound}. */
  static Outcome match(Pattern pattern, Data value, Map<Integer, Data> bound) {
    return switch (pattern) {
      case Pattern.Wildcard _ -> Outcome.MATCHES;
      case Pattern.Bind bind -> {
        bound.put(bind.slot(), value);
        yield Outcome.MATCHES;
      }
      case Pattern.Literal literal ->
          literal.value().equals(value) ? Outcome.MATCHES : Outcome.FAILS;
      case Pattern.Compound list when list.form() == Pattern.Form.LIST ->
          value instanceof Data.ListOf ? sequence(list, value.children(), bound) : Outcome.FAILS;
      case Pattern.Compound tuple when tuple.form() == Pattern.Form.TUPLE ->
          value instanceof Data.Tuple ? sequence(tuple, value.children(), bound) : Outcome.FAILS;
      case Pattern.Compound map when map.form() == Pattern.Form.MAP ->
          value instanceof Data.MapOf entries ? lookUp(map, entries, bound) : Outcome.FAILS;
      default -> Outcome.UNKNOWN;
    };
  }

  /** Binds what it can by literal keys. Whether the whole matches is left for the machine. */
  private static Outcome lookUp(
      Pattern.Compound pattern, Data.MapOf map, Map<Integer, Data> bound) {
    for (int i = 0; i < pattern.items().size(); i += 2) {
      for (Data.Entry entry : map.entries()) {
        if (pattern.items().get(i).equals(new Pattern.Literal(entry.key()))) {
          match(pattern.items().get(i + 1), entry.value(), bound);
        }
      }
    }
    return Outcome.UNKNOWN;
  }

  private static Outcome sequence(
      Pattern.Compound pattern, List<Data> values, Map<Integer, Data> bound) {
    int count = pattern.items().size();
    if (pattern.rest() == null ? values.size() != count : values.size() < count) {
      return Outcome.FAILS;
    }
    for (int i = 0; i < count; i++) {
      Outcome outcome = match(pattern.items().get(i), values.get(i), bound);
      if (outcome != Outcome.MATCHES) {
        return outcome;
      }
    }
    return pattern.rest() == null
        ? Outcome.MATCHES
        : match(pattern.rest(), new Data.ListOf(values.subList(count, values.size())), bound);
  }
}

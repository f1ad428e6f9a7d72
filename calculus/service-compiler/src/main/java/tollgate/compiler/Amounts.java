package tollgate.compiler;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Type;

/** Numbers the values of a routine, so that two with one number are equal, and compares them. */
final class Amounts {
  /** What a test has shown of two values. */
  record AtMost(int value, int limit) {}

  private sealed interface Form {}

  private record Unknown(int serial) implements Form {}

  private record Constant(long number) implements Form {}

  private record Argument(int index) implements Form {}

  private record Result(Primitive op, List<Integer> operands) implements Form {}

  private final List<Form> forms = new ArrayList<>();
  private final Map<Form, Integer> numbers = new HashMap<>();

  /** What the declarations say of some values. The runtime holds each to its type. */
  private final Map<Integer, Type> types = new HashMap<>();

  int declared(int value, Type type) {
    types.put(value, type);
    return value;
  }

  int unknown() {
    return numberOf(new Unknown(forms.size()));
  }

  int constant(long number) {
    return numberOf(new Constant(number));
  }

  int argument(int index) {
    return numberOf(new Argument(index));
  }

  int result(Primitive op, List<Integer> operands) {
    return switch (op) {
      case ADD, MULTIPLY, MIN, MAX, EQUAL, NOT_EQUAL ->
          numberOf(new Result(op, operands.stream().sorted().toList()));
      case SUBTRACT, DIVIDE, REMAINDER, NEGATE, LESS, LESS_OR_EQUAL, NOT ->
          numberOf(new Result(op, operands));
      case LENGTH -> declared(numberOf(new Result(op, operands)), Type.NAT);
      case NTH -> part(operands.getFirst(), operands.getLast());
      case GREATER -> result(Primitive.LESS, operands.reversed());
      case GREATER_OR_EQUAL -> result(Primitive.LESS_OR_EQUAL, operands.reversed());
      default -> unknown();
    };
  }

  private int part(int whole, int index) {
    int part = numberOf(new Result(Primitive.NTH, List.of(whole, index)));
    Type type = types.get(whole);
    if (type != null && type.kind() == Type.Kind.LIST) {
      return declared(part, type.item());
    }
    return type != null
            && forms.get(index) instanceof Constant(long field)
            && field >= 0
            && field < type.parts().size()
        ? declared(part, type.parts().get((int) field))
        : part;
  }

  /** What is shown of the count that is left, once a fixed amount has been taken from another. */
  List<AtMost> shownOfRest(int rest, int count, int amount, Set<AtMost> shown) {
    return shown.stream()
        .filter(it -> it.limit() == count && positive(amount) > 0)
        .map(it -> new AtMost(constant(positive(it.value()) - positive(amount)), rest))
        .toList();
  }

  /** What follows if a condition has that value. */
  List<AtMost> shownBy(int condition, boolean truth) {
    if (!(forms.get(condition) instanceof Result(Primitive op, List<Integer> operands))) {
      return List.of();
    }
    var rising = new AtMost(operands.getFirst(), operands.getLast());
    var falling = new AtMost(operands.getLast(), operands.getFirst());
    return switch (op) {
      case NOT -> shownBy(operands.getFirst(), !truth);
      case LESS, LESS_OR_EQUAL -> List.of(truth ? rising : falling);
      case EQUAL, NOT_EQUAL ->
          truth == (op == Primitive.EQUAL) ? List.of(rising, falling) : List.of();
      default -> List.of();
    };
  }

  /** Whether an amount is sure to be at most a count, and not negative. */
  boolean fits(int amount, int count, Set<AtMost> shown) {
    return isUpTo(amount, count)
        || (isAtMost(amount, count, shown) && !mayBeNegative(amount, shown));
  }

  /** As {@code upTo} is compiled, which asks for no exact amount. */
  private boolean isUpTo(int amount, int count) {
    return forms.get(amount) instanceof Result(Primitive op, List<Integer> operands)
        && op == Primitive.MIN
        && operands.contains(count);
  }

  private boolean mayBeNegative(int amount, Set<AtMost> shown) {
    Set<Integer> doubtful = new HashSet<>();
    for (int value = 0; value <= amount; value++) {
      if (!Type.NAT.equals(types.get(value))
          && mayBeNegativeByForm(value, shown, doubtful)
          && !isAtLeast(value, 0, shown)) {
        doubtful.add(value);
      }
    }
    return doubtful.contains(amount);
  }

  private boolean mayBeNegativeByForm(int value, Set<AtMost> shown, Set<Integer> doubtful) {
    if (!(forms.get(value) instanceof Result(Primitive op, List<Integer> operands))) {
      return !(forms.get(value) instanceof Constant(long number)) || number < 0;
    }
    return switch (op) {
      case NEGATE, NTH -> true;
      case SUBTRACT -> !covers(operands.getFirst(), operands.getLast(), shown);
      case MAX -> doubtful.containsAll(operands);
      default -> operands.stream().anyMatch(doubtful::contains);
    };
  }

  private boolean covers(int whole, int part, Set<AtMost> shown) {
    return shown.contains(new AtMost(part, whole))
        || (forms.get(part) instanceof Constant(long number) && isAtLeast(whole, number, shown));
  }

  private boolean isAtLeast(int value, long least, Set<AtMost> shown) {
    return shown.stream()
        .filter(it -> it.limit() == value)
        .anyMatch(it -> forms.get(it.value()) instanceof Constant(long number) && number >= least);
  }

  private boolean isAtMost(int amount, int count, Set<AtMost> shown) {
    Set<Integer> fitting = new HashSet<>(Set.of(count));
    // A result is numbered after its operands.
    for (int value = 0; value <= amount; value++) {
      if (shown.contains(new AtMost(value, count)) || fitsByForm(value, count, shown, fitting)) {
        fitting.add(value);
      }
    }
    return fitting.contains(amount);
  }

  private boolean fitsByForm(int value, int count, Set<AtMost> shown, Set<Integer> fitting) {
    if (forms.get(value) instanceof Constant(long number)) {
      return number <= 0
          || shown.stream().anyMatch(it -> it.limit() == count && positive(it.value()) >= number);
    }
    return forms.get(value) instanceof Result(Primitive op, List<Integer> operands)
        && switch (op) {
          case MIN -> operands.stream().anyMatch(fitting::contains);
          case MAX -> fitting.containsAll(operands);
          case SUBTRACT, REMAINDER ->
              fitting.contains(operands.getFirst()) && positive(operands.getLast()) > 0;
          case DIVIDE -> isShare(operands.getFirst(), positive(operands.getLast()), fitting);
          case MULTIPLY -> isRounded(operands, count) || isRounded(operands.reversed(), count);
          default -> false;
        };
  }

  /** As in {@code n / 100} or {@code n * 3 / 100}, where {@code n} fits. */
  private boolean isShare(int dividend, long divisor, Set<Integer> fitting) {
    return (divisor > 0 && fitting.contains(dividend))
        || (forms.get(dividend) instanceof Result(Primitive op, List<Integer> factors)
            && op == Primitive.MULTIPLY
            && (isScaled(factors, divisor, fitting)
                || isScaled(factors.reversed(), divisor, fitting)));
  }

  private boolean isScaled(List<Integer> factors, long factorMax, Set<Integer> fitting) {
    long factor = positive(factors.getLast());
    return fitting.contains(factors.getFirst()) && factor > 0 && factor <= factorMax;
  }

  /** As in {@code count / price * price}. */
  private boolean isRounded(List<Integer> factors, int count) {
    return forms
        .get(factors.getFirst())
        .equals(new Result(Primitive.DIVIDE, List.of(count, factors.getLast())));
  }

  /** The value, if it is a positive constant, or else 0. */
  private long positive(int value) {
    return forms.get(value) instanceof Constant(long number) ? Math.max(number, 0) : 0;
  }

  private int numberOf(Form form) {
    if (numbers.putIfAbsent(form, forms.size()) == null) {
      forms.add(form);
    }
    return Objects.requireNonNull(numbers.get(form));
  }
}

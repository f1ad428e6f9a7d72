package tollgate.soundness;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tollgate.codec.Bytes;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Linear;
import tollgate.kernel.Measure;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.kernel.Sort;

/**
 * The reference's values and primitives. Data are plain Java objects. A primitive that is left out
 * faults, which any primitive may do.
 */
final class Values {
  /** A fault. An ArithmeticException counts as one too. */
  static final class Fault extends RuntimeException {
    private static final long serialVersionUID = 1;

    Fault() {
      super(null, null, false, false);
    }
  }

  static final class Name {
    final ChannelType type;

    Name(ChannelType type) {
      this.type = type;
    }
  }

  /** A stack. Nothing here stops it from being copied or lost; the supply shows if it was. */
  static final class Tokens {
    final long count;

    Tokens(long count) {
      this.count = count;
    }
  }

  /** An imported name. */
  record SendOnly(Name name) {}

  record Code(long cost, List<Object> captures, Proc proc) {}

  static final Name STDOUT = new Name(ChannelType.PLAIN);
  static final Data ADDRESS = new Data.Blob(Bytes.wrap(new byte[32]));
  private static final int ITEMS_MAX = 500;

  private Values() {}

  static void require(boolean holds) {
    if (!holds) {
      throw new Fault();
    }
  }

  static <T> T as(Class<T> kind, Object value) {
    require(kind.isInstance(value));
    return kind.cast(value);
  }

  static Object of(Data data) {
    return switch (data) {
      case Data.Int number -> number.value();
      case Data.Bool bool -> bool.value();
      case Data.Text text -> text.value();
      case Data.ListOf list -> list.items().stream().map(Values::of).toList();
      case Data.SetOf set -> new LinkedHashSet<>(set.items().stream().map(Values::of).toList());
      default -> data;
    };
  }

  static long size(Object value) {
    return switch (value) {
      case Long number -> number;
      case String text -> text.length();
      case Collection<?> items -> items.size();
      case Map<?, ?> map -> map.size();
      case Data other -> other.size();
      default -> 0;
    };
  }

  static long tokensIn(List<Object> values) {
    return values.stream().mapToLong(each -> each instanceof Tokens stack ? stack.count : 0).sum();
  }

  static long evaluate(Linear form, List<Object> values) {
    BigInteger total = BigInteger.valueOf(form.constant());
    for (Linear.Term term : form.terms()) {
      total =
          total.add(
              evaluate(term.measure(), values).multiply(BigInteger.valueOf(term.coefficient())));
    }
    return total.min(BigInteger.valueOf(Long.MAX_VALUE)).longValue();
  }

  private static BigInteger evaluate(Measure m, List<Object> values) {
    BigInteger difference =
        size(values, m.high()).subtract(size(values, m.low())).add(BigInteger.valueOf(m.offset()));
    require(!m.natural() || difference.signum() >= 0);
    Measure times = m.times();
    return difference
        .max(BigInteger.ZERO)
        .multiply(times == null ? BigInteger.ONE : evaluate(times, values));
  }

  static boolean hasSort(Object value, Sort sort) {
    return switch (sort) {
      case Sort.Basic.ANY -> true;
      case Sort.Basic.STACK -> value instanceof Tokens;
      case Sort.Basic.NAT -> value instanceof Long number && number >= 0;
      case Sort.Basic.INT -> value instanceof Long;
      case Sort.Basic.LIST -> value instanceof List;
      case Sort.Basic.SET -> value instanceof Set;
      default -> false;
    };
  }

  static Object apply(Op op, List<Object> operands) {
    Object a = operands.isEmpty() ? Data.NIL : operands.get(0);
    Object b = operands.size() < 2 ? Data.NIL : operands.get(1);
    return switch (op) {
      case ADD -> Math.addExact(as(Long.class, a), as(Long.class, b));
      case SUBTRACT -> Math.subtractExact(as(Long.class, a), as(Long.class, b));
      case MULTIPLY -> Math.multiplyExact(as(Long.class, a), as(Long.class, b));
      case DIVIDE -> Math.divideExact(as(Long.class, a), as(Long.class, b));
      case REMAINDER -> as(Long.class, a) % as(Long.class, b);
      case LESS -> compare(a, b) < 0;
      case LESS_OR_EQUAL -> compare(a, b) <= 0;
      case GREATER -> compare(a, b) > 0;
      case GREATER_OR_EQUAL -> compare(a, b) >= 0;
      case EQUAL -> a.equals(b);
      case NOT_EQUAL -> !a.equals(b);
      case NOT -> !as(Boolean.class, a);
      case LENGTH -> a instanceof String || a instanceof Map ? size(a) : size(items(a));
      case LIST -> operands;
      case SET -> new LinkedHashSet<>(operands);
      case TO_LIST -> a instanceof Set ? sorted(a) : items(a);
      case TO_SET -> new LinkedHashSet<>(items(a));
      case CONCAT -> concat(a, b);
      case INSERT -> concat(as(Set.class, a), Set.of(b));
      case DELETE -> without(as(Set.class, a), b);
      case TAKE ->
          items(as(List.class, a)).subList(0, Math.clamp(as(Long.class, b), 0, (int) size(a)));
      case SLICE -> {
        List<Object> items = items(as(List.class, a));
        int from = Math.clamp(as(Long.class, b), 0, items.size());
        yield items.subList(from, Math.clamp(as(Long.class, operands.get(2)), from, items.size()));
      }
      case MAP -> operands.isEmpty() ? Map.of() : fail();
      case PUT -> put(as(Map.class, a), b, operands.get(2));
      case STACK_EMPTY -> new Tokens(0);
      case STACK_JOIN -> new Tokens(as(Tokens.class, a).count + as(Tokens.class, b).count);
      case STDOUT -> STDOUT;
      default -> fail();
    };
  }

  static List<Object> items(Object collection) {
    require(collection instanceof Collection);
    return new ArrayList<>((Collection<?>) collection);
  }

  private static Set<Object> without(Object set, Object item) {
    Set<Object> rest = new LinkedHashSet<>(items(set));
    rest.remove(item);
    return rest;
  }

  private static List<Long> sorted(Object set) {
    return items(set).stream().map(item -> as(Long.class, item)).sorted().toList();
  }

  private static Object concat(Object a, Object b) {
    require(a instanceof List == b instanceof List && size(a) + size(b) <= ITEMS_MAX);
    List<Object> both = items(a);
    both.addAll(items(b));
    return a instanceof List ? both : new LinkedHashSet<>(both);
  }

  private static Object put(Map<?, ?> map, Object key, Object value) {
    Map<Object, Object> copy = new LinkedHashMap<>(map);
    copy.put(key, value);
    return copy;
  }

  private static int compare(Object a, Object b) {
    return a instanceof String text
        ? text.compareTo(as(String.class, b))
        : as(Long.class, a).compareTo(as(Long.class, b));
  }

  private static BigInteger size(List<Object> values, int variable) {
    return BigInteger.valueOf(variable == Measure.NONE ? 0 : size(values.get(variable)));
  }

  private static Object fail() {
    throw new Fault();
  }
}

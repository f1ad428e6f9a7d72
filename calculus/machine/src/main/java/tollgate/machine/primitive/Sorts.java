package tollgate.machine.primitive;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Sort;
import tollgate.machine.value.Bundle;
import tollgate.machine.value.Fault;
import tollgate.machine.value.Kind;
import tollgate.machine.value.Name;
import tollgate.machine.value.Quoted;
import tollgate.machine.value.SystemName;
import tollgate.machine.value.Value;

/** The type tests on the fields of a message, which look only at the top of a value. */
public final class Sorts {
  private Sorts() {}

  /** Faults unless a field, counted from 0, holds what its sort allows. */
  public static void check(Sort sort, Value value, int field) {
    refuse(mismatch(sort, value, field));
  }

  /** What is wrong with a field, or null. */
  public static @Nullable String mismatch(Sort sort, Value value, int field) {
    return admits(sort, value)
        ? null
        : "field " + (field + 1) + " must be " + describe(sort) + ", but is " + value.kind().noun();
  }

  public static void refuse(@Nullable String mismatch) {
    if (mismatch != null) {
      throw new Fault(Fault.Reason.WRONG_TYPE, mismatch);
    }
  }

  /** Whether a value holds no name and no process. */
  public static boolean isGround(Value value) {
    return switch (value) {
      case Value.MapOf map -> areGround(map.keys()) && areGround(map.values());
      case Value.Items list -> areGround(list.items());
      default -> value.kind().compareTo(Kind.LIST) < 0;
    };
  }

  private static boolean areGround(Iterable<Value> values) {
    for (Value value : values) {
      if (!isGround(value)) {
        return false;
      }
    }
    return true;
  }

  private static boolean admits(Sort sort, Value value) {
    return switch (sort) {
      case Sort.Basic basic -> admitsBasic(basic, value);
      case Sort.Code code -> !(value instanceof Quoted process) || canRun(process, code.cost());
      case Sort.Chan chan -> {
        Value inside = Bundle.open(value);
        ChannelType type = inside instanceof Name name ? name.type() : ChannelType.PLAIN;
        yield (inside instanceof Name || inside instanceof SystemName)
            && Bundle.allowsSend(value)
            && type.shape(chan.shape().arity()).allowsSend(chan.shape());
      }
    };
  }

  private static boolean canRun(Quoted process, long costMax) {
    Quoted.Closure closure = process.closure();
    return closure != null && closure.quote().cost() <= costMax;
  }

  private static boolean admitsBasic(Sort.Basic sort, Value value) {
    return switch (sort) {
      case ANY -> value.kind() != Kind.STACK;
      case STACK -> value.kind() == Kind.STACK;
      case NAT -> value instanceof Value.Int number && number.value() >= 0;
      case INT -> value.kind() == Kind.INT;
      case BOOL -> value.kind() == Kind.BOOL;
      case TEXT -> value.kind() == Kind.TEXT;
      case BYTES -> value.kind() == Kind.BLOB;
      case ADDRESS -> Operands.isAddress(value);
      case LIST -> value.kind() == Kind.LIST;
      case SET -> value.kind() == Kind.SET;
      case MAP -> value.kind() == Kind.MAP;
    };
  }

  private static String describe(Sort sort) {
    return switch (sort) {
      case Sort.Basic basic -> "of sort " + basic.name().toLowerCase(Locale.ROOT);
      case Sort.Code code -> "a process that costs at most " + code.cost();
      case Sort.Chan _ -> "an unforgeable name that takes the reply";
    };
  }
}

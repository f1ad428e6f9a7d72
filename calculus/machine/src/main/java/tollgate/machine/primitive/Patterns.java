package tollgate.machine.primitive;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tollgate.kernel.Limits;
import tollgate.kernel.Pattern;
import tollgate.machine.value.Code;
import tollgate.machine.value.Fault;
import tollgate.machine.value.Kind;
import tollgate.machine.value.Order;
import tollgate.machine.value.Quoted;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Value;

/**
 * Matches values against the patterns of one program, with no backtracking.
 *
 * <p>The items of a set, map or process pattern are independent of one another, so giving each its
 * own member is bipartite matching, and takes polynomial time. The rest is tried once, on what that
 * leaves over.
 */
public final class Patterns {
  /** The variables that a pattern reads and binds. */
  public interface Slots {
    Value get(int slot);

    void bind(int slot, Value value);
  }

  /**
   * How deep set, map and process patterns may nest while they match. Each level takes several
   * frames of the JVM's stack, and a process pattern can nest without the value getting shallower.
   */
  public static final int UNORDERED_DEPTH_MAX = 2 * Limits.VALUE_DEPTH_MAX;

  private final Code code;
  private final Slots slots;
  private final Meter meter;
  private int unorderedDepth;

  public Patterns(Code code, Slots slots, Meter meter) {
    this.code = code;
    this.slots = slots;
    this.meter = meter;
  }

  /** Whether a value matches. It binds nothing. */
  public boolean test(Pattern pattern, Value value) {
    return match(pattern, value, false);
  }

  /** Whether a value matches. If it does not, some of the binders may still have been bound. */
  public boolean bind(Pattern pattern, Value value) {
    return match(pattern, value, true);
  }

  private boolean match(Pattern pattern, Value value, boolean binding) {
    meter.charge(1);
    return switch (pattern) {
      case Pattern.Bind binder -> {
        if (binding) {
          slots.bind(binder.slot(), value);
        }
        yield true;
      }
      case Pattern.Wildcard _ -> true;
      case Pattern.Literal literal -> equal(code.constant(literal.value()), value);
      case Pattern.Same same -> equal(slots.get(same.slot()), value);
      case Pattern.Type type -> value.kind() == kindOf(type);
      case Pattern.Compound compound -> matchCompound(compound, value, binding);
      case Pattern.And and ->
          match(and.left(), value, binding) && match(and.right(), value, binding);
      case Pattern.Or or -> test(or.left(), value) || test(or.right(), value);
      case Pattern.Not not -> !test(not.negated(), value);
    };
  }

  private boolean equal(Value a, Value b) {
    meter.chargeWalk(Math.min(a.bytes(), b.bytes()));
    return Order.equal(a, b);
  }

  private boolean matchCompound(Pattern.Compound pattern, Value value, boolean binding) {
    return switch (pattern.form()) {
      case LIST -> matchInOrder(pattern, Kind.LIST, value, binding);
      case TUPLE -> matchInOrder(pattern, Kind.TUPLE, value, binding);
      case SEND -> matchInOrder(pattern, Kind.SEND, onlyPart(value), binding);
      case PERSISTENT_SEND -> matchInOrder(pattern, Kind.PERSISTENT_SEND, onlyPart(value), binding);
      case SET -> value.kind() == Kind.SET && matchInAnyOrder(pattern, value, binding);
      case MAP -> value.kind() == Kind.MAP && matchInAnyOrder(pattern, value, binding);
      case PAR -> matchInAnyOrder(withRest(pattern), value, binding);
    };
  }

  private boolean matchInOrder(Pattern.Compound pattern, Kind kind, Value value, boolean binding) {
    int count = pattern.items().size();
    Pattern rest = pattern.rest();
    if (!(value instanceof Value.Items(Kind found, Rope items))
        || found != kind
        || (rest == null ? items.size() != count : items.size() < count)) {
      return false;
    }
    for (int i = 0; i < count; i++) {
      if (!match(pattern.items().get(i), items.get(i), binding)) {
        return false;
      }
    }
    if (rest == null || isMoot(rest, binding)) {
      return true;
    }
    meter.charge(2 * Meter.STEP_TICKS);
    return match(rest, new Value.Items(kind, items.slice(count, items.size())), binding);
  }

  private boolean matchInAnyOrder(Pattern.Compound pattern, Value value, boolean binding) {
    if (unorderedDepth == UNORDERED_DEPTH_MAX) {
      String detail = "set, map and process patterns nest over " + UNORDERED_DEPTH_MAX + " deep";
      throw new Fault(Fault.Reason.SIZE_LIMIT, detail);
    }
    unorderedDepth++;
    try {
      return shareOut(pattern, value, binding);
    } finally {
      unorderedDepth--;
    }
  }

  private boolean shareOut(Pattern.Compound pattern, Value value, boolean binding) {
    Pattern.Form form = pattern.form();
    int count = form == Pattern.Form.MAP ? pattern.items().size() / 2 : pattern.items().size();
    int members = form == Pattern.Form.PAR ? Quoted.partsOf(value).size() : (int) value.size();
    Pattern rest = pattern.rest();
    if (rest == null ? members != count : members < count) {
      return false;
    }
    int[] chosen =
        Assignment.of(count, members, (i, m) -> matchMember(pattern, i, value, m, false), meter);
    if (chosen == null) {
      return false;
    }
    for (int item = 0; binding && item < count; item++) {
      matchMember(pattern, item, value, chosen[item], true);
    }
    return rest == null
        || isMoot(rest, binding)
        || match(rest, leftOver(form, value, chosen), binding);
  }

  private boolean matchMember(
      Pattern.Compound pattern, int item, Value value, int member, boolean binding) {
    meter.charge(2);
    List<Pattern> items = pattern.items();
    if (pattern.form() == Pattern.Form.PAR) {
      Value part = Quoted.of(Rope.of(Quoted.partsOf(value).get(member)), null);
      return match(items.get(item), Quoted.partsOf(value).size() == 1 ? value : part, binding);
    }
    return value instanceof Value.MapOf map
        ? match(items.get(2 * item), map.keys().get(member), binding)
            && match(items.get(2 * item + 1), map.values().get(member), binding)
        : match(items.get(item), ((Value.Items) value).items().get(member), binding);
  }

  private Value leftOver(Pattern.Form form, Value value, int[] chosen) {
    if (chosen.length == 0) {
      return value;
    }
    meter.charge(4L * Meter.STEP_TICKS * chosen.length);
    Arrays.sort(chosen);
    Value left =
        form == Pattern.Form.PAR ? new Value.Items(Kind.SET, Quoted.partsOf(value)) : value;
    for (int i = chosen.length - 1; i >= 0; i--) {
      left = Tables.without(left, chosen[i]);
    }
    return form == Pattern.Form.PAR ? Quoted.of(((Value.Items) left).items(), null) : left;
  }

  /**
   * In a process pattern with no rest, the last item that could match several parts is the rest.
   */
  private Pattern.Compound withRest(Pattern.Compound pattern) {
    List<Pattern> items = pattern.items();
    meter.charge(items.size());
    for (int i = items.size() - 1; pattern.rest() == null && i >= 0; i--) {
      if (!isOnePart(items.get(i))) {
        List<Pattern> others = new ArrayList<>(items);
        Pattern rest = others.remove(i);
        return new Pattern.Compound(Pattern.Form.PAR, others, rest);
      }
    }
    return pattern;
  }

  private static boolean isOnePart(Pattern pattern) {
    return switch (pattern) {
      case Pattern.Literal _, Pattern.Type _ -> true;
      case Pattern.Compound compound -> compound.form() != Pattern.Form.PAR;
      default -> false;
    };
  }

  /** Whether a pattern is sure to match and nothing needs the value, so it need not be built. */
  private static boolean isMoot(Pattern pattern, boolean binding) {
    return pattern instanceof Pattern.Wildcard || (!binding && pattern instanceof Pattern.Bind);
  }

  private static Value onlyPart(Value value) {
    return value instanceof Quoted process && process.parts().size() == 1
        ? process.parts().get(0)
        : value;
  }

  private static Kind kindOf(Pattern.Type type) {
    return switch (type) {
      case BOOL -> Kind.BOOL;
      case INT -> Kind.INT;
      case TEXT -> Kind.TEXT;
      case URI -> Kind.URI;
      case BYTES -> Kind.BLOB;
    };
  }
}

package tollgate.kernel.service.check;

import java.util.List;
import java.util.Locale;
import tollgate.kernel.check.Refusal.Cause;
import tollgate.kernel.check.Refuse;
import tollgate.kernel.check.Refused;
import tollgate.kernel.service.ServiceLimits;
import tollgate.kernel.service.Type;
import tollgate.kernel.service.Type.Kind;

/** The rules of types alone. Each takes bounded time, but for a join, which is rationed. */
@SuppressWarnings("ReferenceEquality") // The same object needs no walk, and NEVER is no type.
final class Types {
  /** What a term has that always returns or aborts. No value has its shape. */
  static final Type NEVER = Type.list(Type.TOKENS, 0);

  /** What joining a list or a tuple takes from the ration, besides 1 for each of its parts. */
  private static final int COMPOUND_VISITS = 4;

  /**
   * Two bytes can name a large type, so joins may visit only as many nodes as terms have earned.
   */
  private long visitsLeft = 2 * ServiceLimits.TYPE_NODES_MAX;

  static boolean isNever(Type type) {
    return type == NEVER;
  }

  static Type value(Type type) {
    Refuse.unless(type != NEVER, Cause.TYPE, "this always returns or aborts, so it has no value");
    return type;
  }

  static Type data(Type type) {
    Refuse.unless(!type.hasStack(), Cause.LINEARITY, "a stack would be copied or hidden here");
    return type;
  }

  /** The type of a cell or a local. */
  static Type storable(Type type) {
    return type.kind() == Kind.STACK ? type : data(type);
  }

  static Type expect(Kind family, Type type) {
    if (type.family() != family) {
      throw mismatch(family == Kind.WIDE ? "number" : family.name().toLowerCase(Locale.ROOT), type);
    }
    return type;
  }

  static Type expect(Type shape, Type type) {
    if (type != shape && !type.hasShapeOf(shape)) {
      throw mismatch(shape.toString(), type);
    }
    return type;
  }

  /** Refuses an inferred type that has grown too large. */
  static Type limited(Type type) {
    Refuse.atMost(type.nodes(), ServiceLimits.TYPE_NODES_MAX, "parts of a type");
    Refuse.atMost(type.bytesMax(), ServiceLimits.COMPUTED_BYTES_MAX, "bytes of a computed value");
    return type;
  }

  static Type list(Type item, int itemsMax) {
    return limited(Type.list(data(item), itemsMax));
  }

  /** Adds to the ration, for a term that takes at least so many bytes. */
  void earn(int bytes) {
    visitsLeft += bytes;
  }

  /** The type of a term that has either. */
  Type join(Type a, Type b) {
    if (a == NEVER || b == NEVER) {
      return a == NEVER ? b : a;
    }
    return limited(widen(a, expect(a, b)));
  }

  /** Whether no part of the second can be larger than that of the first. */
  boolean covers(Type wide, Type narrow) {
    return join(wide, narrow) == wide;
  }

  /** Gives the first itself if that covers the second. */
  private Type widen(Type a, Type b) {
    if (a == b) {
      return a;
    }
    List<Type> parts = a.parts();
    if (parts.isEmpty()) {
      return a.bytesMax() < b.bytesMax() ? b : a;
    }
    visitsLeft -= COMPOUND_VISITS + parts.size();
    Refuse.unless(visitsLeft >= 0, Cause.LIMIT, "too many branches give different large types");
    Type[] wider = new Type[parts.size()];
    boolean isSame = a.bound() >= b.bound();
    for (int i = 0; i < wider.length; i++) {
      wider[i] = widen(parts.get(i), b.parts().get(i));
      isSame &= wider[i] == parts.get(i);
    }
    if (isSame) {
      return a;
    }
    return a.kind() == Kind.LIST
        ? Type.list(wider[0], Math.max(a.bound(), b.bound()))
        : Type.tuple(wider);
  }

  private static Refused mismatch(String expected, Type found) {
    return new Refused(Cause.TYPE, "expected " + expected + ", but found " + found);
  }
}

package tollgate.kernel.service;

import java.util.List;

/**
 * All that a caller knows of a method.
 *
 * @param isView it changes nothing, takes and gives no stack, and has no caller
 * @param cost at least what a call takes, with all that it calls and the timers that it sets
 */
public record Signature(
    String name, boolean isPublic, boolean isView, List<Field> parameters, Type result, Cost cost) {
  /** That of an entry or of {@code on end}, whose cost is yet to be found. */
  public static Signature unnamed(Type result) {
    return new Signature("", false, false, List.of(), result, Cost.ZERO);
  }

  public Signature withCost(Cost other) {
    return new Signature(name, isPublic, isView, parameters, result, other);
  }

  /** As another program assumes it, which cannot name this one's assets. */
  public Signature exported() {
    List<Field> fields =
        parameters.stream().map(it -> new Field(it.name(), exported(it.type()))).toList();
    return new Signature(name, isPublic, isView, fields, exported(result), cost);
  }

  private static Type exported(Type type) {
    if (!type.hasStack() || type.equals(Type.TOKENS)) {
      return type;
    }
    return type.kind() == Type.Kind.STACK
        ? Type.stack(Type.ANY_ASSET)
        : Type.tuple(type.parts().stream().map(Signature::exported).toList());
  }

  boolean hasNamesOf(Signature assumed) {
    for (int i = 0; i < parameters.size(); i++) {
      if (!parameters.get(i).name().equals(assumed.parameters.get(i).name())) {
        return false;
      }
    }
    return true;
  }

  /**
   * Whether a caller that assumed that signature pays enough for this one, and is right about the
   * shapes and the size of the result. Arguments and assets are tested at each call.
   */
  public boolean allows(Signature assumed) {
    if (parameters.size() != assumed.parameters.size() || (assumed.isView && !isView)) {
      return false;
    }
    for (int i = 0; i < parameters.size(); i++) {
      if (!parameters.get(i).type().hasShapeOf(assumed.parameters.get(i).type())) {
        return false;
      }
    }
    return assumed.cost.covers(cost) && assumed.result.covers(result);
  }
}

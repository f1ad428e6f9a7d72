package tollgate.kernel.service.check;

import java.util.Arrays;
import java.util.List;
import tollgate.kernel.Limits;
import tollgate.kernel.Position;
import tollgate.kernel.check.Refusal.Cause;
import tollgate.kernel.check.Refuse;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Routine;
import tollgate.kernel.service.ServiceLimits;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Type;
import tollgate.kernel.service.Type.Kind;

/** Where the walk is: its routine, its place, its depth and the types of its locals. */
final class Scope {
  private Type[] locals = new Type[Limits.ARITY_MAX];
  private Signature routine = Signature.unnamed(Type.UNIT);
  private int at = Position.NONE;
  private int slots;
  private int slotsMax;
  private int depth;
  private int depthMax;
  private boolean isEntry;
  private boolean hasCaller;
  private boolean readsCaller;

  void enterMethod(Routine method) {
    routine = method.signature();
    at = method.at();
    slots = 0;
    slotsMax = 0;
    depthMax = 0;
    isEntry = false;
    hasCaller = !routine.isView();
    readsCaller = false;
    for (Field parameter : routine.parameters()) {
      bind(slots, parameter.type());
    }
  }

  void enterEntry(Routine entry, List<Type> draws) {
    enterUnnamed(entry, Types.data(entry.signature().result()));
    isEntry = true;
    draws.forEach(draw -> bind(slots, draw));
  }

  void enterEnd(Routine onEnd) {
    enterUnnamed(onEnd, Type.UNIT);
  }

  int at() {
    return at;
  }

  void moveTo(int position) {
    at = position;
  }

  Type result() {
    return routine.result();
  }

  boolean isEntry() {
    return isEntry;
  }

  /** Notes that the routine changes something, or records an event. */
  void change() {
    Refuse.unless(!routine.isView(), Cause.EFFECT, "a view cannot change anything");
  }

  void readCaller() {
    Refuse.unless(hasCaller, Cause.EFFECT, "this needs caller(), and only a method has one");
    readsCaller = true;
  }

  boolean readsCaller() {
    return readsCaller;
  }

  void descend(int levels) {
    depth += levels;
    if (depth > depthMax) {
      depthMax = depth;
      Refuse.atMost(depth, ServiceLimits.NESTING_MAX, "levels of nesting, through calls");
    }
  }

  void ascend(int levels) {
    depth -= levels;
  }

  int depthMax() {
    return depthMax;
  }

  /** A number may be assigned any other, so its local is Wide. */
  void bind(int slot, Type type) {
    Refuse.unless(slot == slots, Cause.SCOPE, "a binder does not take the next free slot");
    Refuse.atMost(slot + 1L, Limits.SLOTS_MAX, "locals in scope");
    if (slot == locals.length) {
      locals = Arrays.copyOf(locals, 2 * slot);
    }
    locals[slots++] = type.family() == Kind.WIDE ? Type.WIDE : Types.storable(type);
    slotsMax = Math.max(slotsMax, slots);
  }

  Type local(int slot) {
    Refuse.unless(slot >= 0 && slot < slots, Cause.SCOPE, "a local is not in scope");
    return locals[slot];
  }

  int slots() {
    return slots;
  }

  void unbindFrom(int slot) {
    slots = slot;
  }

  int slotsMax() {
    return slotsMax;
  }

  private void enterUnnamed(Routine unnamed, Type result) {
    enterMethod(unnamed);
    hasCaller = false;
    Refuse.unless(
        routine.equals(Signature.unnamed(result).withCost(routine.cost())),
        Cause.MALFORMED,
        "an entry or an end has a method's signature");
  }
}

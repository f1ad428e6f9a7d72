package tollgate.machine.flow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Expr;

/** All the values that one binder or expression can have. A capture or an alias is the same one. */
final class Variable {
  private record Field(int arity, int index) {}

  /** The expression that gives it, if it is not a binder's. */
  final @Nullable Expr definition;

  /** The body whose {@code caller()} it is, if it is one. */
  @Nullable Site callerOf;

  /** Present if it is a new name. */
  @Nullable Lock lock;

  /** How many of the receives around the term that is being walked are on it. */
  int takers;

  /** Where a receive that waits on it alone, and whose {@code else} sends on it, does so. */
  Set<Integer> filledByElseAt = Set.of();

  boolean isDeposited;
  boolean isPublished;

  private final List<Variable> dependents = new ArrayList<>(0);
  private Origin origin = new Origin.Chosen();
  private boolean isPassedOn;

  /** What is sent on it, if it is a new name. */
  private @Nullable Map<Field, Variable> fields;

  Variable(@Nullable Expr definition) {
    this.definition = definition;
  }

  static Variable newName() {
    Variable name = new Variable(null);
    name.fields = new HashMap<>();
    return name;
  }

  void noteFilledByElse(int position) {
    filledByElseAt = filledByElseAt.isEmpty() ? new HashSet<>() : filledByElseAt;
    filledByElseAt.add(position);
  }

  Origin origin() {
    return origin;
  }

  List<Variable> dependents() {
    return dependents;
  }

  boolean isPassedOn() {
    return isPassedOn;
  }

  /** Whether it is put in a message or another value, and not paid out. */
  boolean isKept() {
    return isPassedOn && !isDeposited;
  }

  /** A field of the messages on this name. Only a new name that stays in sight has known ones. */
  Variable field(int arity, int index) {
    Variable unknown = new Variable(null);
    if (fields == null || isPassedOn) {
      unknown.mayComeFrom(new Origin.Handed());
    }
    return fields == null ? unknown : fields.computeIfAbsent(new Field(arity, index), _ -> unknown);
  }

  /** Notes a use as a value. Once a name is passed on, anyone may send on it. */
  void passOn() {
    if (!isPassedOn && fields != null) {
      fields.values().forEach(field -> field.mayComeFrom(new Origin.Handed()));
    }
    isPassedOn = true;
  }

  void flowsInto(Variable dependent) {
    dependents.add(dependent);
    dependent.mayComeFrom(origin);
  }

  /** An origin changes twice at most, so all the calls together take linear time. */
  void mayComeFrom(Origin other) {
    if (!widen(other)) {
      return;
    }
    ArrayDeque<Variable> changed = new ArrayDeque<>(List.of(this));
    while (!changed.isEmpty()) {
      Variable next = changed.poll();
      for (Variable dependent : next.dependents) {
        if (dependent.widen(next.origin)) {
          changed.add(dependent);
        }
      }
    }
  }

  private boolean widen(Origin other) {
    Origin before = origin;
    origin = before.or(other);
    return !origin.equals(before);
  }
}

package tollgate.compiler;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import tollgate.syntax.Position;

/**
 * Which stacks have been moved, as the code is read from top to bottom. The machine lets an emptied
 * place be used and an unused stack go home, but code that does either seldom means to.
 */
final class Moves {
  private Map<Variable.Single, Position> moved = new LinkedHashMap<>();
  private final Set<Variable.Single> used = new HashSet<>();

  void read(Variable.Single stack, Position at) {
    Position where = moved.get(stack);
    if (where != null) {
      throw Rejected.stack(
          at,
          "`%s` was moved at %s, which leaves it empty".formatted(stack.name(), where),
          "Count it first, as in `let amount = count(%s)`, move only a part with `%<s.split(n)`, or put the two uses in an `if` and its `else`."
              .formatted(stack.name()));
    }
  }

  void takeFrom(Variable.Single stack, Position at) {
    read(stack, at);
    used.add(stack);
  }

  void move(Variable.Single stack, Position at) {
    takeFrom(stack, at);
    moved.put(stack, at);
  }

  void fill(Variable.Single stack) {
    moved.remove(stack);
  }

  /** A method that is called may fill any cell. */
  void fillCells() {
    moved.keySet().removeIf(Variable.Single::isCell);
  }

  boolean isUsed(Variable.Single stack) {
    return used.contains(stack);
  }

  Map<Variable.Single, Position> snapshot() {
    return new LinkedHashMap<>(moved);
  }

  void restore(Map<Variable.Single, Position> snapshot) {
    moved = snapshot;
  }

  /** Where two paths meet, a local is moved if either moved it, and a cell if both did. */
  void meet(Map<Variable.Single, Position> other) {
    moved.keySet().removeIf(it -> it.isCell() && !other.containsKey(it));
    other.forEach(
        (stack, at) -> {
          if (!stack.isCell()) {
            moved.putIfAbsent(stack, at);
          }
        });
  }

  /** At the end of a loop's body, whose own locals are gone. */
  void requireNoneSince(Map<Variable.Single, Position> before) {
    for (var move : moved.entrySet()) {
      if (!before.containsKey(move.getKey())) {
        String name = move.getKey().name();
        restore(before);
        throw Rejected.stack(
            move.getValue(),
            "the first turn of the loop would move all of `" + name + "`",
            "Take a part in each turn: `" + name + ".split(amount) else abort \"too few\"`.");
      }
    }
  }
}

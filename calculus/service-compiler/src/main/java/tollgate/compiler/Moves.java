package tollgate.compiler;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import tollgate.syntax.Position;

/**
 * Which stacks have been moved, as the code is read from top to bottom. The machine lets an emptied
 * place be used and an unused stack go home, but code that does either seldom means to.
 */
final class Moves {
  /** What is known at one point of one path. */
  record Path(Map<Variable.Single, Position> moved, Set<Variable.Single> unsettled) {}

  private Map<Variable.Single, Position> moved = new LinkedHashMap<>();

  /** Those that were taken from a row, and have not been moved or split since. */
  private Set<Variable.Single> unsettled = new LinkedHashSet<>();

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
    unsettled.remove(stack);
  }

  void move(Variable.Single stack, Position at) {
    takeFrom(stack, at);
    moved.put(stack, at);
  }

  /** For a move that is known to be allowed, though an {@code else} may have made it too. */
  void spend(Variable.Single stack, Position at) {
    moved.remove(stack);
    move(stack, at);
  }

  void fill(Variable.Single stack) {
    moved.remove(stack);
  }

  void forget(Variable.Single stack) {
    moved.remove(stack);
    unsettled.remove(stack);
  }

  void takenFromRow(Variable.Single stack) {
    unsettled.add(stack);
  }

  /** Where its scope ends, or the routine does, a row's stack must not go home unsaid. */
  void requireSettled(Variable.Single stack, Position at) {
    if (unsettled.remove(stack)) {
      throw Rejected.stack(
          at,
          "on this path the row stays removed, and `"
              + stack.name()
              + "` would go back to its home",
          "Test with `get` before you `take`, or `put` the row back. If you mean it, write `refund("
              + stack.name()
              + ")`.");
    }
  }

  /** An abort puts every row back. */
  void abort() {
    unsettled.clear();
  }

  /** A method that is called may fill any cell. */
  void fillCells() {
    moved.keySet().removeIf(Variable.Single::isCell);
  }

  boolean isUsed(Variable.Single stack) {
    return used.contains(stack);
  }

  Path snapshot() {
    return new Path(new LinkedHashMap<>(moved), new LinkedHashSet<>(unsettled));
  }

  void restore(Path path) {
    moved = path.moved();
    unsettled = path.unsettled();
  }

  /** Where two paths meet, a local is moved if either moved it, and a cell if both did. */
  void meet(Path other) {
    unsettled.addAll(other.unsettled());
    moved.keySet().removeIf(it -> it.isCell() && !other.moved().containsKey(it));
    other
        .moved()
        .forEach(
            (stack, at) -> {
              if (!stack.isCell()) {
                moved.putIfAbsent(stack, at);
              }
            });
  }

  /** At the end of a loop's body, whose own locals are gone. */
  void requireNoneSince(Path before) {
    for (var move : moved.entrySet()) {
      if (!before.moved().containsKey(move.getKey())) {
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

package tollgate.compiler;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.service.Type.Kind;
import tollgate.syntax.Position;

/**
 * Which stacks have been moved, as the code is read from top to bottom. The machine lets an emptied
 * place be used and an unused stack go home, but code that does either seldom means to.
 */
final class Moves {
  /** What is known at one point of one path. */
  record Path(
      Map<Variable.Single, Position> moved,
      Map<Variable.Single, Origin> unsettled,
      @Nullable Position inHand) {}

  /** Where tokens that the service kept have come from. */
  enum Origin {
    ROW("the row stays removed", "Test with `get` before you `take`, or `put` the row back."),
    CELL("the cell stays short", "Test before you take from it."),
    MINT("what was minted stays minted", "Test before you mint, or `burn` it."),
    CALL("what the method gave is not kept", "Test before you call it.");

    private final String result;
    private final String advice;

    Origin(String result, String advice) {
      this.result = result;
      this.advice = advice;
    }
  }

  private Map<Variable.Single, Position> moved = new LinkedHashMap<>();

  /** The locals with tokens that the service kept, which have not been moved or split since. */
  private Map<Variable.Single, Origin> unsettled = new LinkedHashMap<>();

  /** One for each place so far that takes up such tokens. */
  private final List<Origin> takings = new ArrayList<>();

  /** An operand with such tokens, whose operation is yet to come. */
  @Nullable Position inHand;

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
    if (stack.isCell()) {
      take(Origin.CELL);
    }
  }

  void move(Variable.Single stack, Position at) {
    Origin origin = unsettled.get(stack);
    if (origin != null) {
      take(origin);
    }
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

  void take(Origin origin) {
    takings.add(origin);
  }

  int takings() {
    return takings.size();
  }

  /** Notes that a place got a value which was worked out after so many takings. */
  void receive(Variable place, int takingsBefore) {
    if (place instanceof Variable.Columns row) {
      row.columns().forEach(it -> receive(it, takingsBefore));
    } else if (place instanceof Variable.Single it
        && it.type().is(Kind.STACK)
        && !it.isCell()
        && takings() > takingsBefore) {
      unsettled.put(it, takings.getLast());
    }
  }

  void requireEmptyHands(Position exit) {
    if (inHand != null) {
      throw Rejected.stack(
          exit,
          "on this path the stack of " + inHand + " is taken, and would go back to its home",
          "Work this out before you take the stack: `let x = ... else return`.");
    }
  }

  /** Where its scope ends, or the routine does, kept tokens must not go home unsaid. */
  void requireSettled(Variable.Single stack, Position at) {
    Origin origin = unsettled.remove(stack);
    if (origin != null) {
      throw Rejected.stack(
          at,
          "on this path %s, and `%s` would go back to its home"
              .formatted(origin.result, stack.name()),
          "%s If you mean it, write `refund(%s)`.".formatted(origin.advice, stack.name()));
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
    return new Path(new LinkedHashMap<>(moved), new LinkedHashMap<>(unsettled), inHand);
  }

  void restore(Path path) {
    moved = path.moved();
    unsettled = path.unsettled();
    inHand = path.inHand();
  }

  /** Where two paths meet, a local is moved if either moved it, and a cell if both did. */
  void meet(Path other) {
    unsettled.putAll(other.unsettled());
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

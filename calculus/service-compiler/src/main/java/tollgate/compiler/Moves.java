package tollgate.compiler;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type.Kind;
import tollgate.syntax.Position;

/**
 * Which stacks have been moved, as the code is read from top to bottom. The machine lets an emptied
 * place be used and an unused stack go home, but code that does either seldom means to. {@link
 * Payments} judges the paths of the finished routine.
 */
final class Moves {
  /** What is known at one point of one path. */
  record Path(Map<Variable.Single, Position> moved, Map<Variable.Single, Taking> unsettled) {}

  /**
   * Tokens that the code has taken up.
   *
   * @param isChange whether they may go home at the end of their scope, as what is left after a
   *     split does
   */
  record Taking(Origin origin, boolean isChange) {
    /** The lower, the more the code must say of them. */
    int rank() {
      return !isChange ? 0 : origin == Origin.CALLER ? 2 : 1;
    }
  }

  /** Where tokens have come from. */
  enum Origin {
    ROW("the row stays removed", "Test with `get` before you `take`, or `put` the row back."),
    CELL("the cell stays short", "Test before you take from it."),
    MINT("what was minted stays minted", "Test before you mint, or `burn` it."),
    CALL("what the method gave is not kept", "Test before you call it."),
    ARGUMENT("what the method was given is not kept", "Test before you call it."),
    CALLER("what the call has done is kept", "Test before you change anything, or `abort`.");

    private final String result;
    private final String advice;

    Origin(String result, String advice) {
      this.result = result;
      this.advice = advice;
    }

    /** The name is empty for an operand. */
    Rejected dropped(String name, Position at) {
      return Rejected.stack(
          at,
          "on this path %s, and %s would go back to its home"
              .formatted(result, name.isEmpty() ? "a stack with no name" : "`" + name + "`"),
          name.isEmpty()
              ? advice
              : "%s If you mean it, write `refund(%s)`.".formatted(advice, name));
    }
  }

  private Map<Variable.Single, Position> moved = new LinkedHashMap<>();

  /** The locals with tokens that were taken up, and have not been moved since. */
  private Map<Variable.Single, Taking> unsettled = new LinkedHashMap<>();

  /** One for each place so far that takes up such tokens. */
  private final List<Taking> takings = new ArrayList<>();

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

  /** Takes a part, and leaves the rest. */
  void takeFrom(Variable.Single stack, Position at) {
    unsettled.computeIfPresent(stack, (_, it) -> new Taking(it.origin(), true));
    use(stack, at);
  }

  void move(Variable.Single stack, Position at) {
    use(stack, at);
    unsettled.remove(stack);
    moved.put(stack, at);
  }

  private void use(Variable.Single stack, Position at) {
    read(stack, at);
    used.add(stack);
    if (stack.isCell()) {
      take(Origin.CELL);
    }
    Optional.ofNullable(unsettled.get(stack)).ifPresent(takings::add);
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
    takings.add(new Taking(origin, false));
  }

  void enter(Variable.Single parameter, Origin origin) {
    unsettled.put(parameter, new Taking(origin, true));
  }

  private Optional<Taking> since(int takingsBefore) {
    return takings.subList(takingsBefore, takings()).reversed().stream()
        .min(Comparator.comparingInt(Taking::rank));
  }

  int takings() {
    return takings.size();
  }

  /** Notes that a place got a value which was worked out after so many takings. */
  void receive(Variable place, int takingsBefore) {
    if (place instanceof Variable.Columns row) {
      row.columns().forEach(it -> receive(it, takingsBefore));
    } else if (place instanceof Variable.Single it && it.type().is(Kind.STACK) && !it.isCell()) {
      since(takingsBefore).ifPresent(taking -> unsettled.put(it, taking));
    }
  }

  /** Where its scope ends, kept tokens must not go home unsaid. */
  void requireSettled(Variable.Single stack, Position at) {
    Taking taking = unsettled.remove(stack);
    if (taking != null && !taking.isChange()) {
      throw taking.origin().dropped(stack.name(), at);
    }
  }

  /** After the {@code else} of a payment that failed, the code goes on as if it had been made. */
  void requireKept(Variable.Single stack, Position at) {
    if (unsettled.remove(stack) != null) {
      throw Rejected.stack(
          at,
          "after this `else`, the stack that was not paid would go back to its home",
          stack.name().isEmpty()
              ? "Name it first, as in `let due = ...`, and keep or `refund` it in the `else`."
              : "Keep it in a cell or a row, or say so with `refund(%s)`.".formatted(stack.name()));
    }
  }

  /** Where {@code count(stack) == 0} holds, nothing of it can go home. */
  void assume(Term condition) {
    if (condition instanceof Term.Apply test
        && test.op() == Primitive.EQUAL
        && test.operands().getLast().equals(Value.of(0).term())
        && test.operands().getFirst() instanceof Term.Apply count
        && count.op() == Primitive.COUNT) {
      unsettled.keySet().removeIf(it -> it.place().equals(count.operands().getFirst()));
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
    return new Path(new LinkedHashMap<>(moved), new LinkedHashMap<>(unsettled));
  }

  void restore(Path path) {
    moved = path.moved();
    unsettled = path.unsettled();
  }

  /** Where two paths meet, a local is moved if either moved it, and a cell if both did. */
  void meet(Path other) {
    other
        .unsettled()
        .forEach((stack, it) -> unsettled.merge(stack, it, (a, b) -> a.rank() < b.rank() ? a : b));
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

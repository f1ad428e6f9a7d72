package tollgate.soundness;

import static tollgate.kernel.Terms.apply;
import static tollgate.kernel.Terms.number;
import static tollgate.kernel.Terms.slot;
import static tollgate.kernel.Terms.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Position;

/**
 * The variables of a generated frame, and random expressions over them. A variable's kind is only
 * what it is meant for: now and then it is used as something else.
 */
record Scope(Random random, List<Kind> kinds) {
  enum Kind {
    NUMBER,
    LIST,
    STACK,
    ADDRESS,
    /** A name of the type that has every line's shape. */
    NAME,
    /** A name, code or data that came in a message. */
    OTHER
  }

  Scope with(Kind... more) {
    List<Kind> all = new ArrayList<>(kinds);
    all.addAll(List.of(more));
    return new Scope(random, all);
  }

  int size() {
    return kinds.size();
  }

  boolean oneIn(int n) {
    return random.nextInt(n) == 0;
  }

  @SafeVarargs
  final <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  List<Integer> slotsOf(Kind kind) {
    return IntStream.range(0, size()).filter(i -> kinds.get(i) == kind).boxed().toList();
  }

  /** A variable of a kind, mostly the newest. */
  Expr variable(Kind kind, Expr otherwise) {
    List<Integer> slots = slotsOf(oneIn(40) ? oneOf(Kind.values()) : kind);
    if (slots.isEmpty()) {
      return otherwise;
    }
    return slot(oneIn(3) ? slots.get(random.nextInt(slots.size())) : slots.getLast());
  }

  Expr of(Kind kind) {
    return switch (kind) {
      case NUMBER -> integer();
      case LIST -> list();
      case STACK -> oneIn(6) ? apply(Op.STACK_JOIN, stack(), stack()) : stack();
      case ADDRESS, NAME, OTHER -> variable(kind, small());
    };
  }

  Expr small() {
    return number(random.nextInt(-1, 5));
  }

  Expr counter() {
    return variable(Kind.NUMBER, small());
  }

  Expr condition() {
    return switch (random.nextInt(12)) {
      case 0 -> apply(Op.NOT, condition());
      case 1, 2 -> apply(oneOf(Op.AND, Op.OR), condition(), condition());
      case 3 -> new Expr.Matches(Position.NONE, counter(), Pattern.Type.INT);
      case 4 -> apply(Op.LESS, apply(Op.DIVIDE, number(6), counter()), small());
      case 7 -> apply(oneOf(Op.EQUAL, Op.NOT_EQUAL), list(), apply(Op.LIST));
      case 5, 6 -> apply(comparison(), integer(), integer());
      default -> apply(comparison(), counter(), number(random.nextInt(2)));
    };
  }

  Op comparison() {
    return oneOf(
        Op.LESS, Op.LESS_OR_EQUAL, Op.GREATER, Op.GREATER_OR_EQUAL, Op.EQUAL, Op.NOT_EQUAL);
  }

  private Expr stack() {
    return variable(Kind.STACK, apply(Op.STACK_EMPTY));
  }

  private Expr integer() {
    return switch (random.nextInt(16)) {
      case 0, 1 -> small();
      case 2, 3, 4 -> apply(Op.SUBTRACT, counter(), number(random.nextInt(1, 3)));
      case 5, 6 -> apply(oneOf(Op.ADD, Op.SUBTRACT), integer(), integer());
      case 7 -> apply(Op.LENGTH, list());
      case 8 -> apply(oneOf(Op.MULTIPLY, Op.REMAINDER), integer(), number(random.nextInt(1, 4)));
      case 9 -> oneIn(2) ? text(oneOf("", "a")) : apply(Op.STACK_COUNT, stack());
      default -> counter();
    };
  }

  private Expr list() {
    return switch (random.nextInt(10)) {
      case 0 -> apply(Op.LIST, small(), of(Kind.OTHER));
      case 1, 2 -> apply(Op.CONCAT, list(), list());
      case 3 -> apply(Op.TAKE, list(), small());
      case 4 ->
          apply(Op.TO_LIST, apply(oneOf(Op.INSERT, Op.DELETE), apply(Op.TO_SET, list()), small()));
      case 5 -> apply(Op.SLICE, list(), small(), number(9));
      default -> variable(Kind.LIST, apply(Op.LIST, small()));
    };
  }
}

package tollgate.kernel;

import java.util.List;

/**
 * An expression. Names and processes are the same values, so {@code @P} and {@code *x} in an
 * expression need no term. A value past the {@link Limits} is a fault.
 */
public sealed interface Expr extends Node {
  /** The value in a slot, for nothing. It moves a stack, except under {@link Op#STACK_COUNT}. */
  record Var(int slot) implements Expr {}

  /** A literal, for nothing. */
  record Const(Data value) implements Expr {}

  /** A primitive, for {@link Steps#primitive}. A method's receiver is the first operand. */
  record Apply(int at, Op op, List<Expr> operands) implements Expr {}

  /** Whether a value matches a pattern that binds nothing: {@link Steps#BRANCH}. */
  record Matches(int at, Expr target, Pattern pattern) implements Expr {}

  /**
   * A process as a value, which {@link Proc.Eval} can run with {@code cost} in hand: {@link
   * Steps#QUOTE}. It captures no stack.
   *
   * <p>Equality, patterns and printing see a multiset of parts, read off the body's {@code |}. A
   * send whose channel and arguments are all variables or constants is a message with those values.
   * An {@code Eval} of a variable or constant gives that value's parts, so {@code 7 | 8} has two.
   * Any other process is one opaque part, known by its code and the values it captures.
   *
   * <p>A quote with no parts is Nil, and one whose only part is data is that data, so the checker
   * knows nothing of a quote's size.
   */
  record Quote(int at, long cost, Body body) implements Expr {}
}

package tollgate.kernel;

import java.math.BigInteger;

/**
 * A number that is worked out from a deployment's arguments when it is priced, such as {@code price
 * * tonnes}. The program gets it as one more input, so a draw or a cost that is linear in the
 * inputs need not be linear in the arguments. Arguments that make one fail are refused.
 */
public sealed interface Formula
    permits Formula.Input, Formula.Literal, Formula.Start, Formula.Binary, Header.Amount.Sum {
  /** The {@link Data#size} of a parameter, or the value of an earlier formula. */
  record Input(int index) implements Formula {}

  record Literal(long value) implements Formula {}

  /** The time in ms from which the deployment is valid. None of its code runs before then. */
  record Start() implements Formula {}

  record Binary(Operator operator, Formula left, Formula right) implements Formula {}

  /** Their order is their encoding. */
  enum Operator {
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE,
    REMAINDER,
    MAX,
    /** How many strides of the right operand, which must be positive, cover the left one. */
    TURNS;

    /** As the machine's Ints do it, but that a fault is an {@link ArithmeticException}. */
    public long apply(long a, long b) {
      return switch (this) {
        case ADD -> Math.addExact(a, b);
        case SUBTRACT -> Math.subtractExact(a, b);
        case MULTIPLY -> Math.multiplyExact(a, b);
        case DIVIDE -> Math.divideExact(a, b);
        case REMAINDER -> a % b;
        case MAX -> Math.max(a, b);
        case TURNS -> a <= 0 ? 0 : Math.ceilDiv(a, Math.max(b, 0));
      };
    }

    /** As a service does it. */
    public BigInteger apply(BigInteger a, BigInteger b) {
      return switch (this) {
        case ADD -> a.add(b);
        case SUBTRACT -> a.subtract(b);
        case MULTIPLY -> a.multiply(b);
        case DIVIDE -> a.divide(b);
        case REMAINDER -> a.remainder(b);
        case MAX -> a.max(b);
        case TURNS -> BigInteger.valueOf(apply(a.longValueExact(), b.longValueExact()));
      };
    }
  }

  default int nodes() {
    return this instanceof Binary binary ? 1 + binary.left().nodes() + binary.right().nodes() : 1;
  }
}

package tollgate.compiler;

import static java.math.BigInteger.ONE;
import static java.math.BigInteger.ZERO;

import java.math.BigInteger;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.ServiceLimits;
import tollgate.kernel.service.Type.Kind;

/**
 * The least and the most that a number can be, by interval arithmetic.
 *
 * <p>Intervals alone would say that {@code n += 1} can overflow a Wide. So a number may also be a
 * <b>tally</b>: one that a cell, a row, a {@code var} or a private parameter held, changed since
 * only by adding small numbers or by what cannot enlarge it. If a service keeps nothing but tallies
 * and small numbers, each step adds at most 2^190 to the largest, and no ledger takes 2^64 steps.
 * Then no tally overflows.
 */
record Range(BigInteger least, BigInteger most, boolean isTally) {
  /** A product of three numbers of 64 bits is within it. */
  private static final Range SMALL = new Range(ONE.shiftLeft(190).negate(), ONE.shiftLeft(190));

  private static final Range NONE = of(0, 0);
  private static final Range NAT = of(0, Long.MAX_VALUE);
  private static final Range INT = of(Long.MIN_VALUE, Long.MAX_VALUE);
  private static final BigInteger WIDE_END = ONE.shiftLeft(ServiceLimits.NUMBER_BITS - 1);
  private static final Range WIDE = new Range(WIDE_END.negate(), WIDE_END.subtract(ONE));

  Range(BigInteger least, BigInteger most) {
    this(least, most, false);
  }

  static Range of(long least, long most) {
    return new Range(BigInteger.valueOf(least), BigInteger.valueOf(most));
  }

  static Range of(BigInteger number) {
    return new Range(number, number);
  }

  /** What is no number counts as 0. */
  static Range of(Kind kind) {
    return switch (kind) {
      case NAT -> NAT;
      case INT -> INT;
      case WIDE -> WIDE;
      default -> NONE;
    };
  }

  boolean contains(Range other) {
    return least.compareTo(other.least) <= 0 && most.compareTo(other.most) >= 0;
  }

  Range union(Range other) {
    return new Range(least.min(other.least), most.max(other.most), isTame() && other.isTame());
  }

  /** Whether it may be kept where tallies are. */
  boolean isTame() {
    return isTally || SMALL.contains(this);
  }

  Range asTally() {
    return new Range(least, most, true);
  }

  /** Whether an operation can give over 256 bits, for all that intervals tell. */
  boolean mayOverflow(Primitive op, Range right) {
    return !WIDE.contains(exact(op, right));
  }

  /** Of the results that an operation gives when it does not fail. */
  Range apply(Primitive op, Range right) {
    Range exact = exact(op, right);
    boolean staysTally =
        switch (op) {
          case ADD, SUBTRACT ->
              (isTame() && SMALL.contains(right)) || (SMALL.contains(this) && right.isTame());
          case MIN, MAX -> isTame() && right.isTame();
          case DIVIDE, REMAINDER -> isTame();
          default -> false;
        };
    return new Range(WIDE.clamp(exact.least), WIDE.clamp(exact.most), staysTally);
  }

  private Range exact(Primitive op, Range right) {
    return switch (op) {
      case ADD -> corners(BigInteger::add, right.ends());
      case SUBTRACT -> corners(BigInteger::subtract, right.ends());
      case MULTIPLY -> corners(BigInteger::multiply, right.ends());
      case MIN -> corners(BigInteger::min, right.ends());
      case MAX -> corners(BigInteger::max, right.ends());
      case DIVIDE -> corners(BigInteger::divide, right.divisors());
      case REMAINDER -> remainder(right);
      default -> throw new IllegalArgumentException(op + " is no operation on two numbers");
    };
  }

  private Range corners(BinaryOperator<BigInteger> op, Stream<BigInteger> rights) {
    return rights
        .flatMap(right -> ends().map(left -> of(op.apply(left, right))))
        .reduce(Range::union)
        .orElse(NONE);
  }

  private Range remainder(Range divisor) {
    BigInteger largest = divisor.least.abs().max(divisor.most.abs()).subtract(ONE).max(ZERO);
    return new Range(least.min(ZERO).max(largest.negate()), most.max(ZERO).min(largest));
  }

  private Stream<BigInteger> ends() {
    return Stream.of(least, most);
  }

  /** The ends of its parts on each side of 0. */
  private Stream<BigInteger> divisors() {
    return Stream.of(least, ONE.negate(), ONE, most)
        .filter(it -> it.signum() != 0 && contains(of(it)));
  }

  private BigInteger clamp(BigInteger number) {
    return number.max(least).min(most);
  }
}

package tollgate.runtime.value;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.ServiceLimits;

/** Exact arithmetic to 256 signed bits, on longs where they are enough. */
final class Arithmetic {
  private Arithmetic() {}

  /** Null if the result is too wide, or the divisor is 0. */
  static @Nullable Value apply(Primitive op, Value left, Value right) {
    boolean divides = op == Primitive.DIVIDE || op == Primitive.REMAINDER;
    if (divides && right instanceof Value.Int(long divisor) && divisor == 0) {
      return null;
    }
    Value narrow =
        left instanceof Value.Int(long a) && right instanceof Value.Int(long b)
            ? narrow(op, a, b)
            : null;
    return narrow != null ? narrow : wide(op, widen(left), widen(right));
  }

  static BigInteger widen(Value number) {
    return number instanceof Value.Int(long value)
        ? BigInteger.valueOf(value)
        : ((Value.Wide) number).value();
  }

  /** Null if the result may not fit a long. */
  private static @Nullable Value narrow(Primitive op, long a, long b) {
    return switch (op) {
      case ADD -> intIf(((a ^ (a + b)) & (b ^ (a + b))) >= 0, a + b);
      case SUBTRACT -> intIf(((a ^ b) & (a ^ (a - b))) >= 0, a - b);
      case MULTIPLY -> intIf(Math.multiplyHigh(a, b) == (a * b) >> (Long.SIZE - 1), a * b);
      case DIVIDE -> intIf(a != Long.MIN_VALUE, a / b);
      default -> new Value.Int(a % b);
    };
  }

  private static @Nullable Value intIf(boolean isExact, long number) {
    return isExact ? new Value.Int(number) : null;
  }

  private static @Nullable Value wide(Primitive op, BigInteger a, BigInteger b) {
    BigInteger result =
        switch (op) {
          case ADD -> a.add(b);
          case SUBTRACT -> a.subtract(b);
          case MULTIPLY -> a.multiply(b);
          case DIVIDE -> a.divide(b);
          default -> a.remainder(b);
        };
    return result.bitLength() < ServiceLimits.NUMBER_BITS ? Value.of(result) : null;
  }
}

package tollgate.prover.check;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * A constant plus multiples of some unknown amounts.
 *
 * @param factors by the number that {@link Tallies} gave each amount. None is 0
 */
record Tally(BigInteger constant, Map<Integer, BigInteger> factors) {
  static final Tally ZERO = of(0);

  static Tally of(long constant) {
    return new Tally(BigInteger.valueOf(constant), Map.of());
  }

  static Tally ofUnknown(int number) {
    return new Tally(BigInteger.ZERO, Map.of(number, BigInteger.ONE));
  }

  Tally plus(Tally other) {
    return plus(other, BigInteger.ONE);
  }

  Tally plus(Tally other, BigInteger times) {
    Map<Integer, BigInteger> all = new HashMap<>(factors);
    other.factors.forEach((it, factor) -> all.merge(it, factor.multiply(times), BigInteger::add));
    all.values().removeIf(it -> it.signum() == 0);
    return new Tally(constant.add(other.constant.multiply(times)), all);
  }

  boolean isAnInt() {
    return factors.isEmpty() && constant.bitLength() < Long.SIZE;
  }

  /** No part of the result is less than its exact quotient. */
  Tally dividedUpwards(BigInteger divisor) {
    UnaryOperator<BigInteger> part = it -> it.add(divisor).subtract(BigInteger.ONE).divide(divisor);
    Map<Integer, BigInteger> all = new HashMap<>(factors);
    all.replaceAll((_, it) -> part.apply(it));
    return ZERO.plus(new Tally(part.apply(constant), all));
  }

  Tally minus(Tally other) {
    return plus(other, BigInteger.ONE.negate());
  }
}

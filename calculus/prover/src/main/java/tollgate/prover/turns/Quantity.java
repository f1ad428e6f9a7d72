package tollgate.prover.turns;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Formula;
import tollgate.kernel.Formula.Operator;

/** A constant plus multiples of atoms. Arithmetic that overflows throws. */
record Quantity(long constant, Map<Atom, Long> terms) {
  static final Quantity ZERO = of(0);
  static final Quantity START = of(new Formula.Start());

  static Quantity of(long constant) {
    return new Quantity(constant, Map.of());
  }

  static Quantity of(Atom atom) {
    return new Quantity(0, Map.of(atom, 1L));
  }

  static Quantity of(Formula formula) {
    return formula instanceof Formula.Literal(long value) ? of(value) : of(new Atom.Fixed(formula));
  }

  Quantity plus(long times, Quantity other) {
    Map<Atom, Long> sum = new LinkedHashMap<>(terms);
    other.terms.forEach((atom, k) -> sum.merge(atom, Math.multiplyExact(times, k), Math::addExact));
    sum.values().removeIf(k -> k == 0);
    return new Quantity(Math.addExact(constant, Math.multiplyExact(times, other.constant)), sum);
  }

  Quantity plus(long more) {
    return plus(1, of(more));
  }

  Quantity minus(Quantity other) {
    return plus(-1, other);
  }

  long coefficient(Atom atom) {
    return terms.getOrDefault(atom, 0L);
  }

  boolean isConstant() {
    return terms.isEmpty();
  }

  /** Whether it is known at acceptance. */
  boolean isFixed() {
    return terms.keySet().stream().allMatch(Atom.Fixed.class::isInstance);
  }

  /** Whether the checker can follow it as it is written: it only adds and takes away variables. */
  boolean isPlain() {
    return terms.size() <= 2
        && terms.values().stream().allMatch(k -> Math.abs(k) == 1)
        && terms.keySet().stream()
            .allMatch(it -> it instanceof Atom.Field || it instanceof Atom.Fixed(Formula.Input _));
  }

  /** With each atom replaced, or null if one has no replacement. */
  @Nullable Quantity with(Function<Atom, @Nullable Quantity> replacement) {
    Quantity result = of(constant);
    for (Map.Entry<Atom, Long> term : terms.entrySet()) {
      Quantity value = replacement.apply(term.getKey());
      if (value == null) {
        return null;
      }
      result = result.plus(term.getValue(), value);
    }
    return result;
  }

  /** A lower bound that mentions no clock but this one, or null. */
  @Nullable Quantity least(Atom.@Nullable Clock kept) {
    for (Map.Entry<Atom, Long> term : terms.entrySet()) {
      if (term.getKey() instanceof Atom.Clock clock && !clock.equals(kept) && term.getValue() > 0) {
        return plus(term.getValue(), clock.earliest.minus(of(clock))).least(kept);
      }
    }
    return terms.keySet().stream().anyMatch(it -> it instanceof Atom.Clock && !it.equals(kept))
        ? null
        : this;
  }

  /** An upper bound, likewise. */
  @Nullable Quantity most(Atom.@Nullable Clock kept) {
    Quantity least = ZERO.minus(this).least(kept);
    return least == null ? null : ZERO.minus(least);
  }

  /** The formula for a fixed quantity. It adds before it takes away, as one would write it. */
  Formula formula() {
    List<Map.Entry<Atom, Long>> ordered = new ArrayList<>(terms.entrySet());
    ordered.sort(Comparator.comparing(term -> term.getValue() < 0));
    boolean startsWithConstant = ordered.isEmpty() || ordered.getFirst().getValue() < 0;
    Formula sum = startsWithConstant ? new Formula.Literal(constant) : null;
    for (Map.Entry<Atom, Long> term : ordered) {
      Formula part = ((Atom.Fixed) term.getKey()).formula();
      long times = Math.absExact(term.getValue());
      part =
          times == 1
              ? part
              : new Formula.Binary(Operator.MULTIPLY, new Formula.Literal(times), part);
      sum = sum == null ? part : new Formula.Binary(sign(term.getValue()), sum, part);
    }
    Objects.requireNonNull(sum);
    return startsWithConstant || constant == 0
        ? sum
        : new Formula.Binary(sign(constant), sum, new Formula.Literal(Math.absExact(constant)));
  }

  private static Operator sign(long number) {
    return number < 0 ? Operator.SUBTRACT : Operator.ADD;
  }
}

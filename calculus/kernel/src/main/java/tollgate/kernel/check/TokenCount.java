package tollgate.kernel.check;

import static java.lang.Math.addExact;
import static java.lang.Math.multiplyExact;
import static java.lang.Math.subtractExact;
import static tollgate.kernel.Measure.NONE;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Limits;
import tollgate.kernel.Linear;
import tollgate.kernel.Measure;
import tollgate.kernel.check.Refusal.Cause;

/**
 * The tokens of one body: what it has in hand, and what the path being checked needs. A need is a
 * vector: the activation's own steps, the constant, then a coefficient for each measure in hand.
 * There are few measures, so a branch costs the checker a bounded amount however many variables are
 * live.
 */
final class TokenCount {
  private static final int OWN = 0;
  private static final int CONSTANT = 1;
  private static final int TERMS = 2;
  private static final long NO_FLOOR = Long.MIN_VALUE;
  private static final int ABSENT = -1;

  private final Measure[] measures = new Measure[Limits.MEASURES_MAX];

  /** For each measure, the place of the one that it is multiplied by, if any. */
  private final int[] factors = new int[Limits.MEASURES_MAX];

  private final long[] hand = new long[TERMS + Limits.MEASURES_MAX];
  private int count;

  private long[] need = new long[TERMS + Limits.MEASURES_MAX];

  /** For each measure, a lower bound on {@code high - low}. Forks share it, so it is replaced. */
  private long[] floors = new long[Limits.MEASURES_MAX];

  /** Starts a body with nothing in hand. */
  void clear() {
    count = 0;
    hand[CONSTANT] = 0;
    need = new long[TERMS + Limits.MEASURES_MAX];
  }

  /** Puts a form in hand. Its variables are these values, the body's inputs from {@code first}. */
  void receive(Linear form, Known[] values, int first) {
    hand[CONSTANT] = addExact(hand[CONSTANT], form.constant());
    for (int t = 0; t < form.terms().size(); t++) {
      Linear.Term term = form.terms().get(t);
      Measure times = term.measure().times();
      int factor = times == null ? ABSENT : hold(times, ABSENT, values, first);
      int i = hold(term.measure(), factor, values, first);
      hand[TERMS + i] = addExact(hand[TERMS + i], term.coefficient());
    }
  }

  /** The place of a measure in hand, which has the coefficient 0 if it is new. */
  private int hold(Measure m, int factor, Known[] values, int first) {
    int high = m.high() == NONE ? NONE : first + m.high();
    int low = m.low() == NONE ? NONE : first + m.low();
    int known = find(high, low, factor);
    if (known != ABSENT && measures[known].offset() == m.offset()) {
      return known;
    }
    Refuse.unless(count < Limits.MEASURES_MAX, Cause.LIMIT, "a hand has too many measures");
    long floor = m.natural() ? Math.negateExact(m.offset()) : NO_FLOOR;
    boolean isNatural = low == NONE && values[m.high()].isNeverNegative();
    floors[count] = isNatural ? Math.max(floor, 0) : floor;
    hand[TERMS + count] = 0;
    factors[count] = factor;
    measures[count] = new Measure(high, low, m.offset(), m.natural());
    return count++;
  }

  /** Steps that this activation takes itself. */
  void step(long steps) {
    need[OWN] = addExact(need[OWN], steps);
    pay(steps);
  }

  /** Tokens that leave the hand for later activations. */
  void pay(long tokens) {
    need[CONSTANT] = addExact(need[CONSTANT], tokens);
  }

  /** A toll or a reserve, at the sizes of these values. */
  void pay(Linear form, IntFunction<Known> values) {
    pay(form.constant());
    for (int t = 0; t < form.terms().size(); t++) {
      Linear.Term term = form.terms().get(t);
      Measure m = term.measure();
      Measure times = m.times();
      boolean paid =
          times == null
              ? pay(term.coefficient(), m, ABSENT, values)
              : payProduct(term, bound(times, values), times.offset(), values)
                  || payProduct(term, boundByLimit(times, values), times.offset(), values);
      Refuse.unless(
          paid, Cause.UNKNOWN_SIZE, "a cost depends on a size that nothing in hand pays for");
    }
  }

  /** A product's factor is charged as a constant, or as one measure in hand that is no less. */
  private boolean payProduct(
      Linear.Term term, @Nullable Size times, long shift, IntFunction<Known> values) {
    if (times == null || times.extra() != NONE) {
      return false;
    }
    long offset = addExact(times.offset(), shift);
    if (times.isConstant()) {
      return pay(
          multiplyExact(term.coefficient(), Math.max(0, offset)), term.measure(), ABSENT, values);
    }
    int factor = find(times.plus(), times.minus(), ABSENT);
    return factor != ABSENT
        && offset <= measures[factor].offset()
        && pay(term.coefficient(), term.measure(), factor, values);
  }

  private boolean pay(long rate, Measure m, int factor, IntFunction<Known> values) {
    return pay(rate, bound(m, values), m.offset(), factor)
        || pay(rate, boundByLimit(m, values), m.offset(), factor);
  }

  /** A bound on a measure's {@code high - low}. */
  private static @Nullable Size bound(Measure m, IntFunction<Known> values) {
    return Size.difference(size(m.high(), values), size(m.low(), values));
  }

  /** The same from the limit on a collection's length, if {@code high} is one. */
  private static @Nullable Size boundByLimit(Measure m, IntFunction<Known> values) {
    boolean isLimited = m.high() != NONE && values.apply(m.high()).isCollection();
    return isLimited ? Size.difference(Size.ITEMS_MAX, size(m.low(), values)) : null;
  }

  private static @Nullable Size size(int variable, IntFunction<Known> values) {
    return variable == NONE ? Size.ZERO : values.apply(variable).size();
  }

  /**
   * Pays for {@code max(0, bound + shift)} times a factor, if the bound's variables are measures in
   * hand with that factor. With {@code m} their sum, it is at most {@code m + max(rest, -least)}:
   * {@code rest} is the constant left over, and {@code least} is what {@code m} is known to reach.
   */
  private boolean pay(long rate, @Nullable Size bound, long shift, int factor) {
    if (bound == null) {
      return false;
    }
    int first = find(bound.plus(), bound.minus(), factor);
    int second = find(bound.extra(), NONE, factor);
    if ((first == ABSENT && !bound.isConstant()) || (second == ABSENT && bound.extra() != NONE)) {
      return false;
    }
    long rest = addExact(bound.offset(), shift);
    long least = 0;
    for (int i : new int[] {first, second}) {
      if (i != ABSENT) {
        long offset = measures[i].offset();
        long floor = floors[find(measures[i].high(), measures[i].low())];
        need[TERMS + i] = addExact(need[TERMS + i], rate);
        rest = subtractExact(rest, offset);
        least = addExact(least, floor == NO_FLOOR ? 0 : Math.max(0, addExact(floor, offset)));
      }
    }
    int unit = factor == ABSENT ? CONSTANT : TERMS + factor;
    need[unit] = addExact(need[unit], multiplyExact(rate, Math.max(rest, -least)));
    return true;
  }

  /** The fact that a size is at least 0, or not 0, if it says anything of a measure in hand. */
  @Nullable Fact fact(@Nullable Size size, boolean isNonZero) {
    if (size == null || size.extra() != NONE || (isNonZero && !size.exact())) {
      return null;
    }
    boolean matters =
        find(size.plus(), size.minus()) != ABSENT
            || (isNonZero && find(size.minus(), size.plus()) != ABSENT);
    return matters ? new Fact(size, isNonZero) : null;
  }

  /** Whether a bound is known to be at least 0 here. */
  boolean isNotNegative(Size size) {
    int i = size.extra() == NONE ? find(size.plus(), size.minus()) : ABSENT;
    return i != ABSENT && floors[i] >= -size.offset();
  }

  /** Assumes a fact until the current alternative ends. */
  void assume(@Nullable Fact fact) {
    if (fact != null) {
      Size size = fact.size();
      raise(find(size.plus(), size.minus()), -size.offset(), fact.isNonZero());
      if (fact.isNonZero()) {
        raise(find(size.minus(), size.plus()), size.offset(), true);
      }
    }
  }

  private void raise(int i, long value, boolean isExcluded) {
    if (i != ABSENT && (isExcluded ? floors[i] == value : floors[i] < value)) {
      floors = floors.clone();
      floors[i] = isExcluded ? value + 1 : value;
    }
  }

  private int find(int high, int low, int factor) {
    for (int i = 0; i < count; i++) {
      if (measures[i].high() == high && measures[i].low() == low && factors[i] == factor) {
        return i;
      }
    }
    return ABSENT;
  }

  /** The first measure over two inputs, which keeps the floor for all of them. */
  private int find(int high, int low) {
    for (int i = 0; i < count; i++) {
      if (measures[i].high() == high && measures[i].low() == low) {
        return i;
      }
    }
    return ABSENT;
  }

  long ownSteps() {
    return need[OWN];
  }

  /** Refuses a need that the hand does not cover, term by term. */
  void settle() {
    for (int i = CONSTANT; i < TERMS + count; i++) {
      if (need[i] > hand[i]) {
        String unit = i == CONSTANT ? "" : " for each unit of measure " + (i - TERMS + 1);
        throw new Refused(
            Cause.UNDERFUNDED,
            "this code needs " + need[i] + " tokens" + unit + ", but has " + hand[i] + " in hand");
      }
    }
  }

  /**
   * Alternatives, of which at most one runs. They need the dearest of them in each term, and never
   * less than nothing, since choosing may fault.
   */
  final class Choice {
    private final long[] before = need;
    private final long[] dearest = new long[TERMS + count];
    private final long[] floorsBefore = floors;
    private long[] floorsOfTheRest = floors;

    Choice() {
      need = new long[TERMS + count];
    }

    /** Ends an alternative, after which those that remain may assume a fact. */
    void endAlternative(@Nullable Fact ofTheRest) {
      for (int i = 0; i < dearest.length; i++) {
        dearest[i] = Math.max(dearest[i], need[i]);
        need[i] = 0;
      }
      floors = floorsOfTheRest;
      assume(ofTheRest);
      floorsOfTheRest = floors;
    }

    void close() {
      for (int i = 0; i < dearest.length; i++) {
        before[i] = addExact(before[i], dearest[i]);
      }
      need = before;
      floors = floorsBefore;
    }
  }
}

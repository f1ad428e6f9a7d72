package tollgate.prover.flow;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.DoubleBinaryOperator;
import java.util.function.LongSupplier;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Limits;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Hazards.Hazard;
import tollgate.prover.flow.Origins.Site;

/**
 * Overflows that only a deployment's arguments and its network decide. Each number gets a range: a
 * count of tokens goes up to the supply, the time goes on for a century, and a running total is
 * added to by 2^32 calls. Other deployments' own numbers are the business of the {@link Hazards}.
 */
final class Products {
  static final String ADVICE =
      "Divide first, or keep the other factor small with a test such as `if (now() < end)`.";

  private static final double CENTURY_MS = 100 * 365.25 * 24 * 3600 * 1000;

  /** How long after it is signed a deployment may start. */
  private static final double WINDOW_MS = 30.0 * 24 * 3600 * 1000;

  private static final double CALLS_MAX = 0x1p32;

  private record Range(double low, double high) {
    static final Range ZERO = new Range(0, 0);

    Range or(Range other) {
      return new Range(Math.min(low, other.low), Math.max(high, other.high));
    }

    Range with(Range other, DoubleBinaryOperator op) {
      var corners =
          DoubleStream.of(low, high)
              .flatMap(a -> DoubleStream.of(other.low, other.high).map(b -> op.applyAsDouble(a, b)))
              .summaryStatistics();
      return new Range(corners.getMin(), corners.getMax());
    }

    double size() {
      return Math.max(-low, high);
    }
  }

  private final Flow flow;
  private final Origins origins;
  private final LongSupplier supply;
  private final long nowMs;

  /** While a term is being worked out it counts as 0 there, and is noted if it comes round. */
  private final IdentityHashMap<Expr, Range> ranges = new IdentityHashMap<>();

  private final Set<Expr> metAgain = Collections.newSetFromMap(new IdentityHashMap<>());

  Products(Flow flow, Routes routes, LongSupplier supply, long nowMs) {
    this.flow = flow;
    this.origins = new Origins(flow, routes);
    this.supply = supply;
    this.nowMs = nowMs;
  }

  /** Where a process makes a product that may not fit. */
  Stream<Hazard> of(Proc proc) {
    List<Hazard> found = new ArrayList<>();
    for (Expr part : Terms.parts(proc)) {
      if (part instanceof Expr.Apply product && product.op() == Op.MULTIPLY) {
        ranges.clear();
        metAgain.clear();
        if (madeBy(new Site(product, proc)).size() >= 0x1p63) {
          String how = "enough tokens, calls or time make this product overflow";
          found.add(new Hazard(product.at(), product, how));
        }
      }
    }
    return found.stream();
  }

  private Range untested(Site site) {
    return origins.behind(site).stream().map(this::madeBy).reduce(Range::or).orElse(Range.ZERO);
  }

  private boolean isOfArgumentsAndTimes(Site site) {
    List<Site> terms = origins.beneath(List.of(site), _ -> true);
    return !terms.isEmpty()
        && terms.stream()
            .map(Site::expr)
            .allMatch(
                it ->
                    isKnown(it)
                        || (it instanceof Expr.Apply apply
                            && (apply.op() == Op.NOW || Doubts.ARITHMETIC.contains(apply.op()))));
  }

  private Range rangeOf(Site site) {
    Range range = untested(site);
    boolean isPresent = true;
    for (Nesting.Step step : flow.nesting().around(site.proc())) {
      // The time moves on while a receive waits.
      isPresent &= !(step.around() instanceof Proc.Receive) && step.quote() == null;
      for (Nesting.Fact fact : flow.nesting().facts(step)) {
        if (Numbers.ORDERS.contains(fact.op())) {
          Site left = new Site(fact.left(), step.around());
          Site right = new Site(fact.right(), step.around());
          if (isSame(fact.left(), site.expr(), isPresent) && isOfArgumentsAndTimes(right)) {
            double most = untested(right).high();
            range = new Range(Math.min(range.low(), most), Math.min(range.high(), most));
          } else if (isSame(fact.right(), site.expr(), isPresent) && isOfArgumentsAndTimes(left)) {
            double least = untested(left).low();
            range = new Range(Math.max(range.low(), least), Math.max(range.high(), least));
          }
        }
      }
    }
    return range;
  }

  private boolean isSame(Expr one, Expr other, boolean isPresent) {
    return flow.nesting().isSame(one, other)
        || (isPresent
            && one instanceof Expr.Apply(_, Op op, List<Expr> mine)
            && other instanceof Expr.Apply that
            && op == that.op()
            && (op == Op.NOW || op == Op.HEIGHT || Doubts.ARITHMETIC.contains(op))
            && IntStream.range(0, mine.size())
                .allMatch(i -> isSame(mine.get(i), that.operands().get(i), true)));
  }

  private boolean isKnown(Expr number) {
    return !flow.literals(List.of(number)).isEmpty();
  }

  /** A number whose making is out of sight may be any of its literals, or any total. */
  private Range anyOf(Expr number) {
    return flow.valuesOrLiteral(number).stream()
        .map(
            it ->
                switch (it) {
                  case Value.Constant(Data.Int(long value)) ->
                      new Range((double) value, (double) value);
                  case Value.Computed(Kind kind) when kind.isWithin(Kind.INT) ->
                      new Range(0, totalMax());
                  default -> Range.ZERO;
                })
        .reduce(Range::or)
        .orElse(Range.ZERO);
  }

  private double totalMax() {
    return Math.max((double) supply.getAsLong(), nowMs + CENTURY_MS);
  }

  private Range madeBy(Site site) {
    if (isKnown(site.expr()) || !(site.expr() instanceof Expr.Apply apply)) {
      return anyOf(site.expr());
    }
    Range before = ranges.putIfAbsent(apply, Range.ZERO);
    if (before != null) {
      metAgain.add(apply);
      return before;
    }
    Range range = workOut(apply, site);
    if (metAgain.contains(apply) && (apply.op() == Op.ADD || apply.op() == Op.SUBTRACT)) {
      range = range.or(driftOf(apply, site));
    }
    ranges.put(apply, range);
    return range;
  }

  /** How far a total of tokens, of calls or of time may get. */
  @SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
  private Range driftOf(Expr.Apply total, Site site) {
    boolean isLast = origins.behind(site.operand(1)).stream().anyMatch(it -> it.expr() == total);
    double step = rangeOf(site.operand(isLast ? 0 : 1)).size();
    double most = Math.min(CALLS_MAX * step, totalMax());
    return total.op() == Op.ADD ? new Range(0, most) : new Range(-most, 0);
  }

  private Range workOut(Expr.Apply apply, Site site) {
    return switch (apply.op()) {
      case STACK_COUNT -> new Range(0, (double) supply.getAsLong());
      case NOW -> new Range((double) nowMs, nowMs + (isAtTheStart(site) ? WINDOW_MS : CENTURY_MS));
      case HEIGHT -> new Range(0, CENTURY_MS / 10);
      case LENGTH -> new Range(0, Limits.VALUE_BYTES_MAX);
      case ADD -> both(site, Double::sum);
      case SUBTRACT -> both(site, (a, b) -> a - b);
      case MULTIPLY -> both(site, (a, b) -> a * b);
      case NEGATE -> Range.ZERO.with(rangeOf(site.operand(0)), (a, b) -> a - b);
      case DIVIDE, REMAINDER -> {
        Range whole = rangeOf(site.operand(0));
        Range by = rangeOf(site.operand(1));
        double most = apply.op() == Op.REMAINDER ? by.size() : whole.size() / Math.max(1, by.low());
        yield new Range(whole.low() < 0 || by.low() < 0 ? -most : 0, most);
      }
      default ->
          apply.op() == Op.NTH && flow.mayBe(apply.operands().getFirst(), Kind.BYTES)
              ? new Range(0, 255)
              : anyOf(apply);
    };
  }

  private boolean isAtTheStart(Site site) {
    return flow.nesting().around(site.proc()).stream()
        .noneMatch(it -> it.around() instanceof Proc.Receive || it.quote() != null);
  }

  private Range both(Site site, DoubleBinaryOperator op) {
    return rangeOf(site.operand(0)).with(rangeOf(site.operand(1)), op);
  }
}

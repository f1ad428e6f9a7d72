package tollgate.prover.check;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Limits;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.kernel.Sort;
import tollgate.prover.check.Hazards.Hazard;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Keepers;
import tollgate.prover.flow.Kind;
import tollgate.prover.flow.Numbers;
import tollgate.prover.flow.Origins;
import tollgate.prover.flow.Origins.Site;
import tollgate.prover.flow.Routes;
import tollgate.prover.flow.Triggers;
import tollgate.prover.flow.Value;

/**
 * Overflows that only a deployment's arguments and its network decide. Each number gets a range: a
 * count of tokens goes up to the supply, the time goes on for a century, and a running total moves
 * by the sum of its {@link Increments}, as far as its {@link Backing} lets it. Other deployments'
 * own numbers are the business of the {@link Hazards}.
 */
final class Ranges {
  static final String PRODUCT_ADVICE =
      "Divide first, or keep the other factor small with a test such as `if (now() < end)`. A total of tokens must be in its pot's message, and rise and fall with the pot in every send of it. Or test the total where it grows.";

  static final String SUM_ADVICE =
      "Add only what is new: the count of a payment, if the total is in its pot's message and just what is paid out is taken off again, or `now() - last` with `now()` put in the same message as the next `last`. Or test the total first, as in `if (total < 1000000000000000000)`, or `if (amount <= total)` before taking from it.";

  private static final long CENTURY_MS = 36_525L * 24 * 3600 * 1000;

  /** How long after it is signed a deployment may start. */
  private static final long WINDOW_MS = 30L * 24 * 3600 * 1000;

  /** Each round can only narrow a cycle's ranges, so any number of them is safe. */
  private static final int ROUNDS = 3;

  private final Flow flow;
  private final Routes routes;
  private final Triggers triggers;
  private final Origins origins;
  private final Numbers numbers;
  private final Feedback feedback;
  final Backing backing;
  private final long supply;
  private final long nowMs;

  /** Of each term's result, which may not fit. Nothing is known while it is being worked out. */
  private final IdentityHashMap<Expr, Range> ranges = new IdentityHashMap<>();

  private final IdentityHashMap<Expr, Boolean> ofArgumentsAndTimes = new IdentityHashMap<>();

  private final IdentityHashMap<Expr, Boolean> naturals = new IdentityHashMap<>();

  Ranges(Flow flow, Routes routes, long supply, long nowMs) {
    this.flow = flow;
    this.routes = routes;
    this.triggers = new Triggers(flow, routes, _ -> false);
    this.origins = new Origins(flow, routes);
    this.numbers = new Numbers(flow, origins);
    this.feedback = new Feedback(flow, origins);
    this.backing = new Backing(flow, routes, origins, numbers, supply);
    this.supply = supply;
    this.nowMs = nowMs;
  }

  /** Where a process makes a product that may not fit. */
  Stream<Hazard> productsIn(Proc proc) {
    return overflows(proc, Set.of(Op.MULTIPLY), "product");
  }

  /** The same for sums and differences. */
  Stream<Hazard> sumsIn(Proc proc) {
    return overflows(proc, Set.of(Op.ADD, Op.SUBTRACT, Op.NEGATE), "sum");
  }

  private Stream<Hazard> overflows(Proc proc, Set<Op> ops, String what) {
    String how = "enough tokens, calls or time make this " + what + " overflow";
    return Terms.parts(proc).stream()
        .flatMap(
            it ->
                it instanceof Expr.Apply apply
                        && ops.contains(flow.op(apply))
                        && !resultOf(new Site(apply, proc)).fits()
                    ? Stream.of(new Hazard(apply.at(), apply, how))
                    : Stream.empty());
  }

  BigInteger supply() {
    return BigInteger.valueOf(supply);
  }

  /** The most tokens that pass one place. Those that have left can be paid in again. */
  BigInteger turnover() {
    boolean takesPayments =
        routes.all().stream()
            .anyMatch(
                it ->
                    it.sorts.contains(Sort.Basic.STACK)
                        && !it.listeners.isEmpty()
                        && !routes.isClosed(it));
    return takesPayments ? supply().multiply(Increments.CALLS_MAX) : supply();
  }

  /** Of a value where it is used, after the tests that it passed on each way there. */
  Range of(Site site) {
    return new Range(
            end(site, Range::low, BigInteger::min), end(site, Range::high, BigInteger::max))
        .within(untested(site));
  }

  private BigInteger end(
      Site site, Function<Range, BigInteger> end, BinaryOperator<BigInteger> farther) {
    List<Range> found = new ArrayList<>();
    origins
        .of(
            site,
            it -> {
              Range allowed = allowedAt(it);
              return !end.apply(allowed).equals(end.apply(Range.INTS))
                  && found.add(untested(it).within(allowed));
            })
        .forEach(it -> found.add(untested(it)));
    return found.stream().map(end).reduce(farther).orElse(BigInteger.ZERO);
  }

  private Range untested(Site site) {
    return madeBy(origins.behind(site)).within(backing.of(site));
  }

  private Range madeBy(List<Site> terms) {
    return terms.stream()
        .map(it -> resultOf(it).within(allowedAt(it)))
        .reduce(Range::or)
        .orElse(Range.ZERO);
  }

  private boolean isOfArgumentsAndTimes(Site site) {
    return ofArgumentsAndTimes.computeIfAbsent(site.expr(), _ -> hasNoOtherSource(site));
  }

  private boolean hasNoOtherSource(Site site) {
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

  /** What the tests around a value let through. */
  private Range allowedAt(Site site) {
    Range range = Range.INTS;
    if (site.expr() instanceof Expr.Const) {
      return range;
    }
    boolean isPresent = true;
    for (Nesting.Step step : flow.nesting().around(site.proc())) {
      // The time moves on while a receive waits.
      isPresent &= !step.leavesTheActivation();
      for (Nesting.Fact fact : flow.nesting().facts(step)) {
        if (Numbers.ORDERS.contains(fact.op())) {
          Site left = new Site(fact.left(), step.around());
          Site right = new Site(fact.right(), step.around());
          BigInteger gap = fact.op() == Op.LESS ? BigInteger.ONE : BigInteger.ZERO;
          if (isSame(fact.left(), site.expr(), isPresent) && isOfArgumentsAndTimes(right)) {
            BigInteger most = untested(right).high().subtract(gap);
            range = new Range(Range.UNKNOWN.low(), most).within(range);
          } else if (isSame(fact.right(), site.expr(), isPresent) && isOfArgumentsAndTimes(left)) {
            BigInteger least = untested(left).low().add(gap);
            range = new Range(least, Range.UNKNOWN.high()).within(range);
          } else if (flow.nesting().resolve(fact.right()) instanceof Expr.Apply rest
              && rest.op() == Op.SUBTRACT
              && isSame(rest.operands().getLast(), site.expr(), isPresent)) {
            // As in `period <= now() - last`.
            Site whole = new Site(rest, step.around()).operand(0);
            if (isOfArgumentsAndTimes(whole) && isOfArgumentsAndTimes(left)) {
              BigInteger most = untested(whole).high().subtract(untested(left).low());
              range = new Range(Range.UNKNOWN.low(), most).within(range);
            }
          }
        }
      }
    }
    return range;
  }

  boolean isSame(Expr one, Expr other, boolean isPresent) {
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

  /** A number whose making is out of sight may be any of its literals, a count or a time. */
  private Range anyOf(Expr number) {
    return flow.valuesOrLiteral(number).stream()
        .map(
            it ->
                switch (it) {
                  case Value.Constant(Data.Int(long value)) -> Range.of(value, value);
                  case Value.Computed(Kind kind) when kind.isWithin(Kind.INT) ->
                      Range.of(0, Math.max(supply, nowMs + CENTURY_MS));
                  default -> Range.ZERO;
                })
        .reduce(Range::or)
        .orElse(Range.ZERO);
  }

  private Range resultOf(Site term) {
    if (isKnown(term.expr()) || !(term.expr() instanceof Expr.Apply)) {
      return anyOf(term.expr());
    }
    if (!ranges.containsKey(term.expr())) {
      List<Site> cycle = feedback.cycleOf(term);
      if (cycle.isEmpty()) {
        ranges.put(term.expr(), Range.UNKNOWN);
        ranges.put(term.expr(), workOut(term));
      } else {
        settle(cycle);
      }
    }
    return ranges.getOrDefault(term.expr(), Range.UNKNOWN);
  }

  /** Gives the terms that feed one another a range that holds all their results, and narrows it. */
  private void settle(List<Site> cycle) {
    cycle.forEach(it -> ranges.put(it.expr(), Range.UNKNOWN));
    Range reach = reachOf(cycle);
    cycle.forEach(it -> ranges.put(it.expr(), reach));
    for (int round = 0; round < ROUNDS; round++) {
      cycle.forEach(it -> ranges.put(it.expr(), workOut(it).within(resultOf(it))));
    }
  }

  /** A value enters a cycle from outside, and each term that it passes then moves it by a step. */
  private Range reachOf(List<Site> cycle) {
    Set<Expr> terms = Collections.newSetFromMap(new IdentityHashMap<>());
    cycle.forEach(it -> terms.add(it.expr()));
    boolean isOfOneWalk = !isKept(terms);
    List<Site> starts = new ArrayList<>();
    Range drift = Range.ZERO;
    boolean turnsOver = false;
    for (Site term : cycle) {
      List<Boolean> carries =
          term.operands().stream()
              .map(it -> origins.behind(it).stream().anyMatch(by -> terms.contains(by.expr())))
              .toList();
      Site carried = term.operand(carries.indexOf(true));
      Site other = term.operand(carries.getFirst() ? carries.size() - 1 : 0);
      origins.behind(carried).stream()
          .filter(it -> !terms.contains(it.expr()))
          .forEach(starts::add);
      Op op = ((Expr.Apply) term.expr()).op();
      if (op == Op.NEGATE) {
        turnsOver = true;
      } else if (carries.getFirst() && shrinks(term, op)) {
        starts.add(new Site(new Expr.Const(new Data.Int(0)), term.proc()));
      } else if ((op == Op.ADD || op == Op.SUBTRACT) && carries.contains(false)) {
        Range step = op == Op.ADD ? of(other) : of(other).negated();
        BigInteger all =
            new Increments(flow, routes, origins, this, term, isOfOneWalk).sumOf(other);
        Range moves =
            new Range(
                step.isNatural() ? BigInteger.ZERO : all.negate(),
                step.negated().isNatural() ? BigInteger.ZERO : all);
        boolean isTakenAway = op == Op.SUBTRACT && !carries.getFirst();
        turnsOver |= isTakenAway;
        drift = drift.with(moves, BigInteger::add);
      } else {
        return Range.UNKNOWN;
      }
    }
    Range start = madeBy(starts);
    return turnsOver
        ? start.orNegated().with(drift.orNegated(), BigInteger::add)
        : start.with(drift, BigInteger::add);
  }

  /** Whether a term's result lies between 0 and its first operand. */
  private boolean shrinks(Site term, Op op) {
    return op == Op.REMAINDER
        || (op == Op.DIVIDE && of(term.operand(1)).isNatural())
        || (op == Op.SUBTRACT
            && isNatural(term)
            && (of(term.operand(1)).isNatural() || numbers.isNatural(term.operand(1))));
  }

  /** Whether any of some terms' results may be put in the state, and so outlast a loop. */
  private boolean isKept(Set<Expr> terms) {
    List<Site> kept =
        flow.sends().stream()
            .filter(it -> !routes.of(it).receives().stream().allMatch(Keepers::isContract))
            .filter(it -> triggers.isState(routes.of(it)))
            .flatMap(send -> send.arguments().stream().map(it -> new Site(it, send)))
            .toList();
    return origins.beneath(kept, _ -> true).stream().anyMatch(it -> terms.contains(it.expr()));
  }

  private boolean isNatural(Site site) {
    return naturals.computeIfAbsent(site.expr(), _ -> numbers.isNatural(site));
  }

  boolean isTotal(Site term) {
    return !feedback.cycleOf(term).isEmpty();
  }

  private Range workOut(Site site) {
    Expr.Apply apply = (Expr.Apply) site.expr();
    return switch (apply.op()) {
      case STACK_COUNT -> tokensIn(site.operand(0));
      case NOW -> Range.of(nowMs, nowMs + (isAtTheStart(site) ? WINDOW_MS : CENTURY_MS));
      case HEIGHT -> Range.of(0, CENTURY_MS / 10);
      case LENGTH -> Range.of(0, Limits.VALUE_BYTES_MAX);
      case ADD -> both(site, BigInteger::add);
      case SUBTRACT -> {
        Range range = both(site, BigInteger::subtract);
        yield range.isNatural() || !isNatural(site)
            ? range
            : range.within(new Range(BigInteger.ZERO, Range.UNKNOWN.high()));
      }
      case MULTIPLY -> both(site, BigInteger::multiply);
      case NEGATE -> of(site.operand(0)).negated();
      case DIVIDE, REMAINDER -> {
        Range whole = of(site.operand(0));
        Range by = of(site.operand(1));
        Range range =
            new Range(
                BigInteger.ZERO,
                apply.op() == Op.REMAINDER ? by.size() : whole.size().divide(by.divisor()));
        yield whole.isNatural() && by.isNatural() ? range : range.orNegated();
      }
      default ->
          apply.op() == Op.NTH && flow.mayBe(apply.operands().getFirst(), Kind.BYTES)
              ? Range.of(0, 255)
              : anyOf(apply);
    };
  }

  /** A split's first part has the amount that was asked for. */
  private Range tokensIn(Site stack) {
    Range any = Range.of(0, supply);
    for (Nesting.Step step : flow.nesting().around(stack.proc())) {
      if (step.around() instanceof Proc.Split split
          && step.branch() == 0
          && stack.expr().equals(new Expr.Var(split.slot()))) {
        Site amount = new Site(split.amount(), split);
        return isOfArgumentsAndTimes(amount) ? of(amount).within(any) : any;
      }
    }
    return any;
  }

  private boolean isAtTheStart(Site site) {
    return flow.nesting().around(site.proc()).stream().noneMatch(Nesting.Step::leavesTheActivation);
  }

  private Range both(Site site, BinaryOperator<BigInteger> op) {
    return of(site.operand(0)).with(of(site.operand(1)), op);
  }
}

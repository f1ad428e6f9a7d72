package tollgate.prover.check;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.kernel.Expr;
import tollgate.kernel.Limits;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Numbers;
import tollgate.prover.flow.Origins;
import tollgate.prover.flow.Origins.Site;
import tollgate.prover.flow.Part;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;
import tollgate.prover.flow.Value;

/**
 * What all the steps of one running total come to, whatever their signs. A step counts 2^32 times
 * over, unless it is shown to be new each time: tokens on their way in or out, which come to the
 * {@link Ranges#turnover}, what has been gained since the last time, or an item in one walk.
 */
@SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
final class Increments {
  static final BigInteger CALLS_MAX = BigInteger.TWO.pow(32);

  private static final BigInteger ITEMS_MAX = BigInteger.valueOf(Limits.ITEMS_MAX);

  private final Flow flow;
  private final Nesting nesting;
  private final Routes routes;
  private final Origins origins;
  private final Ranges ranges;
  private final Site total;
  private final boolean isOfOneWalk;

  /** While a value is being followed it counts on every call, so one that comes round does. */
  private final IdentityHashMap<Proc, Map<Expr, BigInteger>> sums = new IdentityHashMap<>();

  private final Map<Integer, Boolean> leaving = new HashMap<>();

  /**
   * For one term.
   *
   * @param isOfOneWalk whether the total starts afresh in each run of a loop
   */
  Increments(
      Flow flow, Routes routes, Origins origins, Ranges ranges, Site total, boolean isOfOneWalk) {
    this.flow = flow;
    this.nesting = flow.nesting();
    this.routes = routes;
    this.origins = origins;
    this.ranges = ranges;
    this.total = total;
    this.isOfOneWalk = isOfOneWalk;
  }

  /** The sum of a number, or of a stack's tokens, over all the times that its process runs. */
  BigInteger sumOf(Site site) {
    Map<Expr, BigInteger> known = sums.computeIfAbsent(site.proc(), _ -> new HashMap<>());
    BigInteger sum = known.get(site.expr());
    if (sum == null) {
      sum = sizeOf(site).multiply(CALLS_MAX);
      known.put(site.expr(), sum);
      sum = Stream.concat(byItsMaking(site).stream(), byTests(site)).reduce(sum, BigInteger::min);
      known.put(site.expr(), sum);
    }
    return sum;
  }

  private BigInteger sizeOf(Site site) {
    return isStack(site) ? ranges.supply() : ranges.of(site).size();
  }

  /** What stands around a process and runs at least as often, the innermost first. */
  private List<Nesting.Step> asOften(Proc proc) {
    List<Nesting.Step> steps = new ArrayList<>();
    for (Nesting.Step step : nesting.around(proc)) {
      if (step.quote() != null) {
        break;
      }
      steps.add(step);
      if (step.around() instanceof Proc.Receive receive && receive.persistent()) {
        break;
      }
    }
    return steps;
  }

  /** A number may be the tokens that a split gave, or have been tested against another. */
  private Stream<BigInteger> byTests(Site site) {
    List<Site> bounds = new ArrayList<>();
    for (Nesting.Step step : asOften(site.proc())) {
      if (step.around() instanceof Proc.Split split
          && step.branch() == 0
          && nesting.isSame(split.amount(), site.expr())) {
        bounds.add(new Site(new Expr.Var(split.slot()), split.enough()));
      }
      for (Nesting.Fact fact : nesting.facts(step)) {
        if (Numbers.ORDERS.contains(fact.op()) && nesting.isSame(fact.left(), site.expr())) {
          bounds.add(new Site(fact.right(), step.around()));
        } else if (fact.op() == Op.EQUAL && nesting.isSame(fact.right(), site.expr())) {
          bounds.add(new Site(fact.left(), step.around()));
        }
      }
    }
    // A caller's own number has no range here, and so bounds nothing.
    return bounds.stream()
        .filter(it -> isStack(it) || (ranges.of(site).isNatural() && !isOthers(it)))
        .map(this::sumOf);
  }

  private boolean isOthers(Site number) {
    return flow.values(number.expr()).stream().anyMatch(Value.Foreign.class::isInstance);
  }

  private boolean isStack(Site site) {
    return site.expr() instanceof Expr.Var(int variable)
        ? routes.isStack(variable)
        : site.expr() instanceof Expr.Apply it
            && (it.op() == Op.STACK_JOIN || it.op() == Op.STACK_REHOME);
  }

  private Optional<BigInteger> byItsMaking(Site site) {
    if (site.expr() instanceof Expr.Var(int variable)) {
      return byItsBinding(variable, site);
    }
    if (!(site.expr() instanceof Expr.Apply apply)) {
      return Optional.empty();
    }
    return switch (apply.op()) {
      case ADD, STACK_JOIN -> Optional.of(sumOf(site.operands()));
      case SUBTRACT -> Optional.of(isAGain(site) ? sizeOf(site) : sumOf(site.operands()));
      case MULTIPLY ->
          Optional.of(
              sumOf(site.operand(0))
                  .multiply(sizeOf(site.operand(1)))
                  .min(sumOf(site.operand(1)).multiply(sizeOf(site.operand(0)))));
      case DIVIDE ->
          Optional.of(sumOf(site.operand(0)).divide(ranges.of(site.operand(1)).divisor()));
      case NEGATE, REMAINDER, STACK_COUNT, STACK_REHOME -> Optional.of(sumOf(site.operand(0)));
      default -> Part.isRead(apply) ? asAnItem(site) : Optional.empty();
    };
  }

  private BigInteger sumOf(List<Site> sites) {
    return sites.stream().map(this::sumOf).reduce(BigInteger.ZERO, BigInteger::add);
  }

  private Optional<BigInteger> byItsBinding(int variable, Site site) {
    for (Nesting.Step step : asOften(site.proc())) {
      Proc binder = step.around();
      if (Terms.bound(binder).contains(variable)) {
        if (isStack(site) && leaves(variable, Terms.children(binder).get(step.branch()))) {
          return Optional.of(ranges.turnover());
        }
        return binder instanceof Proc.Receive receive
            ? asAField(site, receive)
            : Optional.of(sumOf(new Site(Proc.operandsOf(binder).getFirst(), binder)));
      }
      if (Terms.patterns(binder).stream().anyMatch(it -> Terms.binders(it).contains(variable))) {
        return asAnItem(site);
      }
    }
    boolean runsOnce =
        nesting.around(site.proc()).stream().allMatch(it -> it.quote() == null)
            && nesting.takers(site.proc()).stream().noneMatch(Proc.Receive::persistent);
    return runsOnce ? Optional.of(sizeOf(site)) : Optional.empty();
  }

  /** A message is taken once. What others send is new if it is tokens. */
  private Optional<BigInteger> asAField(Site site, Proc.Receive receive) {
    for (Proc.Bind bind : receive.binds()) {
      int field = Terms.fieldOf(site.expr(), bind);
      Route route = routes.of(bind);
      if (field >= 0
          && !bind.peek()
          && route.sends.stream().noneMatch(Proc.Send::persistent)
          && (routes.isClosed(route) || isStack(site))) {
        BigInteger own =
            sumOf(route.sends.stream().map(it -> new Site(it.arguments().get(field), it)).toList());
        return Optional.of(routes.isClosed(route) ? own : own.add(ranges.turnover()));
      }
    }
    return Optional.empty();
  }

  /** A walk meets each item once, and a collection has only so many. */
  private Optional<BigInteger> asAnItem(Site site) {
    if (!isOfOneWalk) {
      return Optional.empty();
    }
    BigInteger all = BigInteger.ZERO;
    for (Site maker : origins.behind(site)) {
      boolean isInSight = !(maker.expr() instanceof Expr.Var) && !Part.isRead(maker.expr());
      BigInteger most =
          isInSight && !ranges.isTotal(maker) ? sumOf(maker) : sizeOf(maker).multiply(ITEMS_MAX);
      all = all.add(ranges.backing.sumOfStored(maker).map(most::min).orElse(most));
    }
    return Optional.of(all.min(sizeOf(site).multiply(ITEMS_MAX)));
  }

  /** Whether the tokens of a stack that some code has never come round within the program. */
  private boolean leaves(int stack, Proc scope) {
    List<Proc> procs = new ArrayList<>();
    Terms.forEachProc(scope, procs::add);
    return procs.stream().flatMap(it -> heirsOf(stack, it)).allMatch(this::leaves);
  }

  private boolean leaves(int stack) {
    Boolean known = leaving.putIfAbsent(stack, false);
    if (known == null) {
      known = leaves(stack, flow.draft().body());
      leaving.put(stack, known);
    }
    return known;
  }

  /** The variables that a process hands a stack's tokens on to. */
  private Stream<Integer> heirsOf(int stack, Proc proc) {
    if (!(proc instanceof Proc.Send send)) {
      return Terms.moves(Proc.operandsOf(proc), stack)
          ? Terms.bound(proc).stream()
          : Stream.empty();
    }
    return IntStream.range(0, send.arguments().size())
        .filter(i -> Terms.moves(List.of(send.arguments().get(i)), stack))
        .boxed()
        .flatMap(i -> routes.of(send).binds().stream().map(it -> it.patterns().get(i)))
        .flatMap(it -> Terms.wholeBinders(it).stream());
  }

  /**
   * Whether it is {@code x - last}, and each message with the new total has x for the next last.
   */
  private boolean isAGain(Site difference) {
    Expr present = nesting.resolve(difference.operand(0).expr());
    List<Site> lasts = origins.behind(difference.operand(1));
    Predicate<Expr> isTotal = it -> it == total.expr();
    // Under another key than the total's, each party would bring a gain of its own.
    Predicate<Expr> isBesideIt =
        it ->
            !isTotal.test(it)
                && !(it instanceof Expr.Apply put
                    && put.op() == Op.PUT
                    && !nesting.mentions(put, isTotal));
    List<Proc.Send> carriers =
        flow.sends().stream()
            .filter(send -> send.arguments().stream().anyMatch(it -> nesting.mentions(it, isTotal)))
            .toList();
    return !carriers.isEmpty()
        && carriers.stream()
            .allMatch(
                send -> {
                  Predicate<Expr> isNextLast =
                      it ->
                          ranges.isSame(it, present, true)
                              && origins.behind(new Site(it, send)).stream()
                                  .allMatch(by -> lasts.stream().anyMatch(by::isSameTerm));
                  return send.arguments().stream()
                      .anyMatch(it -> nesting.mentions(it, isNextLast, isBesideIt));
                });
  }
}

package tollgate.prover.flow;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Limits;
import tollgate.kernel.Op;
import tollgate.kernel.Position;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Origins.Site;

/** What can be shown of a number from the way it was made, and from the tests that it passed. */
public final class Numbers {
  /** A longer chain of reasons is not followed. */
  private static final int DEPTH_MAX = 64;

  private static final int STEPS_MAX = 4096;

  public static final Set<Op> ORDERS = Set.of(Op.LESS, Op.LESS_OR_EQUAL, Op.EQUAL);

  private final Flow flow;
  private final Nesting nesting;
  private final Origins origins;
  private final boolean trustsArguments;
  private final boolean readsArguments;

  /** For 0 and for 1, the terms that one question has assumed to be at least that. */
  private final List<Set<Expr>> assumed = List.of(identitySet(), identitySet());

  private int depth;
  private int steps;

  public Numbers(Flow flow, Origins origins) {
    this(flow, origins, !flow.hasRanges, false);
  }

  /**
   * It trusts what the arguments give, but if it reads them, not where their values say otherwise.
   */
  public static Numbers trusting(Flow flow, Origins origins, boolean readsArguments) {
    return new Numbers(flow, origins, true, readsArguments);
  }

  private Numbers(Flow flow, Origins origins, boolean trustsArguments, boolean readsArguments) {
    this.readsArguments = readsArguments;
    this.trustsArguments = trustsArguments;
    this.flow = flow;
    this.nesting = flow.nesting();
    this.origins = origins;
  }

  public boolean isNatural(Site site) {
    return isAtLeast(site, 0);
  }

  /** The same, where an argument too needs its sort or a test to show that. */
  public boolean isNaturalForAllArguments(Site site) {
    return new Numbers(flow, origins, false, false).isNatural(site);
  }

  public boolean isNotZero(Site site) {
    return isTestedAgainst(site, Op.NOT_EQUAL, new Expr.Const(new Data.Int(0)))
        || isAtLeast(site, 1);
  }

  /** The most that tests let a value's length be, if that is within a limit. Otherwise -1. */
  public long mostLength(Site site, long limit) {
    Expr length = new Expr.Apply(Position.NONE, Op.LENGTH, List.of(site.expr()));
    // A text has no more characters than bytes.
    Expr bytes = new Expr.Apply(Position.NONE, Op.TO_UTF8_BYTES, List.of(site.expr()));
    Expr size = new Expr.Apply(Position.NONE, Op.LENGTH, List.of(bytes));
    return ceiling(site, limit, it -> nesting.isSame(it, length) || nesting.isSame(it, size));
  }

  /**
   * How many of a term's additions its collection can hold at once, or -1 if nothing says. A test
   * keeps the collection short or a set's items few, or the key is fixed. An argument's members
   * count as 0.
   */
  public long mostAdditions(Site adding) {
    Site added = adding.operand(1);
    Op op = flow.op((Expr.Apply) adding.expr());
    long few = op == Op.INSERT ? mostValues(added) : -1;
    // An item that holds a collection might hold this one, and so nest ever deeper.
    boolean isFlat =
        flow.within(adding.operands().stream().skip(1).map(Site::expr).toList()).stream()
                .filter(it -> it instanceof Value.Collection && it.kind() != Kind.TUPLE)
                .count()
            <= (op == Op.CONCAT ? 1 : 0);
    if (isFlat && (op == Op.PUT || op == Op.INSERT) && flow.trust.isFixed(added.expr())) {
      return 1;
    }
    boolean addsAnItem =
        op == Op.INSERT
            || op == Op.PUT
            || (nesting.resolve(added.expr()) instanceof Expr.Apply list && list.op() == Op.LIST);
    long length = addsAnItem && isFlat ? mostLength(adding.operand(0), Limits.ITEMS_MAX) : -1;
    return few >= 0 || length < 0 ? few : length + 1;
  }

  /** Tests may keep a number, or the count of a fixed step in it, from 0 to a small literal. */
  private long mostValues(Site site) {
    Predicate<Expr> isIt = it -> nesting.isSame(it, site.expr());
    if (nesting.facts(site.proc()).stream()
        .anyMatch(
            it ->
                it.op() == Op.CONTAINS && flow.trust.isFixed(it.left()) && isIt.test(it.right()))) {
      return 0;
    }
    long most = ceiling(site, Limits.ITEMS_MAX / 2, isIt.or(it -> countsSteps(it, site)));
    return most >= 0 && isNatural(site) ? most + 1 : -1;
  }

  private long ceiling(Site site, long limit, Predicate<Expr> isTested) {
    long least = -1;
    for (Nesting.Fact fact : nesting.facts(site.proc())) {
      if (ORDERS.contains(fact.op())
          && nesting.resolve(fact.right()) instanceof Expr.Const(Data.Int(long bound))
          && bound <= limit
          && isTested.test(fact.left())) {
        long most = Math.max(0, fact.op() == Op.LESS ? Math.max(bound, 0) - 1 : bound);
        least = least < 0 ? most : Math.min(least, most);
      }
    }
    return least;
  }

  private boolean countsSteps(Expr steps, Site site) {
    return nesting.resolve(steps) instanceof Expr.Apply(int at, Op op, List<Expr> operands)
        && op == Op.DIVIDE
        && nesting.isSame(operands.getFirst(), site.expr())
        && flow.trust.isFixed(operands.getLast())
        && isTestedAgainst(
            new Site(new Expr.Apply(at, Op.REMAINDER, operands), site.proc()),
            Op.EQUAL,
            new Expr.Const(new Data.Int(0)));
  }

  /** Whether a test has shown that one value is less than another, or at most that. */
  public boolean isBelow(Site low, Predicate<Expr> high, boolean mayBeEqual) {
    return nesting.facts(low.proc()).stream()
        .anyMatch(
            it ->
                (it.op() == Op.LESS || (mayBeEqual && it.op() == Op.LESS_OR_EQUAL))
                    && (nesting.isSame(it.left(), low.expr()) || countsAPartOf(low, it.left()))
                    && high.test(it.right()));
  }

  /** Whether a number is the count of a stack that was split off at an amount. */
  private boolean countsAPartOf(Site number, Expr amount) {
    return nesting.resolve(number.expr()) instanceof Expr.Apply count
        && count.op() == Op.STACK_COUNT
        && nesting.around(number.proc()).stream()
            .anyMatch(
                it ->
                    it.around() instanceof Proc.Split split
                        && it.branch() == 0
                        && count.operands().getFirst().equals(new Expr.Var(split.slot()))
                        && nesting.isSame(split.amount(), amount));
  }

  /** Whether a test against a literal has shown that. */
  public boolean isBelow(Site site, long bound) {
    long most = ceiling(site, bound, it -> nesting.isSame(it, site.expr()));
    return most >= 0 && most < bound;
  }

  public boolean isTestedAgainst(Site site, Op op, Expr other) {
    return nesting.facts(site.proc()).stream()
        .anyMatch(
            it ->
                it.op() == op
                    && ((nesting.isSame(it.left(), site.expr())
                            && nesting.isSame(it.right(), other))
                        || (nesting.isSame(it.right(), site.expr())
                            && nesting.isSame(it.left(), other))));
  }

  /** A term that comes round to itself through the state is taken to be so, if all else is. */
  private boolean isAtLeast(Site site, int floor) {
    steps = depth == 0 ? 0 : steps + 1;
    if (depth == DEPTH_MAX || steps > STEPS_MAX) {
      return false;
    }
    depth++;
    boolean holds =
        origins.of(site, it -> isTested(it, floor)).stream().allMatch(it -> isMadeSo(it, floor));
    if (--depth == 0 || !holds) {
      assumed.forEach(Set::clear);
    }
    return holds;
  }

  private boolean isTested(Site site, int floor) {
    if (site.expr() instanceof Expr.Const) {
      return false;
    }
    boolean isNatural = origins.isOfSortNat(site.expr());
    if (isNatural
        && (floor == 0 || isTestedAgainst(site, Op.NOT_EQUAL, new Expr.Const(new Data.Int(0))))) {
      return true;
    }
    for (Nesting.Fact fact : nesting.facts(site.proc())) {
      if (ORDERS.contains(fact.op()) && nesting.isSame(fact.right(), site.expr())) {
        int least = fact.op() == Op.LESS ? floor - 1 : floor;
        if (nesting.resolve(fact.left()) instanceof Expr.Const(Data.Int(long value))
            ? value >= least
            : least <= 0 && origins.isOfSortNat(fact.left())) {
          return true;
        }
      }
    }
    return false;
  }

  /** The author answers for what the arguments alone give. */
  private boolean isMadeSo(Site site, int floor) {
    if (site.expr() instanceof Expr.Const(Data literal)) {
      return !(literal instanceof Data.Int(long value)) || value >= floor;
    }
    if (trustsArguments && origins.isGiven(site)) {
      return !readsArguments
          || flow.literals(List.of(site.expr())).stream()
              .noneMatch(it -> it instanceof Data.Int(long value) && value < floor);
    }
    if (assumed.get(floor).contains(site.expr())) {
      return true;
    }
    if (!(site.expr() instanceof Expr.Apply apply)) {
      return false;
    }
    assumed.get(floor).add(apply);
    return switch (apply.op()) {
      case NOW, HEIGHT -> true;
      case ADD ->
          (isAtLeast(site.operand(1), floor) && isNatural(site.operand(0)))
              || (floor > 0 && isNatural(site.operand(1)) && isAtLeast(site.operand(0), floor));
      case MULTIPLY -> isAtLeast(site.operand(0), floor) && isAtLeast(site.operand(1), floor);
      case DIVIDE, REMAINDER ->
          floor == 0 && isNatural(site.operand(0)) && isNatural(site.operand(1));
      case SUBTRACT -> leavesAtLeast(site.operand(0), site.operand(1), floor);
      case GET, GET_OR_ELSE -> {
        Lookups.Found found = Lookups.of(flow, origins, site);
        yield (apply.op() == Op.GET || isAtLeast(site.operand(2), floor))
            && (trustsArguments ? found.isComplete() : found.isAllSeen())
            && found.values().stream().allMatch(it -> isAtLeast(it, floor));
      }
      default -> false;
    };
  }

  private boolean leavesAtLeast(Site whole, Site part, int floor) {
    Expr taken = nesting.resolve(part.expr());
    boolean isFraction =
        taken instanceof Expr.Apply(_, Op op, List<Expr> operands)
            && op == Op.DIVIDE
            && (isShareOf(whole.expr(), operands.getFirst(), operands.getLast())
                || (nesting.isSame(operands.getFirst(), whole.expr())
                    && isAtLeast(new Site(operands.getLast(), part.proc()), 1)));
    // Time does not go back between a test and the code under it.
    Predicate<Expr> isWhole =
        it ->
            nesting.isSame(it, whole.expr()) || (isNow(nesting.resolve(it)) && isNow(whole.expr()));
    return isBelow(part, isWhole, floor == 0)
        || (isNow(part.expr()) && isAhead(whole, floor == 0))
        || (floor == 0 && isFraction && isNatural(whole))
        || (floor == 0 && taken.equals(new Expr.Const(new Data.Int(1))) && isAtLeast(whole, 1));
  }

  /** Whether a test in its own activation has found a time still to come. */
  @SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
  private boolean isAhead(Site time, boolean mayBeEqual) {
    return nesting.around(time.proc()).stream()
        .takeWhile(it -> !it.leavesTheActivation())
        // A named condition may have been worked out earlier.
        .filter(it -> it.around() instanceof Proc.If)
        .flatMap(
            step ->
                nesting.facts(step).stream()
                    .filter(
                        it ->
                            Terms.parts(step.around()).stream()
                                .anyMatch(part -> part == it.left())))
        .anyMatch(
            it ->
                (it.op() == Op.LESS || (mayBeEqual && it.op() == Op.LESS_OR_EQUAL))
                    && isNow(it.left())
                    && nesting.isSame(it.right(), time.expr()));
  }

  /** Whether it is {@code whole * a / b}, for literals with {@code a <= b}. */
  private boolean isShareOf(Expr whole, Expr product, Expr divisor) {
    return nesting.resolve(product) instanceof Expr.Apply(_, Op op, List<Expr> factors)
        && op == Op.MULTIPLY
        && nesting.isSame(factors.getFirst(), whole)
        && nesting.resolve(factors.getLast()) instanceof Expr.Const(Data.Int(long parts))
        && nesting.resolve(divisor) instanceof Expr.Const(Data.Int(long all))
        && all > 0
        && parts <= all;
  }

  private static boolean isNow(Expr expr) {
    return expr instanceof Expr.Apply it && it.op() == Op.NOW;
  }

  private static Set<Expr> identitySet() {
    return Collections.newSetFromMap(new IdentityHashMap<>());
  }
}

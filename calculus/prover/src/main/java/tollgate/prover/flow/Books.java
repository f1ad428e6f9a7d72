package tollgate.prover.flow;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Origins.Site;

/**
 * What the entries of a map beside a pool say of their parties' tokens.
 *
 * <p>The machine leaves a party as many tokens as its entry says, so no entry may say more than the
 * party has. A payout within such an entry touches no one else's tokens. One that may be more takes
 * what the other entries leave spare, and the machine reads each of those as a number of tokens.
 */
public final class Books {
  /**
   * A {@code set} or a {@code delete} that goes with a payment into the pool, or with a split of
   * it.
   */
  record Write(Site put, @Nullable Expr paidIn, Proc.@Nullable Split paidOut) {
    Expr entry() {
      List<Expr> operands = ((Expr.Apply) put.expr()).operands();
      return operands.size() > 2 ? operands.getLast() : ZERO;
    }
  }

  /** A number in a look-up's result: one column of a tuple, or the {@link #WHOLE}. */
  record Balance(Expr.Apply lookUp, int column) {}

  static final int WHOLE = -1;

  private static final Expr ZERO = new Expr.Const(new Data.Int(0));

  private record Column(Expr tuple, int index) {}

  private record Scaled(Expr base, double factor) {}

  /** A sum, as what is added and what is taken away. */
  private record Sum(List<Expr> added, List<Expr> taken) {}

  private final Flow flow;
  private final Nesting nesting;
  private final Numbers numbers;
  private final Map<Expr, Column> columns = new HashMap<>();

  public Books(Flow flow, Routes routes) {
    this.flow = flow;
    this.nesting = flow.nesting();
    this.numbers = new Numbers(flow, new Origins(flow, routes));
    for (Proc proc : flow.procs) {
      if (proc instanceof Proc.Match match) {
        match.cases().forEach(it -> noteColumns(it.pattern(), match.target()));
      }
    }
  }

  private void noteColumns(Pattern pattern, Expr tuple) {
    if (pattern instanceof Pattern.Compound compound && compound.form() == Pattern.Form.TUPLE) {
      for (int i = 0; i < compound.items().size(); i++) {
        for (int variable : Terms.wholeBinders(compound.items().get(i))) {
          columns.put(new Expr.Var(variable), new Column(tuple, i));
        }
      }
    }
  }

  /** The balances that a split's amount is known not to exceed. */
  Set<Balance> covering(Proc.Split split) {
    return ceilings(split).stream()
        .flatMap(it -> balancesIn(it).stream())
        .collect(Collectors.toUnmodifiableSet());
  }

  /** False if a split's amount is known not to exceed its stack's count. */
  public boolean mayRunShort(Proc.Split split) {
    return ceilings(split).stream()
        .map(this::scaled)
        .noneMatch(it -> it.factor() <= 1 && counts(it.base(), nesting.resolve(split.stack())));
  }

  private List<Expr> ceilings(Proc.Split split) {
    List<Expr> ceilings = new ArrayList<>(List.of(split.amount()));
    for (Nesting.Fact fact : nesting.facts(split)) {
      if (Numbers.ORDERS.contains(fact.op()) && nesting.isSame(fact.left(), split.amount())) {
        ceilings.add(fact.right());
      }
    }
    return ceilings;
  }

  /** Whether an amount is a balance, or a literal multiple of one, with something added. */
  boolean growsFromBalance(Expr amount) {
    return sumOf(amount).added().stream().anyMatch(it -> !balancesIn(scaled(it).base()).isEmpty());
  }

  /** Whether it keeps a column at or below the tokens that its party has in the pool. */
  boolean neverOverstates(Write write, int column) {
    Expr entry = columnOf(write.entry(), column);
    if (entry == null || isAtMostZero(entry)) {
      return entry != null;
    }
    Sum sum = sumOf(entry);
    List<Expr> added = new ArrayList<>(sum.added());
    List<Expr> taken = new ArrayList<>(sum.taken());
    removeOne(added, it -> isOld(it, write, column));
    removeOne(added, it -> shareOfPayment(it, write) <= 1);
    Proc.Split paidOut = write.paidOut();
    return added.isEmpty()
        && (paidOut == null || removeOne(taken, it -> isAmountOf(it, paidOut)))
        && taken.stream().allMatch(it -> numbers.isNatural(new Site(it, write.put().proc())));
  }

  /** Whether it counts tokens: a payment in full but for a fixed fee, or what a payout leaves. */
  boolean countsTokens(Write write) {
    Sum sum = sumOf(write.entry());
    return neverOverstates(write, WHOLE)
        && (write.paidIn() == null
            || (sum.added().stream().anyMatch(it -> shareOfPayment(it, write) == 1)
                && sum.taken().stream().allMatch(flow.trust::isFixed)));
  }

  /** None, if a party with no entry would seem to have tokens. */
  private List<Balance> balancesIn(Expr number) {
    Expr found = nesting.resolve(number);
    Column column =
        found instanceof Expr.Apply(_, Op op, List<Expr> operands)
                && op == Op.NTH
                && nesting.resolve(operands.getLast()) instanceof Expr.Const(Data.Int(long index))
                && index >= 0
            ? new Column(operands.getFirst(), (int) index)
            : columns.getOrDefault(found, new Column(found, WHOLE));
    if (!(nesting.resolve(column.tuple()) instanceof Expr.Apply lookUp)) {
      return List.of();
    }
    boolean startsAtZero =
        lookUp.op() == Op.GET_OR_ELSE
            && isAtMostZero(columnOf(lookUp.operands().getLast(), column.index()));
    return lookUp.op() == Op.GET || startsAtZero
        ? List.of(new Balance(lookUp, column.index()))
        : List.of();
  }

  private boolean isOld(Expr term, Write write, int column) {
    return balancesIn(term).stream()
        .filter(it -> it.column() == column)
        .map(it -> it.lookUp().operands())
        .anyMatch(
            it ->
                nesting.isSame(it.get(0), write.put().operand(0).expr())
                    && nesting.isSame(it.get(1), write.put().operand(1).expr()));
  }

  /** The literal fraction of the payment's count that a term is, or else infinity. */
  private double shareOfPayment(Expr term, Write write) {
    Scaled scaled = scaled(term);
    return counts(scaled.base(), write.paidIn()) ? scaled.factor() : Double.POSITIVE_INFINITY;
  }

  private boolean isAmountOf(Expr term, Proc.Split split) {
    return nesting.isSame(term, split.amount()) || counts(term, new Expr.Var(split.slot()));
  }

  private boolean counts(Expr term, @Nullable Expr stack) {
    return nesting.resolve(term) instanceof Expr.Apply count
        && count.op() == Op.STACK_COUNT
        && nesting.resolve(count.operands().getFirst()).equals(stack);
  }

  private Scaled scaled(Expr term) {
    double factor = 1;
    Expr base = nesting.resolve(term);
    while (base instanceof Expr.Apply(_, Op op, List<Expr> operands)
        && (op == Op.MULTIPLY || op == Op.DIVIDE)
        && nesting.resolve(operands.getLast()) instanceof Expr.Const(Data.Int(long by))
        && by > 0) {
      factor = op == Op.MULTIPLY ? factor * by : factor / by;
      base = nesting.resolve(operands.getFirst());
    }
    return new Scaled(base, factor);
  }

  private @Nullable Expr columnOf(Expr entry, int column) {
    return switch (nesting.resolve(entry)) {
      case Expr _ when column == WHOLE || entry.equals(ZERO) -> entry;
      case Expr.Apply(_, Op op, List<Expr> items) when op == Op.TUPLE && column < items.size() ->
          items.get(column);
      case Expr.Const(Data.Tuple(List<Data> items)) when column < items.size() ->
          new Expr.Const(items.get(column));
      default -> null;
    };
  }

  private boolean isAtMostZero(@Nullable Expr number) {
    return number != null
        && nesting.resolve(number) instanceof Expr.Const(Data.Int(long value))
        && value <= 0;
  }

  /** It follows only first operands, so that no chain of {@code let}s multiplies. */
  private Sum sumOf(Expr number) {
    Sum sum = new Sum(new ArrayList<>(), new ArrayList<>());
    Expr rest = number;
    while (nesting.resolve(rest) instanceof Expr.Apply(_, Op op, List<Expr> operands)
        && (op == Op.ADD || op == Op.SUBTRACT)) {
      (op == Op.ADD ? sum.added() : sum.taken()).add(operands.getLast());
      rest = operands.getFirst();
    }
    sum.added().add(rest);
    return sum;
  }

  private static boolean removeOne(List<Expr> terms, Predicate<Expr> test) {
    return terms.stream().filter(test).findFirst().map(terms::remove).orElse(false);
  }
}

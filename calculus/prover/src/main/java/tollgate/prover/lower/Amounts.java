package tollgate.prover.lower;

import static tollgate.prover.lower.Lowering.at;
import static tollgate.prover.lower.Lowering.invalid;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Formula;
import tollgate.kernel.Header.Amount;
import tollgate.kernel.Limits;
import tollgate.kernel.Linear;
import tollgate.kernel.Measure;
import tollgate.kernel.Op;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Formulas;
import tollgate.prover.draft.Objection;
import tollgate.syntax.Proc;

/** Lowers the amount of a draw, which the ledger works out from the arguments at acceptance. */
final class Amounts {
  private final Lowering lowering;
  private final Formulas formulas;

  /** What each variable of a {@code let} stands for, and its formula once that is known. */
  private final Map<Integer, Expr> definitions = new HashMap<>();

  private final Map<Integer, Formula> known = new HashMap<>();

  Amounts(Lowering lowering, Formulas formulas) {
    this.lowering = lowering;
    this.formulas = formulas;
  }

  void define(int variable, Expr value) {
    definitions.put(variable, value);
  }

  /** A linear amount needs no formula, and so leaves the program at the first version. */
  Amount lower(Proc written, Scope scope) {
    int at = at(written);
    if (written instanceof Proc.Call call && call.name().equals("sum")) {
      return sum(call, scope);
    }
    Expr amount = lowering.expressions.lower(written, scope);
    Linear linear = linear(amount, at);
    if (linear != null) {
      return new Amount.Money(linear);
    }
    Measure whole = new Measure(formulas.index(formula(amount, at), at), Measure.NONE, 0, true);
    return new Amount.Money(new Linear(0, List.of(new Linear.Term(1, whole))));
  }

  /** {@code sum(rows)} or {@code sum(rows, column)}, where a value is wanted. */
  Expr sumAsValue(Proc.Call call, Scope scope) {
    return formulas.value(sum(call, scope), at(call));
  }

  private Amount.Sum sum(Proc.Call call, Scope scope) {
    List<Expr> operands = lowering.expressions.lowerAll(call.arguments(), scope);
    int list =
        operands.isEmpty() ? -1 : lowering.inputs.parameter(operands.getFirst(), Sort.Basic.LIST);
    if (list >= 0 && operands.size() == 1) {
      return new Amount.Sum(list, Amount.Sum.WHOLE_ROW);
    }
    if (list >= 0
        && operands.size() == 2
        && operands.get(1) instanceof Expr.Const(Data.Int(long column))
        && column >= 0
        && column <= Short.MAX_VALUE) {
      return new Amount.Sum(list, (int) column);
    }
    throw invalid(at(call), "`sum` takes a `List` parameter, and perhaps a column's number", "");
  }

  private @Nullable Linear linear(Expr amount, int at) {
    Map<Integer, Long> coefficients = new TreeMap<>();
    try {
      if (!add(amount, 1, coefficients)) {
        return null;
      }
    } catch (ArithmeticException _) {
      throw invalid(at, "this amount does not fit 64 bits", "");
    }
    Long constant = coefficients.remove(Measure.NONE);
    List<Linear.Term> terms = new ArrayList<>();
    coefficients.forEach((index, times) -> terms.add(new Linear.Term(times, Measure.of(index))));
    return terms.size() > Limits.TERMS_MAX
        ? null
        : new Linear(constant == null ? 0 : constant, terms);
  }

  /** Adds {@code times · amount} to the coefficients, if it is linear. NONE has the constant. */
  private boolean add(Expr amount, long times, Map<Integer, Long> coefficients) {
    if (amount instanceof Expr.Const(Data.Int(long value)) && value >= 0) {
      coefficients.merge(Measure.NONE, Math.multiplyExact(times, value), Math::addExact);
      return true;
    }
    int parameter = lowering.inputs.parameter(amount, Sort.Basic.NAT);
    if (amount instanceof Expr.Apply(int _, Op op, List<Expr> operands)) {
      if (op == Op.ADD) {
        return add(operands.get(0), times, coefficients)
            && add(operands.get(1), times, coefficients);
      }
      for (int i = 0; op == Op.MULTIPLY && i < 2; i++) {
        if (operands.get(i) instanceof Expr.Const(Data.Int(long factor)) && factor > 0) {
          return add(operands.get(1 - i), Math.multiplyExact(times, factor), coefficients);
        }
      }
      parameter =
          op == Op.LENGTH ? lowering.inputs.parameter(operands.getFirst(), Sort.Basic.LIST) : -1;
    }
    if (parameter >= 0) {
      coefficients.merge(parameter, times, Math::addExact);
    }
    return parameter >= 0;
  }

  private Formula formula(Expr amount, int at) {
    if (amount instanceof Expr.Const(Data.Int(long value))) {
      return new Formula.Literal(value);
    }
    if (amount instanceof Expr.Var(int variable) && definitions.containsKey(variable)) {
      if (!known.containsKey(variable)) {
        known.put(variable, formula(Objects.requireNonNull(definitions.get(variable)), at));
      }
      return Objects.requireNonNull(known.get(variable));
    }
    if (amount instanceof Expr.Apply(int _, Op op, List<Expr> operands)) {
      Formula.Operator operator = Formulas.operator(op);
      if (operator != null) {
        return formulas.combine(
            operator, formula(operands.get(0), at), formula(operands.get(1), at), at);
      }
      if (op == Op.LENGTH) {
        return input(
            operands.getFirst(),
            at,
            Sort.Basic.LIST,
            Sort.Basic.SET,
            Sort.Basic.MAP,
            Sort.Basic.TEXT,
            Sort.Basic.BYTES);
      }
    }
    return input(amount, at, Sort.Basic.NAT, Sort.Basic.INT);
  }

  /** An input of one of some sorts. One that states no sort gets the first. */
  private Formula input(Expr amount, int at, Sort... sorts) {
    if (amount instanceof Expr.Var(int variable) && formulas.inputs().contains(variable)) {
      lowering.variables.declare(variable, sorts[0]);
      if (List.of(sorts).contains(lowering.variables.declared(variable))) {
        return new Formula.Input(formulas.inputs().indexOf(variable));
      }
    }
    throw new Objection(
        "draw-amount",
        at,
        "a draw's amount must be known at acceptance",
        "Build it from literals and parameters with `+ - * / %`, `length()` and `sum`. Or draw the most that you may need, and take your part later: `let @most <- draw(payer, limit) in { ... split most at amount into part, rest { ... } else { ... } }`. The rest goes home.");
  }
}

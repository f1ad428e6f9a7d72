package tollgate.prover.draft;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Formula;
import tollgate.kernel.Formula.Operator;
import tollgate.kernel.Header;
import tollgate.kernel.Limits;
import tollgate.kernel.Notation;
import tollgate.kernel.Op;
import tollgate.kernel.Sort;

/**
 * The inputs of a draft: its parameters, and the formulas over them that it has asked for so far.
 * Each has a variable, and an index by which formulas and draws name it.
 */
public final class Formulas {
  private final Variables variables;
  private final List<Integer> inputs = new ArrayList<>();
  private final List<Formula> all = new ArrayList<>();

  public Formulas(Variables variables) {
    this.variables = variables;
  }

  /** Parameters come before any formula. */
  public void addParameter(int variable) {
    inputs.add(variable);
  }

  /** The variable of each input. */
  public List<Integer> inputs() {
    return inputs;
  }

  public List<Formula> all() {
    return all;
  }

  /** The operator that does what a primitive does, if there is one. */
  public static Formula.@Nullable Operator operator(Op op) {
    return switch (op) {
      case ADD, SUBTRACT, MULTIPLY, DIVIDE, REMAINDER -> Operator.valueOf(op.name());
      default -> null;
    };
  }

  /** Joins two formulas. One that may not be a part of another becomes an input first. */
  public Formula combine(Operator operator, Formula left, Formula right, int at) {
    return new Formula.Binary(operator, operand(left, at), operand(right, at));
  }

  private Formula operand(Formula formula, int at) {
    boolean fits =
        formula.nodes() <= Limits.FORMULA_NODES_MAX / 2 && !(formula instanceof Header.Amount.Sum);
    return fits ? formula : new Formula.Input(index(formula, at));
  }

  /** A formula within the limits, with the same value. */
  private Formula fitted(Formula formula, int at) {
    return formula instanceof Formula.Binary it
        ? combine(it.operator(), fitted(it.left(), at), fitted(it.right(), at), at)
        : formula;
  }

  /** The index of the input that has a formula's value. */
  public int index(Formula wanted, int at) {
    if (wanted instanceof Formula.Input input) {
      return input.index();
    }
    Formula formula = fitted(wanted, at);
    if (!all.contains(formula)) {
      if (all.size() == Limits.FORMULAS_MAX) {
        throw new Objection(
            "too-large",
            at,
            "more than " + Limits.FORMULAS_MAX + " amounts are worked out from the arguments",
            "Pass some of them as parameters.");
      }
      int variable = variables.add(Notation.of(formula, this::operandName), at);
      variables.declare(variable, Sort.Basic.INT);
      inputs.add(variable);
      all.add(formula);
    }
    return inputs.size() - all.size() + all.indexOf(formula);
  }

  /** An expression with a formula's value, whose size the checker knows. */
  public Expr value(Formula formula, int at) {
    return formula instanceof Formula.Literal(long value)
        ? new Expr.Const(new Data.Int(value))
        : new Expr.Var(inputs.get(index(formula, at)));
  }

  private String operandName(int index) {
    int formula = index - (inputs.size() - all.size());
    return formula < 0 || all.get(formula).nodes() == 1
        ? variables.name(inputs.get(index))
        : "formula " + (formula + 1);
  }
}

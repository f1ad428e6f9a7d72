package tollgate.kernel.check;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.IntToLongFunction;
import tollgate.kernel.Data;
import tollgate.kernel.Formula;
import tollgate.kernel.Header;
import tollgate.kernel.Header.Amount;
import tollgate.kernel.Limits;
import tollgate.kernel.Linear;
import tollgate.kernel.Notation;
import tollgate.kernel.Steps;
import tollgate.kernel.check.Refusal.Cause;

/**
 * A call's arguments and the values of its formulas, which are all that its amounts rest on. As a
 * function it gives each one's size. Whatever does not fit the program throws {@link Refused}.
 */
final class Inputs implements IntToLongFunction {
  private final VerifiedProgram program;
  private final List<Data> arguments;
  private final List<Data> inputs;
  private final long unwrapSteps;
  private boolean needsWideFormulas;

  Inputs(VerifiedProgram program, List<Data> arguments, long startMs) {
    this.program = program;
    this.arguments = arguments;
    Header header = program.program().header();
    unwrapSteps = Steps.unwrap(program.bytes().length + weighArguments(header.parameters()));
    inputs = header.formulas().isEmpty() ? arguments : new ArrayList<>(arguments);
    for (int i = 0; i < header.formulas().size(); i++) {
      inputs.add(derive(header.formulas().get(i), startMs));
    }
  }

  /** A list that no one may change. */
  List<Data> all() {
    return inputs.size() == arguments.size() ? arguments : Collections.unmodifiableList(inputs);
  }

  long unwrapSteps() {
    return unwrapSteps;
  }

  boolean needsWideFormulas() {
    return needsWideFormulas;
  }

  /** As {@link Instance#fuel}. */
  long fuel() {
    return add(unwrapSteps, evaluate(program.program().fuel()));
  }

  /** That fuel, and the draws that are fuel. */
  long boundWith(long fuel) {
    long bound = fuel;
    List<Header.Draw> draws = program.program().header().draws();
    for (int i = 0; i < draws.size(); i++) {
      if (draws.get(i).amount() instanceof Amount.Fuel forFuel) {
        bound = add(bound, evaluate(forFuel.form()));
      }
    }
    return bound;
  }

  @Override
  public long applyAsLong(int input) {
    return inputs.get(input).size();
  }

  private long weighArguments(List<Header.Parameter> parameters) {
    expectCount("arguments", parameters.size(), arguments.size());
    long total = 0;
    for (int i = 0; i < parameters.size(); i++) {
      if (!parameters.get(i).sort().admits(arguments.get(i))) {
        throw bad(i, "must be of sort " + parameters.get(i).sort().name().toLowerCase(Locale.ROOT));
      }
      long weightBytes = arguments.get(i).weightBytes();
      if (weightBytes > Limits.VALUE_BYTES_MAX) {
        throw bad(
            i, "weighs " + weightBytes + " bytes, over the limit of " + Limits.VALUE_BYTES_MAX);
      }
      total += weightBytes;
    }
    return total;
  }

  private Data derive(Formula formula, long startMs) {
    try {
      return new Data.Int(evaluateExactly(formula, startMs));
    } catch (ArithmeticException _) {
      String written = Notation.input(program.program().header(), inputs.size());
      throw new Refused(
          Cause.ARGUMENTS, "the arguments make " + written + " overflow, divide by 0 or never end");
    }
  }

  /** Only a plain program's arithmetic ends at 64 bits. */
  private long evaluateExactly(Formula formula, long startMs) {
    try {
      return evaluate(formula, startMs);
    } catch (ArithmeticException e) {
      if (program.program().direct() == null) {
        throw e;
      }
      needsWideFormulas = true;
      return evaluateWide(formula, startMs).longValueExact();
    }
  }

  private BigInteger evaluateWide(Formula formula, long startMs) {
    return formula instanceof Formula.Binary it
        ? it.operator().apply(evaluateWide(it.left(), startMs), evaluateWide(it.right(), startMs))
        : BigInteger.valueOf(evaluate(formula, startMs));
  }

  private long evaluate(Formula formula, long startMs) {
    return switch (formula) {
      case Formula.Input input -> inputs.get(input.index()).size();
      case Formula.Literal literal -> literal.value();
      case Formula.Start _ -> startMs;
      case Formula.Binary it ->
          it.operator().apply(evaluate(it.left(), startMs), evaluate(it.right(), startMs));
      case Amount.Sum sum -> evaluate(sum);
    };
  }

  long evaluate(Amount amount) {
    return switch (amount) {
      case Amount.Money money -> evaluate(money.form());
      case Amount.Fuel forFuel -> evaluate(forFuel.form());
      case Amount.Sum sum -> evaluate(sum);
    };
  }

  private long evaluate(Linear form) {
    long tokens = form.at(this);
    Refuse.unless(
        tokens != Linear.NOT_NATURAL, Cause.ARGUMENTS, "the arguments make a count negative");
    return tokens;
  }

  private long evaluate(Amount.Sum sum) {
    if (!(arguments.get(sum.parameter()) instanceof Data.ListOf rows)) {
      throw bad(sum.parameter(), "must be a list");
    }
    long total = 0;
    for (int i = 0; i < rows.items().size(); i++) {
      if (!(cell(rows.items().get(i), sum.column()) instanceof Data.Int(long amount))
          || amount < 0) {
        throw bad(sum.parameter(), "needs an amount of 0 or more in row " + (i + 1));
      }
      total = add(total, amount);
    }
    return total;
  }

  private static Data cell(Data row, int column) {
    if (column == Amount.Sum.WHOLE_ROW) {
      return row;
    }
    boolean isRow = row instanceof Data.Tuple || row instanceof Data.ListOf;
    return isRow && column < row.size() ? row.children().get(column) : Data.NIL;
  }

  /** A sum below {@link Long#MAX_VALUE}, which is what a form gives when it overflows. */
  static long add(long a, long b) {
    Refuse.unless(b < Long.MAX_VALUE - a, Cause.OVERFLOW, "the demand is too large to count");
    return a + b;
  }

  static void expectCount(String what, int expected, int given) {
    if (expected != given) {
      throw new Refused(
          Cause.ARGUMENTS, "the program takes " + expected + " " + what + ", but got " + given);
    }
  }

  Refused bad(int parameter, String problem) {
    String name = program.program().header().parameters().get(parameter).name();
    return new Refused(Cause.ARGUMENTS, "the argument for " + name + " " + problem);
  }
}

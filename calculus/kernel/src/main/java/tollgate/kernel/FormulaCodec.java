package tollgate.kernel;

import java.util.ArrayList;
import java.util.List;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;
import tollgate.kernel.Header.Amount.Sum;

/** The encoding of a header's formulas, each operator before its operands. */
final class FormulaCodec {
  private enum Kind {
    INPUT,
    LITERAL,
    START,
    BINARY,
    SUM
  }

  private static final Kind[] KINDS = Kind.values();
  private static final Formula.Operator[] OPERATORS = Formula.Operator.values();

  private final Decoder in;
  private final int parameters;
  private final List<Formula> formulas = new ArrayList<>();
  private int nodes;

  private FormulaCodec(Decoder in, int parameters) {
    this.in = in;
    this.parameters = parameters;
  }

  static void write(Formula formula, Encoder out) {
    switch (formula) {
      case Formula.Input input -> out.tag(Kind.INPUT).nat(input.index());
      case Formula.Literal literal -> out.tag(Kind.LITERAL).signed(literal.value());
      case Formula.Start _ -> out.tag(Kind.START);
      case Formula.Binary binary -> {
        write(binary.left(), out.tag(Kind.BINARY).tag(binary.operator()));
        write(binary.right(), out);
      }
      case Sum sum -> write(sum, out.tag(Kind.SUM));
    }
  }

  static void write(Sum sum, Encoder out) {
    out.nat(sum.parameter()).nat(sum.column() + 1L);
  }

  static Sum readSum(Decoder in, int parameters) {
    return new Sum(in.natUpTo(parameters - 1), in.natUpTo(Limits.OPERANDS_MAX) - 1);
  }

  static List<Formula> read(Decoder in, int parameters) {
    FormulaCodec codec = new FormulaCodec(in, parameters);
    for (int left = in.count(Limits.FORMULAS_MAX); left > 0; left--) {
      codec.nodes = 0;
      codec.formulas.add(codec.formula());
    }
    return List.copyOf(codec.formulas);
  }

  /** A sum walks an argument, so it is a formula by itself, and there are few. */
  private Formula formula() {
    Kind kind = in.tag(KINDS);
    if (++nodes > (kind == Kind.SUM ? 1 : Limits.FORMULA_NODES_MAX)) {
      throw new MalformedException(
          "a formula has over " + Limits.FORMULA_NODES_MAX + " parts, or a sum inside it");
    }
    return switch (kind) {
      case INPUT -> new Formula.Input(in.natUpTo(parameters + formulas.size() - 1));
      case LITERAL -> new Formula.Literal(in.signed());
      case START -> new Formula.Start();
      case BINARY -> new Formula.Binary(in.tag(OPERATORS), formula(), formula());
      case SUM -> readSum(in, parameters);
    };
  }
}

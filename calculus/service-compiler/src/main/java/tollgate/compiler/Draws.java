package tollgate.compiler;

import java.util.ArrayList;
import java.util.List;
import tollgate.kernel.Formula;
import tollgate.kernel.Header;
import tollgate.kernel.Limits;
import tollgate.kernel.Linear;
import tollgate.kernel.Measure;
import tollgate.kernel.service.Type;
import tollgate.syntax.Position;

/** What a deployment works out and debits when it is accepted: its formulas and its draws. */
final class Draws {
  final List<Formula> formulas = new ArrayList<>();
  final List<Header.Draw> all = new ArrayList<>();
  final List<Type> types = new ArrayList<>();

  private final Globals globals;

  Draws(Globals globals) {
    this.globals = globals;
  }

  /** Returns the slot of the entry's frame that holds the stack. */
  int add(int purse, Formula amount, SourceType type, Position at) {
    Globals.requireRoom(all.size(), Limits.DRAWS_MAX, "draws", at);
    Linear form =
        amount instanceof Formula.Literal(long tokens)
            ? Linear.of(tokens)
            : new Linear(
                0,
                List.of(new Linear.Term(1, new Measure(input(amount, at), Measure.NONE, 0, true))));
    all.add(new Header.Draw(purse, new Header.Amount.Money(form)));
    types.add(type.erased());
    return all.size() - 1;
  }

  void forget() {
    all.clear();
    types.clear();
  }

  /** The index of the input that has a formula's value. */
  int input(Formula formula, Position at) {
    if (formula instanceof Formula.Input(int index) && isNumber(index)) {
      return index;
    }
    Formula flat = formula instanceof Formula.Binary ? withoutSums(formula, at) : formula;
    if (!formulas.contains(flat)) {
      Globals.requireRoom(formulas.size(), Limits.FORMULAS_MAX, "computed amounts", at);
      formulas.add(flat);
    }
    return globals.parameters.size() + formulas.indexOf(flat);
  }

  private boolean isNumber(int parameter) {
    return List.copyOf(globals.parameters.values()).get(parameter).isNumber();
  }

  /** A sum walks an argument, so it is a formula of its own. */
  private Formula withoutSums(Formula formula, Position at) {
    return switch (formula) {
      case Header.Amount.Sum _ -> new Formula.Input(input(formula, at));
      case Formula.Binary it ->
          new Formula.Binary(
              it.operator(), withoutSums(it.left(), at), withoutSums(it.right(), at));
      default -> formula;
    };
  }
}

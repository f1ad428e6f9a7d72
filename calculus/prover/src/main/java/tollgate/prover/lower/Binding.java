package tollgate.prover.lower;

import tollgate.kernel.Expr;

/** What an identifier stands for. */
sealed interface Binding permits Binding.Value, SystemName, PrivateContract {
  /** The expression for it, where it is used as a value. */
  Expr value();

  /** A variable, or a constant that needs none. */
  record Value(Expr value) implements Binding {}

  static Binding of(int variable) {
    return new Value(new Expr.Var(variable));
  }
}

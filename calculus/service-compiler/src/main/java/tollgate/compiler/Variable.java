package tollgate.compiler;

import java.util.List;
import tollgate.kernel.service.Term;
import tollgate.syntax.Position;

/** A cell or a local. A tuple that has a stack, or can be assigned, is a local for each column. */
sealed interface Variable {
  String name();

  SourceType type();

  /** What an assignment does. */
  enum Access {
    CONSTANT,
    /** A {@code var} with no stated type, which takes only what is sure to fit. */
    INFERRED,
    DECLARED
  }

  record Single(String name, SourceType type, Position at, Term.Place place, Access access)
      implements Variable {
    /** Of a local. */
    int slot() {
      return ((Term.Local) place).slot();
    }

    boolean isCell() {
      return place instanceof Term.Cell;
    }
  }

  record Columns(String name, SourceType type, List<Variable> columns) implements Variable {}
}

package tollgate.machine.state;

import org.jspecify.annotations.Nullable;
import tollgate.machine.value.Stack;

/** A term in its table. */
final class Stored {
  final Term term;

  /** Null until the term is counted as kept. */
  @Nullable Stack deposit;

  // These hold between commits only.
  boolean isNew;
  boolean isIndexed = true;
  boolean isGone;

  Stored(Term term, @Nullable Stack deposit) {
    this.term = term;
    this.deposit = deposit;
  }

  Stack depositOrNone() {
    return deposit == null ? Stack.EMPTY : deposit;
  }
}

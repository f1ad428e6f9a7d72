package tollgate.machine.state;

import org.jspecify.annotations.Nullable;
import tollgate.machine.value.Stack;

/** A term in its table. */
final class Stored {
  private static final int CODE_TICKS_PER_BYTE = 32;

  final Term term;

  /** Worked out when it is first weighed. */
  private long termWeight = -1;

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

  /** What it weighs in its page. Others' programs count, so that a page loads few of them. */
  long weight() {
    if (termWeight < 0) {
      termWeight = Cost.bytesOf(term) + ForeignCode.ticksOf(term) / CODE_TICKS_PER_BYTE;
    }
    return termWeight + Cost.bytesOf(depositOrNone());
  }

  Stack depositOrNone() {
    return deposit == null ? Stack.EMPTY : deposit;
  }
}

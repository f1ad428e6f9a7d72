package tollgate.machine.state;

import tollgate.machine.value.Rope;
import tollgate.machine.value.Stack;
import tollgate.machine.value.Value;

/**
 * The ticks of what a cut does after its programs have run: storing, hashing and writing receipts.
 * {@code tollgate bench dearest} measures how true they are.
 */
public final class Cost {
  /** Writing or removing one record of the ledger, and hashing its path to the root. */
  public static final int RECORD_TICKS = 400;

  /** A byte of a receipt. It is dearer than its time, since every validator keeps it for hours. */
  public static final int RECEIPT_BYTE_TICKS = 8;

  private static final int STORED_BYTES_PER_TICK = 2;

  /** About what a term takes besides its values. */
  private static final int TERM_BYTES = 192;

  /** A change to a stack of any size rewrites about this much. */
  private static final int STACK_BYTES_MAX = 2048;

  private Cost() {}

  /** Storing a term as a record of its own. An open run has one in the ledger as well. */
  static long ofRecord(Term term) {
    return (term instanceof Run ? 2 * RECORD_TICKS : RECORD_TICKS) + ofContent(term);
  }

  /** Encoding and hashing a term that holds these values. */
  public static long ofValues(Rope values) {
    long bytes = values.bytes();
    if (bytes > STACK_BYTES_MAX && values.tokens() > 0) {
      for (Value value : values) {
        bytes -= value instanceof Stack ? Math.max(0, value.bytes() - STACK_BYTES_MAX) : 0;
      }
    }
    return (TERM_BYTES + bytes) / STORED_BYTES_PER_TICK;
  }

  private static long ofContent(Term term) {
    if (!(term instanceof Task task)) {
      return ofValues(term.values());
    }
    return switch (task.work()) {
      case Task.Start start -> ofValues(start.frame());
      case Task.Firing firing -> ofContent(firing.continuation()) + ofAll(firing.messages());
      case Task.Delivery delivery -> ofAll(delivery.terms());
      case Task.Payment _ -> STACK_BYTES_MAX / STORED_BYTES_PER_TICK;
      case Task.Cleanup cleanup -> ofValues(cleanup.escaped()) + ofValues(cleanup.unvisited());
    };
  }

  private static long ofAll(Iterable<? extends Term> terms) {
    long ticks = 0;
    for (Term term : terms) {
      ticks += ofContent(term);
    }
    return ticks;
  }
}

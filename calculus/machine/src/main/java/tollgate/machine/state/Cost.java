package tollgate.machine.state;

import java.util.List;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Stack;
import tollgate.machine.value.Value;

/**
 * The ticks of what a cut does besides running programs: loading, storing, hashing and writing
 * receipts. {@code tollgate bench dearest} measures how true they are.
 */
public final class Cost {
  /** Reading, writing or removing one record of the ledger. */
  public static final int RECORD_TICKS = 400;

  /** What a page costs more, with the purses and shared records beside it, on a disk. */
  static final int COLD_PAGE_TICKS = 3_000;

  /** A byte of a large value, which the log writes, keeps, and writes again when it is cleaned. */
  static final int BULK_BYTE_TICKS = 2;

  private static final int SMALL_TERM_BYTES = 2048;

  /** A ledger that keeps more than this has outgrown a validator's caches. */
  public static final long WARM_BYTES_MAX = 256 << 20;

  /** A byte of a receipt. It is dearer than its time, since every validator keeps it for hours. */
  public static final int RECEIPT_BYTE_TICKS = 8;

  private static final int SHORT_OUTPUT_BYTES = 256;
  private static final int LONG_OUTPUT_BYTE_TICKS = 24;

  /** Decoding a program, checking its proof and analysing it. */
  private static final int PROGRAM_BYTE_TICKS = 8;

  private static final int NEW_BYTES_PER_TICK = 2;
  private static final int PAGE_BYTES_PER_TICK = 4;

  /** About what a term takes besides its values. */
  private static final int TERM_BYTES = 192;

  /** At each level of a long stack, a change reads, writes and removes a node at either end. */
  private static final int STACK_LEVEL_BYTES = 6 * RECORD_TICKS * NEW_BYTES_PER_TICK;

  private static final int RUN_BYTES = 72;

  private Cost() {}

  /** What so many bytes of output, events and faults in one receipt count besides, in a cut. */
  public static long ofLongOutput(long bytes) {
    return LONG_OUTPUT_BYTE_TICKS * Math.max(0, bytes - SHORT_OUTPUT_BYTES);
  }

  /** Encoding and hashing a new term that holds these values. */
  public static long ofValues(Rope values) {
    return (TERM_BYTES + bytesOf(values)) / NEW_BYTES_PER_TICK;
  }

  /** Storing a new term with its index entries. An open run has a record in the ledger as well. */
  static long ofTerm(Term term, long bytes) {
    return (term instanceof Run ? 2 * RECORD_TICKS : RECORD_TICKS) + bytes / NEW_BYTES_PER_TICK;
  }

  /** The part of a term's {@linkplain #bytesOf(Term) bytes} that is bulk. */
  static long bulkOf(long bytes) {
    return Math.max(0, bytes - SMALL_TERM_BYTES);
  }

  /** The part of reading a page that goes by its weight. */
  static long ofBytes(long weight) {
    return weight / PAGE_BYTES_PER_TICK;
  }

  static long ofReading(long weight) {
    return RECORD_TICKS + ofBytes(weight);
  }

  static long ofWriting(long weight) {
    return RECORD_TICKS + weight / PAGE_BYTES_PER_TICK;
  }

  public static long ofLoadingProgram(int bytes) {
    return RECORD_TICKS + (long) PROGRAM_BYTE_TICKS * bytes;
  }

  /** What a term weighs in its page. */
  static long bytesOf(Term term) {
    if (!(term instanceof Task task)) {
      return TERM_BYTES + bytesOf(term.values()) + bytesOf(term.fuel());
    }
    return switch (task.work()) {
      case Task.Start start -> TERM_BYTES + bytesOf(start.frame()) + bytesOf(start.hand());
      case Task.Firing firing -> bytesOf(firing.continuation()) + bytesOfAll(firing.messages());
      case Task.Delivery delivery -> bytesOfAll(delivery.terms());
      case Task.Payment payment -> TERM_BYTES + bytesOf(payment.stack());
      case Task.Release release -> TERM_BYTES + bytesOf(release.stack());
      case Task.Cleanup _, Task.WindingUp _ -> TERM_BYTES;
    };
  }

  static long bytesOf(Stack stack) {
    int runs = stack.runCount();
    int levels =
        Integer.SIZE - Integer.numberOfLeadingZeros((runs - 1) / RecordWriter.INLINE_RUNS_MAX);
    return (long) RUN_BYTES * Math.min(runs, RecordWriter.INLINE_RUNS_MAX)
        + (long) STACK_LEVEL_BYTES * levels;
  }

  private static long bytesOf(Rope values) {
    long bytes = values.bytes();
    if (bytes > RUN_BYTES * RecordWriter.INLINE_RUNS_MAX && values.tokens() > 0) {
      for (Value value : values) {
        bytes += value instanceof Stack stack ? bytesOf(stack) - stack.bytes() : 0;
      }
    }
    return bytes;
  }

  private static long bytesOfAll(List<? extends Term> terms) {
    long bytes = 0;
    for (int i = 0; i < terms.size(); i++) {
      bytes += bytesOf(terms.get(i));
    }
    return bytes;
  }
}

package tollgate.kernel;

/**
 * What each reduction costs. The checker and the machine both read this table, so they cannot
 * disagree. Variables, constants, {@code Nil} and {@code |} cost nothing.
 */
public final class Steps {
  /** A send, timed or not. */
  public static final int SEND = 1;

  /** Parking a continuation, even if it fires at once. */
  public static final int PARK = 1;

  /** Starting a continuation's body or its deadline branch, paid from that body's hand. */
  public static final int COMMUNICATE = 1;

  /** Each name of a {@code new}. */
  public static final int NEW_NAME = 1;

  /** An {@code if}, {@code match}, {@code matches}, {@code try}, split or funding slot. */
  public static final int BRANCH = 1;

  /** Building a quote. */
  public static final int QUOTE = 1;

  /** Starting a {@code *x}. */
  public static final int EVAL = 1;

  /** A deposit, an event or a retirement. */
  public static final int EFFECT = 1;

  /** The most steps that a service's view may take for a plain body. */
  public static final int VIEW_MAX = 128;

  /** The bytes that one step of a bulk primitive handles. */
  public static final int BULK_CHUNK_BYTES = 32 * 1024;

  /** The bytes that one step of unwrapping a deployment handles. */
  public static final int UNWRAP_CHUNK_BYTES = 256;

  private Steps() {}

  /** The steps of a primitive whose heaviest operand or result weighs so much. */
  public static int primitive(Op op, long weightBytes) {
    long chunks = Math.ceilDiv(Math.min(weightBytes, Limits.VALUE_BYTES_MAX), BULK_CHUNK_BYTES);
    return op.steps() + (op.isBulk() && chunks > 1 ? (int) chunks - 1 : 0);
  }

  /** What a proof reserves for a primitive. */
  public static int primitiveMax(Op op) {
    return primitive(op, Limits.VALUE_BYTES_MAX) + (op == Op.VIEW ? VIEW_MAX : 0);
  }

  /** The steps of unwrapping a deployment: its program's bytes and its arguments' weight. */
  public static long unwrap(long bytes) {
    return Math.ceilDiv(bytes, UNWRAP_CHUNK_BYTES);
  }
}

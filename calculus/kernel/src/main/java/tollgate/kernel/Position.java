package tollgate.kernel;

import tollgate.codec.Decoder;

/** A place in the source, packed into the {@code at} of a term. Lines and columns start at 1. */
public final class Position {
  public static final int NONE = 0;

  private static final int COLUMN_BITS = 12;
  private static final int COLUMN_MAX = (1 << COLUMN_BITS) - 1;
  private static final int LINE_MAX = Integer.MAX_VALUE >> COLUMN_BITS;

  private Position() {}

  /** Packs a place. One past the last line or column that fits becomes that line or column. */
  public static int of(int line, int column) {
    return Math.min(line, LINE_MAX) << COLUMN_BITS | Math.min(column, COLUMN_MAX);
  }

  /** Reads a line and a column. */
  public static int read(Decoder in) {
    return of(in.natUpTo(LINE_MAX), in.natUpTo(COLUMN_MAX));
  }

  public static int line(int at) {
    return at >> COLUMN_BITS;
  }

  public static int column(int at) {
    return at & COLUMN_MAX;
  }
}

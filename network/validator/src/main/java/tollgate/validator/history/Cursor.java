package tollgate.validator.history;

/** A receipt's place in history, which is the same on every validator. */
public record Cursor(long height, int index) implements Comparable<Cursor> {
  /** Before every receipt, since the genesis has none. */
  public static final Cursor START = new Cursor(0, 0);

  public static final Cursor END = new Cursor(Long.MAX_VALUE, 0);

  /** Past every receipt of a height. */
  public static Cursor endOf(long height) {
    return new Cursor(height, Integer.MAX_VALUE);
  }

  @Override
  public int compareTo(Cursor other) {
    int byHeight = Long.compare(height, other.height);
    return byHeight != 0 ? byHeight : Integer.compare(index, other.index);
  }
}

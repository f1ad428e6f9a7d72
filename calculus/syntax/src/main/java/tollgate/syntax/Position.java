package tollgate.syntax;

/**
 * A place in source text. Lines and columns count from 1, and columns count code points.
 *
 * @param token how many tokens stand before it
 */
public record Position(int line, int column, int token) {
  public static final Position START = new Position(1, 1, 0);

  @Override
  public String toString() {
    return line + ":" + column;
  }
}

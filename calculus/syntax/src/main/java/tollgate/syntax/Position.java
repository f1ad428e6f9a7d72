package tollgate.syntax;

/** A place in source text. Both count from 1, and columns count code points. */
public record Position(int line, int column) {
  public static final Position START = new Position(1, 1);

  @Override
  public String toString() {
    return line + ":" + column;
  }
}

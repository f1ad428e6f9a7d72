package tollgate.syntax;

/** The text is not a program. */
public final class SyntaxException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Position position;

  public SyntaxException(Position position, String message) {
    super(message, null, false, false);
    this.position = position;
  }

  public Position position() {
    return position;
  }
}

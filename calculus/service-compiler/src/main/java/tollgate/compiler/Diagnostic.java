package tollgate.compiler;

/**
 * One error in a source.
 *
 * @param code stable, such as {@code syntax} or {@code stack-misuse}
 * @param advice what to write instead, or empty if the message says it
 */
public record Diagnostic(String code, String message, int line, int column, String advice) {
  @Override
  public String toString() {
    return "%d:%d: %s [%s] %s".formatted(line, column, message, code, advice).strip();
  }
}

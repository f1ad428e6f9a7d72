package tollgate.syntax;

/**
 * One word of source.
 *
 * @param text the spelling, or for a string or URI its content without escapes
 * @param spaced whether white space or a comment comes just before it
 */
public record Token(Kind kind, String text, Position at, boolean spaced) {
  public enum Kind {
    IDENTIFIER,
    /** A reserved word or punctuation. */
    SYMBOL,
    INTEGER,
    STRING,
    URI,
    END
  }

  public boolean is(String symbol) {
    return kind == Kind.SYMBOL && text.equals(symbol);
  }

  public boolean isWord(String word) {
    return kind == Kind.IDENTIFIER && text.equals(word);
  }

  public String describe() {
    return switch (kind) {
      case IDENTIFIER, SYMBOL -> "`" + text + "`";
      case INTEGER -> "a number";
      case STRING -> "a string";
      case URI -> "a URI";
      case END -> "the end of the file";
    };
  }
}

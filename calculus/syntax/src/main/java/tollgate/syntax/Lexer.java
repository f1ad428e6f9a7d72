package tollgate.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import tollgate.syntax.Token.Kind;

/** Splits source into tokens, always taking the longest one. */
public final class Lexer {
  private static final int BYTE_ORDER_MARK = 0xFEFF;

  private static final Set<String> RESERVED =
      Set.of(
          ("_ Nil true false not and or matches contract for select match let in if else new Set"
                  + " bundle bundle0 Bool Int BigInt String Uri ByteArray")
              .split(" "));

  /** Longer symbols come before their prefixes. */
  private static final List<String> SYMBOLS =
      List.of(
          ("<<- ... (*) <- <= >= == != => !! !? ?! && || ++ -- %% /\\ \\/ {% %} :: "
                  + "{ } ( ) [ ] , ; : . | & ! @ * / % + - < > = ~ #")
              .split(" "));

  private final String source;
  private final Set<String> reserved;
  private final List<String> symbols;
  private final List<Token> tokens = new ArrayList<>();
  private int offset;
  private int line = 1;
  private int column = 1;

  private Lexer(String source, Set<String> reserved, List<String> symbols) {
    this.source = source;
    this.reserved = reserved;
    this.symbols = symbols;
    this.offset = peek() == BYTE_ORDER_MARK ? 1 : 0;
  }

  static List<Token> tokens(String source) {
    return tokens(
        source,
        RESERVED,
        SYMBOLS,
        error -> {
          throw error;
        });
  }

  /** With a grammar's own words and symbols. If {@code errors} returns, the bad text is skipped. */
  public static List<Token> tokens(
      String source, Set<String> reserved, List<String> symbols, Consumer<SyntaxException> errors) {
    Lexer lexer = new Lexer(source, reserved, symbols);
    List<Token> tokens = lexer.tokens;
    while (tokens.isEmpty() || tokens.getLast().kind() != Kind.END) {
      try {
        tokens.add(lexer.token());
      } catch (SyntaxException error) {
        errors.accept(error);
      }
    }
    return tokens;
  }

  private Token token() {
    int before = offset;
    skipBlanks();
    boolean spaced = offset > before;
    Position at = here();
    int first = peek();
    if (first < 0) {
      return new Token(Kind.END, "", at, spaced);
    }
    if (first == '"' || first == '`') {
      return new Token(first == '"' ? Kind.STRING : Kind.URI, quoted(), at, spaced);
    }
    if (isDigit(first)) {
      return new Token(Kind.INTEGER, digits(), at, spaced);
    }
    if (Character.isLetter(first) || first == '_' || first == '\'') {
      String word = word();
      if (word.equals("bundle") && (peek() == '+' || peek() == '-')) {
        return new Token(Kind.SYMBOL, word + (char) advance(), at, spaced);
      }
      return new Token(reserved.contains(word) ? Kind.SYMBOL : Kind.IDENTIFIER, word, at, spaced);
    }
    return new Token(Kind.SYMBOL, symbol(), at, spaced);
  }

  private String symbol() {
    for (String symbol : symbols) {
      if (source.startsWith(symbol, offset)) {
        offset += symbol.length();
        column += symbol.length();
        return symbol;
      }
    }
    String hint = "“”„‘’«»".indexOf(peek()) >= 0 ? "; strings take straight quotes (\")" : "";
    throw new SyntaxException(
        here(), String.format(Locale.ROOT, "unexpected character U+%04X%s", advance(), hint));
  }

  private String digits() {
    int start = offset;
    while (isDigit(peek())) {
      advance();
    }
    return source.substring(start, offset);
  }

  private String word() {
    int start = offset;
    while (peek() == '\''
        || (Character.isUnicodeIdentifierPart(peek()) && !Character.isISOControl(peek()))) {
      advance();
    }
    return source.substring(start, offset);
  }

  /** Like Rholang, this keeps a backslash and the character after it as they are written. */
  private String quoted() {
    Position at = here();
    int quote = advance();
    StringBuilder text = new StringBuilder();
    while (peek() != quote) {
      if (peek() == '\\') {
        text.appendCodePoint(advance());
      }
      if (peek() < 0) {
        throw new SyntaxException(at, "this " + (char) quote + " is never closed");
      }
      text.appendCodePoint(advance());
    }
    advance();
    return text.toString();
  }

  private void skipBlanks() {
    while (true) {
      if (Character.isWhitespace(peek()) || Character.isSpaceChar(peek())) {
        advance();
      } else if (source.startsWith("//", offset)) {
        int startLine = line;
        while (peek() >= 0 && line == startLine) {
          advance();
        }
      } else if (source.startsWith("/*", offset)) {
        int end = source.indexOf("*/", offset + 2);
        if (end < 0) {
          offset = source.length();
          throw new SyntaxException(here(), "this comment is never closed");
        }
        while (offset < end + 2) {
          advance();
        }
      } else {
        return;
      }
    }
  }

  private int peek() {
    return offset < source.length() ? source.codePointAt(offset) : -1;
  }

  /**
   * Every kind of line ending reads as one line feed, so that it cannot change a program's hash.
   */
  private int advance() {
    int point = peek();
    offset += Character.charCount(point);
    if (point != '\n' && point != '\r') {
      column++;
      return point;
    }
    if (point == '\r' && peek() == '\n') {
      offset++;
    }
    line++;
    column = 1;
    return '\n';
  }

  private Position here() {
    return new Position(line, column, tokens.size());
  }

  private static boolean isDigit(int point) {
    return point >= '0' && point <= '9';
  }
}

package tollgate.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import tollgate.syntax.Token.Kind;

/** The parsers' shared place in the tokens, and their depth in the tree. */
public final class Cursor {
  private final List<Token> tokens;
  private int index;
  private int depth;

  /** The deepest level that the subtree being parsed has reached. */
  private int deepest;

  public Cursor(List<Token> tokens) {
    this.tokens = tokens;
  }

  public Token peek() {
    return peek(0);
  }

  public Token peek(int ahead) {
    return tokens.get(Math.min(index + ahead, tokens.size() - 1));
  }

  public Position here() {
    return peek().at();
  }

  public Token next() {
    Token token = peek();
    index++;
    return token;
  }

  /** Whether the next token is the first of its line. */
  public boolean startsLine() {
    return index == 0 || peek(-1).at().line() < here().line();
  }

  /** Goes to a token, to read on from there after an error. */
  public void moveTo(Position to) {
    index = to.token();
  }

  public boolean at(String symbol) {
    return peek().is(symbol);
  }

  public boolean accept(String symbol) {
    return skipIf(at(symbol));
  }

  /** Takes one of Tollgate's own words, unless it is a variable that starts a match's next case. */
  public boolean acceptWord(String word) {
    Token after = peek(1);
    boolean isPattern = after.is("=>") || after.is("/\\") || after.is("\\/");
    return skipIf(peek().isWord(word) && !isPattern);
  }

  private boolean skipIf(boolean found) {
    if (found) {
      index++;
    }
    return found;
  }

  public Token expect(String symbol) {
    if (!at(symbol)) {
      throw expected("`" + symbol + "`");
    }
    return next();
  }

  public void expectWord(String word) {
    if (!acceptWord(word)) {
      throw expected("`" + word + "`");
    }
  }

  public String expect(Kind kind, String what) {
    if (peek().kind() != kind) {
      throw expected(what);
    }
    return next().text();
  }

  /** Takes the bracket that closes {@code open}, or says which bracket was left open. */
  void close(Token open, String symbol) {
    if (!accept(symbol)) {
      String separator = open.text().startsWith("{") ? "|" : ",";
      throw expected(
          "`%s`, or `%s` to close the `%s` at %s"
              .formatted(separator, symbol, open.text(), open.at()));
    }
  }

  public <T> List<T> separated(String separator, Supplier<T> element) {
    List<T> elements = new ArrayList<>();
    do {
      elements.add(element.get());
    } while (accept(separator));
    return elements;
  }

  /** Parses a child of the current node. */
  public <T> T nested(Supplier<T> child) {
    int outside = deepest;
    deepest = depth++;
    try {
      deepen();
      return child.get();
    } finally {
      depth--;
      deepest = Math.max(deepest, outside);
    }
  }

  /** Notes that all parsed so far of the current node becomes a child, as in {@code a + b + c}. */
  public void deepen() {
    if (++deepest > Parser.DEPTH_MAX) {
      throw new SyntaxException(
          here(),
          "the program nests more than " + Parser.DEPTH_MAX + " deep; move a part to a contract");
    }
  }

  public SyntaxException expected(String what) {
    return new SyntaxException(here(), "expected " + what + ", but found " + peek().describe());
  }
}

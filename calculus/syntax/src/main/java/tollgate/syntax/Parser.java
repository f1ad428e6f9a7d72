package tollgate.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tollgate.syntax.Token.Kind;

/** Parses a file. */
public final class Parser {
  public static final int SOURCE_CHARS_MAX = 1 << 20;
  public static final int DEPTH_MAX = 400;

  private final Cursor cursor;
  private final ProcessParser processes;

  private Parser(Cursor cursor) {
    this.cursor = cursor;
    this.processes = new ProcessParser(cursor);
  }

  /**
   * Returns the tree of {@code text}, or throws a {@link SyntaxException}. The deepest source can
   * need more than a thread's default stack.
   */
  public static Source parse(String text) {
    if (text.length() > SOURCE_CHARS_MAX) {
      throw new SyntaxException(
          Position.START, "the source is longer than " + SOURCE_CHARS_MAX + " characters");
    }
    return new Parser(new Cursor(Lexer.tokens(text))).source();
  }

  /** Where each token is, in a text that parses. */
  public static List<Position> places(String text) {
    return Lexer.tokens(text).stream().map(Token::at).toList();
  }

  private Source source() {
    List<Source.Parameter> parameters = new ArrayList<>();
    List<Proc.Var> purses = new ArrayList<>();
    List<Source.Import> imports = new ArrayList<>();
    while (cursor.peek(1).kind() == Kind.IDENTIFIER) {
      if (cursor.acceptWord("param")) {
        parameters.addAll(cursor.separated(",", this::parameter));
      } else if (cursor.acceptWord("purse")) {
        purses.addAll(cursor.separated(",", processes::variable));
      } else if (cursor.acceptWord("import")) {
        imports.addAll(cursor.separated(",", this::imported));
      } else {
        break;
      }
    }
    Proc body = processes.parallel();
    Position end = cursor.here();
    if (Stream.of("param", "purse", "import").anyMatch(cursor::acceptWord)) {
      throw new SyntaxException(end, "declarations come first in the file, before any process");
    }
    cursor.expect(Kind.END, "`|` between processes, or the end of the file");
    return new Source(parameters, purses, imports, body);
  }

  private Source.Parameter parameter() {
    Position at = cursor.here();
    String name = cursor.expect(Kind.IDENTIFIER, "a parameter's name");
    return new Source.Parameter(at, name, cursor.accept(":") ? BindParser.sort(cursor) : null);
  }

  private Source.Import imported() {
    Position at = cursor.here();
    String name = cursor.expect(Kind.IDENTIFIER, "a name for the import");
    Label label = cursor.accept("=") ? processes.label() : new Label(name, null);
    boolean hasFile = cursor.peek(1).kind() == Kind.STRING && cursor.acceptWord("from");
    return new Source.Import(at, name, label, hasFile ? cursor.next().text() : null);
  }
}

package tollgate.syntax.service;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tollgate.syntax.Cursor;
import tollgate.syntax.Position;
import tollgate.syntax.SyntaxException;
import tollgate.syntax.Token;
import tollgate.syntax.Token.Kind;
import tollgate.syntax.service.Node.Name;

/** Parses expressions and types. */
final class ValueParser {
  /** Loosest first. */
  private static final List<Set<String>> LEVELS =
      List.of(
          Set.of("or", "||"),
          Set.of("and", "&&"),
          Set.of("==", "!=", "<", "<=", ">", ">="),
          Set.of("+", "-", "++"),
          Set.of("*", "/", "%"));

  private static final int COMPARISON = 2;
  private static final int DIGITS_MAX = 80;
  private static final Map<String, String> SYNONYMS = Map.of("||", "or", "&&", "and", "!", "not");
  private static final Pattern DIGIT_GROUPS = Pattern.compile("_[_0-9]*[0-9]");

  private final Cursor cursor;
  private final Recovery recovery;
  private final StatementParser statements;

  /** Whether no statement can start here. */
  private boolean isInBrackets;

  ValueParser(Cursor cursor, Recovery recovery, StatementParser statements) {
    this.cursor = cursor;
    this.recovery = recovery;
    this.statements = statements;
  }

  /** An expression that may have a fallback. */
  Node expression() {
    return cursor.nested(() -> withFallback(binary(0)));
  }

  /** An expression that leaves a following {@code else} to its statement. */
  Node operand() {
    return cursor.nested(() -> binary(0));
  }

  Node withFallback(Node attempt) {
    Position at = cursor.here();
    if (!cursor.accept("else")) {
      return attempt;
    }
    if (cursor.at("{") || statements.atExit()) {
      return new Node.Else(at, attempt, within(false, statements::body));
    }
    Node fallback = cursor.nested(() -> withFallback(unary()));
    if (level() >= 0) {
      throw new SyntaxException(
          cursor.here(),
          "this can be read in two ways; write `(a else b) %s c` or `a else (b %<s c)`"
              .formatted(cursor.peek().text()));
    }
    return new Node.Else(at, attempt, fallback);
  }

  private int level() {
    Token token = cursor.peek();
    for (int i = 0; token.kind() == Kind.SYMBOL && i < LEVELS.size(); i++) {
      if (LEVELS.get(i).contains(token.text())) {
        return i;
      }
    }
    return -1;
  }

  private Node binary(int loosest) {
    Position start = cursor.here();
    Node left =
        cursor.accept("not")
            ? new Node.Unary(start, "not", cursor.nested(() -> binary(COMPARISON)))
            : unary();
    while (level() >= loosest) {
      int level = level();
      if (cursor.at("-") && cursor.startsLine() && !isInBrackets) {
        throw new SyntaxException(
            cursor.here(),
            "this `-` can be read in two ways; to subtract, end the line before with it, and for a negative value, end that line with `;`");
      }
      Token operator = cursor.next();
      if (operator.is("++") && !operator.spaced() && statements.atStatementEnd()) {
        throw new SyntaxException(
            operator.at(), "`++` joins texts or lists; to count, write `+= 1`");
      }
      cursor.deepen();
      Node right = cursor.nested(() -> binary(level + 1));
      left = new Node.Binary(operator.at(), spelling(operator), left, right);
      if (level == COMPARISON && level() == COMPARISON) {
        throw new SyntaxException(
            cursor.here(), "comparisons do not chain; write `a < b and b < c`");
      }
    }
    return left;
  }

  private static String spelling(Token operator) {
    return SYNONYMS.getOrDefault(operator.text(), operator.text());
  }

  private Node unary() {
    if (cursor.at("-") || cursor.at("!")) {
      Token operator = cursor.next();
      return new Node.Unary(operator.at(), spelling(operator), cursor.nested(this::unary));
    }
    Node value = primary();
    while (cursor.at(".") || continuesWith("[")) {
      cursor.deepen();
      Token opener = cursor.next();
      if (opener.is("[")) {
        value = new Node.Index(opener.at(), value, expression());
        cursor.expect("]");
      } else if (cursor.peek().kind() == Kind.INTEGER) {
        value = new Node.Column(cursor.here(), value, cursor.next().text());
      } else {
        Name name = name("a method or a column");
        value = atCall() ? call(value, name) : new Node.Column(name.at(), value, name.text());
      }
    }
    return value;
  }

  /** A bracket at the start of a line begins a new statement. */
  private boolean continuesWith(String bracket) {
    return cursor.at(bracket) && !cursor.startsLine();
  }

  private boolean atCall() {
    return continuesWith("(")
        || (cursor.at("<") && cursor.peek(2).is(">") && cursor.peek(3).is("("));
  }

  private Node primary() {
    Token token = cursor.peek();
    Position at = token.at();
    if (token.kind() == Kind.INTEGER) {
      return new Node.Numeral(at, number());
    } else if (token.kind() == Kind.STRING) {
      return new Node.Text(at, text("a string"));
    } else if (token.is("true") || token.is("false")) {
      return new Node.Bool(at, cursor.next().is("true"));
    } else if (token.is("if")) {
      return within(false, statements::conditional);
    } else if (token.is("each") || token.is("for")) {
      return within(false, statements::loop);
    } else if (token.is("[")) {
      return new Node.ListOf(at, bracketed("[", "]", this::expression));
    } else if (token.is("(")) {
      List<String> names = new ArrayList<>();
      List<Node> items = columns(names, this::expression);
      return names.equals(List.of("")) ? items.getFirst() : new Node.Tuple(at, names, items);
    }
    Name name = name("a value");
    return atCall() ? call(null, name) : name;
  }

  private Node call(@Nullable Node receiver, Name name) {
    Name asset = null;
    if (cursor.accept("<")) {
      asset = name("an asset");
      cursor.expect(">");
    }
    List<Node> arguments = bracketed("(", ")", this::argument);
    Node speaker = !cursor.startsLine() && cursor.acceptWord("as") ? speaker() : null;
    return new Node.Call(name.at(), receiver, name.text(), asset, arguments, speaker);
  }

  /** What follows {@code as}: a purse, or an estate. */
  Node speaker() {
    Name name = name("a purse");
    return atCall() ? cursor.nested(() -> call(null, name)) : name;
  }

  private Node argument() {
    Token word = cursor.peek();
    Token next = cursor.peek(1);
    boolean startsValue =
        next.kind() != Kind.SYMBOL
            || next.is("(")
            || next.is("true")
            || next.is("false")
            || (next.is("-") && next.spaced() && !cursor.peek(2).spaced());
    return (word.isWord("under") || word.isWord("after")) && startsValue
        ? new Node.Bound(word.at(), cursor.next().text(), operand())
        : expression();
  }

  /** Items between brackets, with commas between them and perhaps after the last. */
  <T> List<T> bracketed(String opener, String closer, Supplier<T> item) {
    Token open = cursor.expect(opener);
    List<T> items = new ArrayList<>();
    while (!cursor.accept(closer)) {
      items.add(within(true, item));
      if (!cursor.accept(",") && !cursor.at(closer)) {
        throw cursor.expected(
            "`,`, or `%s` to close the `%s` at %s".formatted(closer, opener, open.at()));
      }
    }
    return items;
  }

  private <T> T within(boolean isBracket, Supplier<T> part) {
    boolean outer = isInBrackets;
    isInBrackets = isBracket;
    try {
      return part.get();
    } finally {
      isInBrackets = outer;
    }
  }

  private <T> List<T> columns(List<String> names, Supplier<T> column) {
    return bracketed(
        "(",
        ")",
        () -> {
          boolean isNamed = cursor.peek(1).is(":");
          names.add(isNamed ? name("a column's name").text() : "");
          if (isNamed) {
            cursor.next();
          }
          return column.get();
        });
  }

  Name name(String what) {
    Token token = cursor.peek();
    if (token.kind() == Kind.URI
        || (token.kind() == Kind.IDENTIFIER && token.text().startsWith("'"))) {
      throw new SyntaxException(token.at(), "this is no string; write it in double quotes (\")");
    }
    if (token.kind() == Kind.SYMBOL && Character.isLetter(token.text().charAt(0))) {
      throw new SyntaxException(
          token.at(), "expected " + what + ", but found the keyword " + token.describe());
    }
    return new Name(token.at(), cursor.expect(Kind.IDENTIFIER, what));
  }

  /** A name, or an import's: {@code lib.Load}. */
  Name path(String what) {
    Name first = name(what);
    StringBuilder text = new StringBuilder(first.text());
    while (cursor.accept(".")) {
      text.append('.').append(name(what).text());
    }
    return new Name(first.at(), text.toString());
  }

  String text(String what) {
    Position at = cursor.here();
    Optional<String> text = Escapes.resolve(cursor.expect(Kind.STRING, what));
    if (text.isEmpty()) {
      recovery.report(at, Escapes.RULE);
    }
    return text.orElse("");
  }

  private BigInteger number() {
    Position at = cursor.here();
    String digits = cursor.next().text();
    Token next = cursor.peek();
    if (next.kind() == Kind.IDENTIFIER && !next.spaced()) {
      if (!DIGIT_GROUPS.matcher(next.text()).matches()) {
        throw new SyntaxException(
            at, "a number has only decimal digits; write it as 1000 or 1_000");
      }
      digits += cursor.next().text().replace("_", "");
    }
    if (cursor.at(".") && cursor.peek(1).kind() == Kind.INTEGER) {
      throw new SyntaxException(
          at, "numbers are whole; for 2.5 percent of x, write `x * 25 / 1000`");
    }
    if (digits.length() > 1 && digits.startsWith("0")) {
      throw new SyntaxException(at, "a number does not start with 0; group digits as in 1_000");
    }
    if (digits.length() > DIGITS_MAX) {
      throw new SyntaxException(at, "this number has more than 256 bits; write a smaller one");
    }
    return new BigInteger(digits);
  }

  TypeName type() {
    return cursor.nested(this::unnestedType);
  }

  private TypeName unnestedType() {
    Position at = cursor.here();
    if (cursor.peek().kind() == Kind.INTEGER) {
      return new TypeName.Limit(at, number());
    }
    if (cursor.at("(")) {
      List<String> names = new ArrayList<>();
      List<TypeName> columns = columns(names, this::type);
      return names.equals(List.of(""))
          ? columns.getFirst()
          : new TypeName.Tuple(at, names, columns);
    }
    String name = path("a type, such as Nat, String<64> or (owner: Address, price: Nat)").text();
    return new TypeName.Named(
        at, name, cursor.at("<") ? bracketed("<", ">", this::type) : List.of());
  }
}

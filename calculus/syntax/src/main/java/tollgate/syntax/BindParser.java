package tollgate.syntax;

import java.util.ArrayList;
import java.util.List;
import tollgate.syntax.Bind.Arrow;
import tollgate.syntax.Bind.Formals;
import tollgate.syntax.Token.Kind;

/** Parses the heads of receives, contracts and lets. */
final class BindParser {
  private static final int COST_DIGITS_MAX = 12;

  private final Cursor cursor;
  private final ExpressionParser expressions;

  BindParser(Cursor cursor, ExpressionParser expressions) {
    this.cursor = cursor;
    this.expressions = expressions;
  }

  /** Binds joined by {@code &}. */
  List<Bind> join() {
    List<Bind> binds = cursor.separated("&", this::bind);
    for (Bind bind : binds) {
      if (lifetime(bind) != lifetime(binds.getFirst())) {
        throw new SyntaxException(
            bind.channel().at(), "all parts of a join take the same arrow: `<-`, `<=` or `<<-`");
      }
    }
    return binds;
  }

  private static Arrow lifetime(Bind bind) {
    return bind.arrow() == Arrow.REPEAT || bind.arrow() == Arrow.PEEK ? bind.arrow() : Arrow.ONCE;
  }

  private Bind bind() {
    Formals formals = formals();
    if (cursor.accept("<=")) {
      return new Bind(formals, Arrow.REPEAT, expressions.name(), List.of());
    }
    if (cursor.accept("<<-")) {
      return new Bind(formals, Arrow.PEEK, expressions.name(), List.of());
    }
    if (!cursor.accept("<-")) {
      throw cursor.expected("`<-`, `<=` or `<<-`");
    }
    Name channel = expressions.name();
    if (cursor.accept("!?")) {
      return new Bind(formals, Arrow.REQUEST, channel, expressions.arguments());
    }
    Arrow arrow = cursor.accept("?!") ? Arrow.ACKNOWLEDGE : Arrow.ONCE;
    return new Bind(formals, arrow, channel, List.of());
  }

  Formals formals() {
    List<Name> patterns = new ArrayList<>();
    while (cursor.at("@") || cursor.at("_") || cursor.peek().kind() == Kind.IDENTIFIER) {
      patterns.add(formal());
      if (!cursor.accept(",")) {
        break;
      }
    }
    if (!cursor.accept("...")) {
      return new Formals(patterns, null);
    }
    cursor.expect("@");
    return new Formals(patterns, expressions.variableOrWildcard());
  }

  private Name formal() {
    Name name = expressions.name();
    if (!cursor.accept(":")) {
      return name;
    }
    return new Name(
        name.at(), name.quoted(), new Proc.Sorted(name.at(), name.proc(), sort(cursor)));
  }

  /** A sort's name. Some, such as {@code Int}, are reserved words and some are not. */
  static Proc.SortName sort(Cursor cursor) {
    Token token = cursor.peek();
    boolean isWord = token.kind() == Kind.IDENTIFIER || token.kind() == Kind.SYMBOL;
    if (!isWord || !Character.isUpperCase(token.text().charAt(0))) {
      throw cursor.expected("a sort, such as Nat or Stack");
    }
    String name = cursor.next().text();
    return new Proc.SortName(name, name.equals("Proc") || name.equals("Name") ? cost(cursor) : 0);
  }

  /** Such as {@code <200>}. */
  static long cost(Cursor cursor) {
    cursor.expect("<");
    if (cursor.peek().text().length() > COST_DIGITS_MAX) {
      throw cursor.expected("a cost of at most " + COST_DIGITS_MAX + " digits");
    }
    long cost = Long.parseLong(cursor.expect(Kind.INTEGER, "the most that it may cost"));
    cursor.expect(">");
    return cost;
  }
}

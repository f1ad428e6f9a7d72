package tollgate.syntax.service;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.syntax.Cursor;
import tollgate.syntax.Lexer;
import tollgate.syntax.Parser;
import tollgate.syntax.Position;
import tollgate.syntax.SyntaxException;
import tollgate.syntax.Token;
import tollgate.syntax.service.Declaration.Kind;
import tollgate.syntax.service.Declaration.Label;
import tollgate.syntax.service.Node.Name;

/** Parses a file that has a service or an {@code atomic} block. */
public final class ServiceParser {
  private static final Set<String> RESERVED =
      Set.of(
          ("_ true false not and or if else let var each for in require abort return try while"
                  + " break continue")
              .split(" "));

  /** Longer symbols come before their prefixes. */
  private static final List<String> SYMBOLS =
      List.of(
          "-> => <= >= == != && || ++ += -= *= /= %= { } ( ) [ ] , ; : . | & ! @ * / % + - < > = ?"
              .split(" "));

  private static final Set<String> PARTS =
      Set.of("param", "purse", "import", "const", "type", "enum", "service", "atomic");

  private final Cursor cursor;
  private final Recovery recovery;
  private final StatementParser statements;
  private final ValueParser values;

  private ServiceParser(String text) {
    List<SyntaxException> errors = new ArrayList<>();
    cursor = new Cursor(Lexer.tokens(text, RESERVED, SYMBOLS, errors::add));
    recovery = new Recovery(cursor);
    errors.forEach(recovery::report);
    statements = new StatementParser(cursor, recovery);
    values = statements.values;
  }

  /** Whether the text is meant for this grammar. One that is a plain program never is. */
  public static boolean recognizes(String text) {
    if (text.length() > Parser.SOURCE_CHARS_MAX
        || !(text.contains("service") || text.contains("atomic"))
        || !new ServiceParser(text).findsOpening()) {
      return false;
    }
    try {
      Parser.parse(text);
      return false;
    } catch (SyntaxException _) {
      return true;
    }
  }

  private boolean findsOpening() {
    for (; !recovery.atEnd(); cursor.next()) {
      Token next = cursor.peek(1);
      boolean isNamed =
          next.kind() == Token.Kind.STRING
              || (cursor.startsLine() && (next.kind() == Token.Kind.IDENTIFIER || next.is("{")));
      if ((cursor.peek().isWord("service") && isNamed)
          || (cursor.peek().isWord("import") && next.isWord("service"))
          || (cursor.peek().isWord("atomic") && (next.is("{") || next.isWord("as")))) {
        return true;
      }
    }
    return false;
  }

  /** Parses a text that this grammar {@link #recognizes}. */
  public static ServiceSource parse(String text) {
    return new ServiceParser(text).file();
  }

  /** Each {@code first.second} that a text has, in order. One that is called ends in {@code (}. */
  public static Set<String> dottedNamesIn(String text) {
    return new ServiceParser(text).dottedNames();
  }

  private Set<String> dottedNames() {
    Set<String> names = new LinkedHashSet<>();
    for (; !recovery.atEnd(); cursor.next()) {
      if (cursor.peek().kind() == Token.Kind.IDENTIFIER && cursor.peek(1).is(".")) {
        String call = cursor.peek(3).is("(") ? "(" : "";
        names.add(cursor.peek().text() + "." + cursor.peek(2).text() + call);
      }
    }
    return names;
  }

  private ServiceSource file() {
    List<Declaration> parts = new ArrayList<>();
    boolean isLost = false;
    while (!recovery.atEnd()) {
      if (isLost && !atPart()) {
        recovery.skippedNames.add(cursor.next().text());
      } else if (!cursor.accept(";")) {
        isLost = !recovery.attempt(() -> parts.addAll(part()), this::atPart);
      }
    }
    return new ServiceSource(parts, recovery.errors, recovery.skippedNames);
  }

  private boolean atPart() {
    return cursor.startsLine() && PARTS.stream().anyMatch(cursor.peek()::isWord);
  }

  private List<Declaration> part() {
    Position at = cursor.here();
    if (cursor.acceptWord("param")) {
      return cursor.separated(",", this::parameter);
    } else if (cursor.acceptWord("purse")) {
      return cursor.separated(",", () -> new Declaration.Purse(values.name("a purse's name")));
    } else if (cursor.acceptWord("import")) {
      return List.of(imported());
    } else if (cursor.acceptWord("service")) {
      return List.of(service(at));
    } else if (cursor.acceptWord("atomic")) {
      Node speaker = cursor.acceptWord("as") ? values.speaker() : null;
      return List.of(new Declaration.Atomic(at, speaker, statements.block()));
    }
    return List.of(
        definition(
            "`param`, `purse`, `import service`, `service` or `atomic` (plain Rholang needs a file of its own)"));
  }

  /** What may stand both in a service and before it. */
  private Declaration definition(String expected) {
    if (cursor.acceptWord("const")) {
      Name name = values.path("a constant's name");
      TypeName type = cursor.accept(":") ? values.type() : null;
      cursor.expect("=");
      return new Declaration.Constant(name, type, values.operand());
    }
    if (cursor.acceptWord("type")) {
      Name name = values.path("a type's name");
      cursor.expect("=");
      return new Declaration.Alias(name, values.type());
    }
    if (cursor.acceptWord("enum")) {
      return new Declaration.Enumeration(
          values.path("an enumeration's name"),
          values.bracketed("{", "}", () -> values.name("a member's name")));
    }
    throw cursor.expected(expected);
  }

  private Declaration.Parameter parameter() {
    Name name = values.name("a name");
    if (!cursor.accept(":")) {
      throw cursor.expected("a type, as in `" + name.text() + ": Nat`");
    }
    return new Declaration.Parameter(name, values.type());
  }

  private Declaration imported() {
    boolean isService = cursor.acceptWord("service");
    Name name = values.name("a name for the import");
    Label label = cursor.accept("=") ? label() : new Label(name.text(), null);
    return new Declaration.Import(
        name,
        label,
        cursor.acceptWord("from") ? values.text("a file's name in quotes") : null,
        isService);
  }

  private Label label() {
    String text = values.text("a label in quotes, such as \"shop\" or \"lot/\" ++ lot");
    return new Label(text, cursor.accept("++") ? values.name("a String parameter") : null);
  }

  private Declaration service(Position at) {
    List<Declaration> members = new ArrayList<>();
    List<Declaration> heading = new ArrayList<>();
    if (cursor.at("{")) {
      recovery.report(cursor.expected("a label and an end, as in `service \"shop\" ends never {`"));
    } else {
      recovery.attempt(() -> heading.add(heading(at, members)), () -> cursor.at("{"));
    }
    if (!cursor.accept("{")) {
      recovery.report(cursor.expected("`{`"));
    }
    while (!cursor.accept("}")) {
      if (recovery.atEnd()) {
        recovery.report(cursor.expected("`}` to close the service"));
        break;
      }
      if (!cursor.accept(";") && !cursor.accept(",")) {
        recovery.attempt(() -> members.add(member()), cursor::startsLine);
      }
    }
    return heading.isEmpty()
        ? new Declaration.Service(at, new Label("?", null), unparsedEnd(), null, null, members)
        : heading.getFirst();
  }

  private Declaration.End unparsedEnd() {
    return new Declaration.End(new Node.Broken(cursor.here()), new Node.Broken(cursor.here()));
  }

  private Declaration heading(Position at, List<Declaration> members) {
    Label label = label();
    Declaration.Upgradable upgradable = upgradable();
    Declaration.End end = end();
    Node heir = end == null && cursor.acceptWord("to") ? values.operand() : null;
    upgradable = upgradable != null ? upgradable : upgradable();
    if (!cursor.at("{")) {
      throw cursor.expected("`{`");
    }
    return new Declaration.Service(at, label, end, heir, upgradable, members);
  }

  private Declaration.@Nullable End end() {
    Declaration.End end = null;
    boolean ends = cursor.acceptWord("ends");
    if (ends && cursor.acceptWord("by")) {
      Node time = values.operand();
      if (!cursor.acceptWord("to")) {
        throw cursor.expected("`to` and the heir, who gets what the service itself owns");
      }
      end = new Declaration.End(time, values.operand());
    } else if (!ends || !cursor.acceptWord("never")) {
      throw cursor.expected("`ends never` or `ends by TIME to HEIR`");
    }
    return end;
  }

  private Declaration.@Nullable Upgradable upgradable() {
    Position at = cursor.here();
    if (!cursor.acceptWord("upgradable")) {
      return null;
    }
    TypeName factor = cursor.accept("<") ? values.type() : null;
    if (factor != null) {
      cursor.expect(">");
    }
    Node admin = cursor.acceptWord("by") ? values.operand() : null;
    if (admin == null || !cursor.acceptWord("after")) {
      throw cursor.expected(
          "the admin and the notice, as in `upgradable by owner after 86_400_000`");
    }
    return new Declaration.Upgradable(at, factor, admin, values.operand());
  }

  private Declaration member() {
    if (cursor.acceptWord("cell")) {
      Declaration.Parameter cell = parameter();
      return new Declaration.Cell(
          cell.name(), cell.type(), cursor.accept("=") ? values.expression() : null);
    } else if (cursor.acceptWord("table")) {
      Declaration.Parameter table = parameter();
      if (!cursor.accept("->") && !cursor.accept("=>")) {
        throw cursor.expected("`->` and the rows' type, which is `()` for a set");
      }
      return new Declaration.Table(table.name(), table.type(), values.type());
    } else if (cursor.acceptWord("on")) {
      Kind kind = cursor.peek().isWord("start") ? Kind.START : Kind.END;
      if (kind == Kind.END && !cursor.peek().isWord("end")) {
        throw cursor.expected("`start` or `end`");
      }
      return new Declaration.Method(kind, values.name(""), List.of(), null, statements.block());
    } else if (cursor.peek().isWord("asset") || cursor.peek().isWord("freezable")) {
      boolean isFreezable = cursor.acceptWord("freezable");
      if (!cursor.acceptWord("asset")) {
        throw cursor.expected("`asset`");
      }
      return new Declaration.Asset(values.name("an asset's name"), isFreezable);
    }
    boolean isPrivate = !cursor.acceptWord("public") && cursor.acceptWord("private");
    if (cursor.acceptWord("method")) {
      return method(isPrivate ? Kind.PRIVATE : Kind.PUBLIC);
    } else if (cursor.acceptWord("view")) {
      return method(isPrivate ? Kind.PRIVATE_VIEW : Kind.VIEW);
    }
    return definition(
        "`cell`, `table`, `method`, `private method`, `view`, `on start` or `on end`");
  }

  private Declaration method(Kind kind) {
    Name name = values.name("a method's name");
    List<Declaration.Parameter> parameters = values.bracketed("(", ")", this::parameter);
    TypeName result = cursor.accept(":") || cursor.accept("->") ? values.type() : null;
    return new Declaration.Method(kind, name, parameters, result, statements.block());
  }
}

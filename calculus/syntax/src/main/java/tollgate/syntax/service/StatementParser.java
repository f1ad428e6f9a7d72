package tollgate.syntax.service;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import tollgate.syntax.Cursor;
import tollgate.syntax.Position;
import tollgate.syntax.SyntaxException;
import tollgate.syntax.Token;
import tollgate.syntax.service.Node.Block;

/** Parses blocks. A statement ends at a semicolon, or at the end of a line where it is whole. */
final class StatementParser {
  private static final List<String> ASSIGNMENTS = List.of("=", "+=", "-=", "*=", "/=", "%=");

  final ValueParser values;

  private final Cursor cursor;
  private final Recovery recovery;

  StatementParser(Cursor cursor, Recovery recovery) {
    this.cursor = cursor;
    this.recovery = recovery;
    this.values = new ValueParser(cursor, recovery, this);
  }

  Block block() {
    Position at = cursor.expect("{").at();
    List<Node> statements = new ArrayList<>();
    while (!cursor.accept("}")) {
      Position start = cursor.here();
      if (recovery.atEnd() || recovery.atMember()) {
        recovery.report(cursor.expected("`}` to close the `{` at " + at));
        statements.add(new Node.Broken(start));
        break;
      }
      if (!cursor.accept(";")
          && !recovery.attempt(
              () -> statements.add(wholeStatement()),
              () -> atStatementEnd() && !cursor.at("else"))) {
        statements.add(new Node.Broken(start));
      }
    }
    return new Block(at, statements);
  }

  /** A block, or a {@code return} or {@code abort} without braces. */
  Block body() {
    return atExit() ? new Block(cursor.here(), List.of(exit(false))) : block();
  }

  boolean atExit() {
    return cursor.at("return") || cursor.at("abort");
  }

  boolean atStatementEnd() {
    return cursor.at(";") || cursor.at("}") || cursor.startsLine() || recovery.atEnd();
  }

  private Node wholeStatement() {
    Node statement = cursor.nested(this::statement);
    if (cursor.at("!") && !cursor.startsLine()) {
      throw new SyntaxException(
          cursor.here(), "only an imported plain name can be sent on, as in `bell!(1)`");
    }
    if (cursor.at("=")) {
      throw new SyntaxException(cursor.here(), "`=` assigns; to compare, write `==`");
    }
    if (!atStatementEnd() && !cursor.peek(-1).is("}")) {
      throw cursor.expected("`;` or a new line after the statement");
    }
    return statement;
  }

  private Node statement() {
    Token first = cursor.peek();
    if (first.is("let") || first.is("var")) {
      return let();
    } else if (first.is("require")) {
      return require();
    } else if (atExit()) {
      return exit(true);
    } else if (first.is("if")) {
      return conditional();
    } else if (first.is("each") || first.is("for")) {
      return loop();
    } else if (first.is("while") || first.is("break") || first.is("continue")) {
      throw new SyntaxException(
          first.at(),
          "there is no " + first.describe() + "; write `each x in list { if (...) { ... } }`");
    } else if (first.is("{") && cursor.peek(1).is("%")) {
      throw new SyntaxException(
          first.at(),
          "to pay for a timer from a stack, write `tick() at time from fuel else return`");
    }
    if (first.kind() == Token.Kind.IDENTIFIER && cursor.peek(1).is("!") && cursor.peek(2).is("(")) {
      Node.Name name = values.name("a name");
      cursor.next();
      return values.withFallback(
          new Node.Send(first.at(), name, values.bracketed("(", ")", values::expression)));
    }
    boolean mayAbort = cursor.accept("try");
    Node value = values.expression();
    if (value instanceof Node.Call call && !cursor.startsLine() && cursor.acceptWord("at")) {
      Node time = values.operand();
      Node fuel = !cursor.startsLine() && cursor.acceptWord("from") ? values.operand() : null;
      return values.withFallback(new Node.Timer(first.at(), call, time, fuel, mayAbort));
    }
    if (mayAbort) {
      throw new SyntaxException(
          first.at(),
          "nothing catches an abort; `try` only marks a timer, as in `try settle(id) at due`");
    }
    return ASSIGNMENTS.stream().anyMatch(cursor::at) ? assignment(value) : value;
  }

  private Node assignment(Node target) {
    Token sign = cursor.next();
    Node value = values.expression();
    return new Node.Assign(
        target.at(),
        target,
        sign.is("=")
            ? value
            : new Node.Binary(sign.at(), sign.text().substring(0, 1), target, value));
  }

  private Node let() {
    Token word = cursor.next();
    Node pattern = pattern();
    TypeName type = cursor.accept(":") ? values.type() : null;
    if (!cursor.accept("=")) {
      throw cursor.expected("`=` and a first value");
    }
    return new Node.Let(word.at(), word.is("var"), pattern, type, values.expression());
  }

  private Node pattern() {
    Position at = cursor.here();
    if (cursor.at("(")) {
      List<Node> items = values.bracketed("(", ")", () -> cursor.nested(this::pattern));
      return items.size() == 1
          ? items.getFirst()
          : new Node.Tuple(at, Collections.nCopies(items.size(), ""), items);
    }
    return cursor.accept("_") ? new Node.Name(at, "_") : values.name("a name");
  }

  private Node require() {
    Position at = cursor.next().at();
    Node condition = values.operand();
    if (cursor.accept("else")) {
      if (cursor.at("return") || cursor.at("{")) {
        throw new SyntaxException(
            cursor.here(),
            "`require` aborts with a text; to do anything else, write `if (not ...) { ... }`");
      }
      cursor.accept("abort");
      return new Node.Require(at, condition, values.operand());
    }
    return condition instanceof Node.Tuple pair && pair.items().size() == 2
        ? new Node.Require(at, pair.items().getFirst(), pair.items().getLast())
        : new Node.Require(at, condition, null);
  }

  private Node exit(boolean mayHaveFallback) {
    Token word = cursor.next();
    boolean isBare = atStatementEnd() || cursor.at(")") || cursor.at(",") || cursor.at("else");
    Node value = isBare ? null : mayHaveFallback ? values.expression() : values.operand();
    if (word.is("return")) {
      return new Node.Return(word.at(), value);
    }
    if (value == null) {
      throw new SyntaxException(word.at(), "`abort` needs a reason; write `abort \"why\"`");
    }
    return new Node.Abort(word.at(), value);
  }

  Node conditional() {
    Position at = cursor.next().at();
    Node condition = values.operand();
    Block then = body();
    if (!cursor.accept("else")) {
      return new Node.If(at, condition, then, null);
    }
    Block otherwise =
        cursor.at("if")
            ? new Block(cursor.here(), List.of(cursor.nested(this::conditional)))
            : body();
    return new Node.If(at, condition, then, otherwise);
  }

  Node loop() {
    Position at = cursor.next().at();
    boolean isBracketed = cursor.peek(2).is("in") && cursor.accept("(");
    Node pattern = pattern();
    cursor.expect("in");
    Node list = values.operand();
    if (isBracketed) {
      cursor.expect(")");
    }
    return new Node.Each(at, pattern, list, block());
  }
}

package tollgate.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import tollgate.syntax.Token.Kind;

/**
 * Parses the processes that are not expressions. It accepts a little more than Rholang's grammar: a
 * branch or a case may be any single process without braces.
 */
final class ProcessParser {
  private final Cursor cursor;
  private final ExpressionParser expressions;
  private final BindParser binds;

  ProcessParser(Cursor cursor) {
    this.cursor = cursor;
    this.expressions = new ExpressionParser(cursor, this);
    this.binds = new BindParser(cursor, expressions);
  }

  Proc parallel() {
    List<Proc> parts = cursor.separated("|", this::single);
    return parts.size() == 1 ? parts.getFirst() : new Proc.Par(parts.getFirst().at(), parts);
  }

  private Proc single() {
    return cursor.nested(this::form);
  }

  private Proc form() {
    Token first = cursor.peek();
    Position at = first.at();
    Token second = cursor.peek(1);
    if (first.is("@") || second.is("!") || second.is("!!") || second.is("!?")) {
      return send(at);
    }
    if (first.kind() == Kind.IDENTIFIER) {
      return addition(at, second);
    }
    return switch (first.kind() == Kind.SYMBOL ? first.text() : "") {
      case "new" -> fresh(cursor.next().at());
      case "if" -> conditional(cursor.next().at());
      case "for" -> receive(cursor.next().at());
      case "contract" -> contract(cursor.next().at(), contractHead());
      case "match" -> match(cursor.next().at());
      case "select" -> new Proc.Select(cursor.next().at(), alternatives(this::branch));
      case "let" -> let(cursor.next().at());
      case "bundle" -> new Proc.Bundle(cursor.next().at(), true, true, block());
      case "bundle+" -> new Proc.Bundle(cursor.next().at(), false, true, block());
      case "bundle-" -> new Proc.Bundle(cursor.next().at(), true, false, block());
      case "bundle0" -> new Proc.Bundle(cursor.next().at(), false, false, block());
      case "{%" -> signed(cursor.next());
      default -> expressions.expression();
    };
  }

  private Proc addition(Position at, Token second) {
    if (second.is("contract") && cursor.acceptWord("upgrade")) {
      return upgrading((contract, kept) -> new Proc.Upgrade(at, contract, kept));
    }
    if (second.is("<") && cursor.peek(4).is("contract") && cursor.acceptWord("upgradable")) {
      long toll = BindParser.cost(cursor);
      return upgrading((contract, kept) -> new Proc.Upgradable(at, toll, contract, kept));
    }
    if (second.is("contract") && cursor.acceptWord("upgradable")) {
      throw cursor.expected(
          "the most that a later version's call may cost, as in `upgradable<200>`");
    }
    if (second.is("{") && cursor.acceptWord("try")) {
      return new Proc.Try(at, block(), otherwise());
    }
    if (second.kind() == Kind.IDENTIFIER && !cursor.peek(2).is("=>")) {
      if (cursor.acceptWord("split")) {
        return split(at);
      }
      if (cursor.acceptWord("publish")) {
        Proc.Var name = variable();
        return new Proc.Publish(
            at, name, cursor.acceptWord("as") ? label() : new Label(name.name(), null));
      }
    }
    return expressions.expression();
  }

  private Proc send(Position at) {
    Name channel = expressions.name();
    if (cursor.accept("!?")) {
      List<Proc> data = expressions.arguments();
      if (cursor.accept(".")) {
        return new Proc.SyncSend(at, channel, data, new Proc.Nil(at));
      }
      cursor.expect(";");
      return new Proc.SyncSend(at, channel, data, single());
    }
    boolean persistent = cursor.accept("!!");
    if (!persistent && !cursor.accept("!")) {
      throw cursor.expected("`!` after a name (to use the name as a value, leave out the `@`)");
    }
    List<Proc> data = expressions.arguments();
    Proc time = cursor.acceptWord("at") ? expressions.expression() : null;
    return new Proc.Send(at, channel, persistent, data, time);
  }

  private Proc fresh(Position at) {
    List<Proc.Fresh> names = cursor.separated(",", this::freshName);
    cursor.expect("in");
    return new Proc.New(at, names, single());
  }

  private Proc.Fresh freshName() {
    Proc.Var name = variable();
    String uri = null;
    if (cursor.accept("(")) {
      uri = cursor.expect(Kind.URI, "a URI in backquotes");
      cursor.expect(")");
    }
    return new Proc.Fresh(name.at(), name.name(), uri);
  }

  private Proc conditional(Position at) {
    Token open = cursor.expect("(");
    Proc condition = parallel();
    cursor.close(open, ")");
    Proc then = single();
    return new Proc.If(at, condition, then, cursor.accept("else") ? single() : new Proc.Nil(at));
  }

  private Proc receive(Position at) {
    Token open = cursor.expect("(");
    List<List<Bind>> joins = cursor.separated(";", binds::join);
    cursor.close(open, ")");
    Proc body = block();
    Proc.Deadline deadline = null;
    if (cursor.acceptWord("until")) {
      if (joins.size() > 1) {
        throw new SyntaxException(at, "a deadline covers one join: write `&` in place of `;`");
      }
      deadline = new Proc.Deadline(expressions.expression(), otherwise());
    }
    for (List<Bind> join : joins.subList(1, joins.size()).reversed()) {
      cursor.deepen();
      body = new Proc.Receive(join.getFirst().channel().at(), join, body, null);
    }
    return new Proc.Receive(at, joins.getFirst(), body, deadline);
  }

  private Proc upgrading(BiFunction<Proc.Receive, List<Proc.Var>, Proc> whole) {
    Position at = cursor.expect("contract").at();
    Bind head = contractHead();
    List<Proc.Var> kept =
        cursor.acceptWord("keeps") ? cursor.separated(",", this::variable) : List.of();
    return whole.apply(contract(at, head), kept);
  }

  private Bind contractHead() {
    Name channel = expressions.name();
    Token open = cursor.expect("(");
    Bind bind = new Bind(binds.formals(), Bind.Arrow.REPEAT, channel, List.of());
    cursor.close(open, ")");
    return bind;
  }

  private Proc.Receive contract(Position at, Bind bind) {
    cursor.expect("=");
    return new Proc.Receive(at, List.of(bind), block(), null);
  }

  private Proc match(Position at) {
    Proc target = expressions.expression();
    return new Proc.Match(at, target, alternatives(this::matchCase));
  }

  private Proc.Case matchCase() {
    Proc pattern = expressions.expression();
    cursor.expect("=>");
    return new Proc.Case(pattern, single());
  }

  private Proc.Receive branch() {
    Position at = cursor.here();
    List<Bind> join = binds.join();
    cursor.expect("=>");
    return new Proc.Receive(at, join, single(), null);
  }

  private <T> List<T> alternatives(Supplier<T> alternative) {
    Token open = cursor.expect("{");
    List<T> all = new ArrayList<>();
    do {
      all.add(alternative.get());
      if (cursor.at("|")) {
        throw new SyntaxException(cursor.here(), "put braces around a case that has a `|`");
      }
    } while (!cursor.at("}") && cursor.peek().kind() != Kind.END);
    cursor.close(open, "}");
    return all;
  }

  private Proc let(Position at) {
    List<Proc.Declaration> declarations = cursor.separated("&", this::declaration);
    if (cursor.accept(";")) {
      return new Proc.Let(at, declarations, cursor.nested(() -> let(cursor.here())));
    }
    cursor.expect("in");
    return new Proc.Let(at, declarations, cursor.at("{") ? block() : single());
  }

  private Proc.Declaration declaration() {
    Bind.Formals formals = binds.formals();
    // F1R3FLY's grammar also has `let x = value`.
    if (!cursor.accept("=")) {
      cursor.expect("<-");
    }
    return new Proc.Declaration(formals, cursor.separated(",", this::parallel));
  }

  private Proc signed(Token open) {
    Proc body = parallel();
    cursor.close(open, "%}");
    Token bracket = cursor.expect("[");
    Proc payer = expressions.signature();
    Proc bodyPayer = expressions.acceptLollipop() ? expressions.signature() : null;
    cursor.close(bracket, "]");
    Proc otherwise = cursor.accept("else") ? single() : null;
    return new Proc.Signed(open.at(), body, payer, bodyPayer, otherwise);
  }

  private Proc split(Position at) {
    Proc.Var stack = variable();
    cursor.expectWord("at");
    Proc amount = expressions.expression();
    cursor.expectWord("into");
    Proc.Var part = variable();
    cursor.expect(",");
    return new Proc.Split(at, stack, amount, part, variable(), block(), otherwise());
  }

  private Proc otherwise() {
    cursor.expect("else");
    return single();
  }

  /** The braces of a body. Empty ones hold {@code Nil}, where in an expression they are a map. */
  private Proc block() {
    Token open = cursor.expect("{");
    Proc body = cursor.at("}") ? new Proc.Nil(open.at()) : parallel();
    cursor.close(open, "}");
    return body;
  }

  Label label() {
    String text = cursor.expect(Kind.STRING, "a label in quotes");
    return new Label(text, cursor.accept("++") ? variable() : null);
  }

  Proc.Var variable() {
    return new Proc.Var(cursor.here(), cursor.expect(Kind.IDENTIFIER, "a variable"));
  }
}

package tollgate.syntax;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.syntax.Proc.Collection;
import tollgate.syntax.Token.Kind;

/** Parses expressions, patterns and names, by precedence climbing over Rholang's levels. */
final class ExpressionParser {
  private static final int LEVEL_UNARY = 10;
  private static final int LEVEL_METHOD = 11;
  private static final int LEVEL_NAME = 12;
  private static final int LEVEL_COMPLEMENT = 15;

  /** Reading a number takes time that is quadratic in its length. */
  private static final int DIGITS_MAX = 10_000;

  private static final List<Operator> OPERATORS = List.of(Operator.values());

  private final Cursor cursor;
  private final ProcessParser processes;

  /** Between a signed term's brackets {@code -o} is an arrow. Elsewhere it subtracts {@code o}. */
  private boolean inSignature;

  ExpressionParser(Cursor cursor, ProcessParser processes) {
    this.cursor = cursor;
    this.processes = processes;
  }

  Proc expression() {
    return climb(0);
  }

  Proc signature() {
    inSignature = true;
    Proc signature = expression();
    inSignature = false;
    return signature;
  }

  boolean acceptLollipop() {
    return atLollipop() && cursor.accept("-") && cursor.acceptWord("o");
  }

  private boolean atLollipop() {
    return cursor.at("-") && cursor.peek(1).isWord("o") && !cursor.peek(1).spaced();
  }

  Name name() {
    Position at = cursor.here();
    if (cursor.accept("@")) {
      return new Name(at, true, operand(LEVEL_NAME));
    }
    if (!cursor.at("_") && cursor.peek().kind() != Kind.IDENTIFIER) {
      throw cursor.expected("a name: a variable, or `@` and a process");
    }
    return new Name(at, false, variableOrWildcard());
  }

  Proc variableOrWildcard() {
    return cursor.at("_") ? new Proc.Wildcard(cursor.next().at()) : processes.variable();
  }

  List<Proc> arguments() {
    Token open = cursor.expect("(");
    List<Proc> arguments = elements(")");
    cursor.close(open, ")");
    return arguments;
  }

  private Proc operand(int levelMin) {
    return cursor.nested(() -> climb(levelMin));
  }

  private Proc climb(int levelMin) {
    Proc left = prefixed(levelMin);
    while (true) {
      Position at = cursor.here();
      Operator operator = operator();
      if (operator != null && operator.level >= levelMin) {
        cursor.next();
        cursor.deepen();
        Proc right = operand(operator == Operator.CONS ? operator.level : operator.level + 1);
        left = new Proc.Binary(at, operator, left, right);
      } else if (levelMin <= LEVEL_METHOD && cursor.accept(".")) {
        cursor.deepen();
        String method = cursor.expect(Kind.IDENTIFIER, "a method's name");
        left = new Proc.Method(at, left, method, arguments());
      } else {
        return left;
      }
    }
  }

  private @Nullable Operator operator() {
    if (inSignature && atLollipop()) {
      return null;
    }
    for (Operator operator : OPERATORS) {
      if (cursor.at(operator.symbol)) {
        return operator;
      }
    }
    return null;
  }

  private Proc prefixed(int levelMin) {
    Position at = cursor.here();
    if (cursor.accept("not")) {
      return new Proc.Not(at, operand(LEVEL_UNARY));
    }
    if (cursor.accept("-")) {
      boolean isLiteral = cursor.peek().kind() == Kind.INTEGER && !cursor.peek(1).is(".");
      return isLiteral ? integer(at, digits().negate()) : new Proc.Negate(at, operand(LEVEL_UNARY));
    }
    if (cursor.accept("~")) {
      return new Proc.Complement(at, operand(LEVEL_COMPLEMENT));
    }
    if (cursor.accept("*")) {
      return new Proc.Drop(at, name());
    }
    if (cursor.accept("=")) {
      cursor.accept("*");
      return new Proc.VarRef(at, processes.variable().name());
    }
    // In `contract @x(...)` the brackets hold patterns, so a name is never a call.
    if (levelMin != LEVEL_NAME && cursor.peek().kind() == Kind.IDENTIFIER && opensTightly(1)) {
      return new Proc.Call(at, cursor.next().text(), arguments());
    }
    return primary(at);
  }

  private boolean opensTightly(int ahead) {
    return cursor.peek(ahead).is("(") && !cursor.peek(ahead).spaced();
  }

  private Proc primary(Position at) {
    return switch (cursor.peek().kind()) {
      case IDENTIFIER -> processes.variable();
      case INTEGER -> integer(at, digits());
      case STRING -> new Proc.Text(at, cursor.next().text());
      case URI -> new Proc.Uri(at, cursor.next().text());
      case SYMBOL -> symbolic(at);
      case END -> throw cursor.expected("a process");
    };
  }

  private Proc symbolic(Position at) {
    Token token = cursor.next();
    return switch (token.text()) {
      case "Nil" -> new Proc.Nil(at);
      case "_" -> new Proc.Wildcard(at);
      case "true", "false" -> new Proc.Bool(at, token.is("true"));
      case "BigInt" -> opensTightly(0) ? bigInteger(at) : new Proc.SimpleType(at, token.text());
      case "Bool", "Int", "String", "Uri", "ByteArray" -> new Proc.SimpleType(at, token.text());
      case "#" -> new Proc.ProgramLock(at, processes.variable().name());
      case "[" -> collection(token, Collection.Kind.LIST, elements("]"), "]");
      case "Set" -> collection(cursor.expect("("), Collection.Kind.SET, elements(")"), ")");
      case "(" -> parenthesized(token);
      case "{" -> braced(token);
      default -> throw new SyntaxException(at, "expected a process, but found " + token.describe());
    };
  }

  private Proc parenthesized(Token open) {
    if (cursor.accept(")")) {
      return new Proc.EmptyStack(open.at());
    }
    Proc result = processes.parallel();
    if (cursor.accept(",")) {
      List<Proc> elements = elements(")");
      elements.addFirst(result);
      result = new Collection(open.at(), Collection.Kind.TUPLE, elements, null);
    }
    cursor.close(open, ")");
    return result;
  }

  private Proc braced(Token open) {
    List<Proc> entries = new ArrayList<>();
    while (!cursor.at("}") && !cursor.at("...")) {
      Proc key = processes.parallel();
      if (entries.isEmpty() && !cursor.at(":")) {
        cursor.close(open, "}");
        return key;
      }
      cursor.expect(":");
      entries.add(key);
      entries.add(processes.parallel());
      if (!cursor.accept(",")) {
        break;
      }
    }
    return collection(open, Collection.Kind.MAP, entries, "}");
  }

  private List<Proc> elements(String closer) {
    List<Proc> elements = new ArrayList<>();
    while (!cursor.at(closer) && !cursor.at("...")) {
      elements.add(processes.parallel());
      if (!cursor.accept(",")) {
        break;
      }
    }
    return elements;
  }

  private Proc collection(Token open, Collection.Kind kind, List<Proc> elements, String closer) {
    Proc rest = cursor.accept("...") ? variableOrWildcard() : null;
    cursor.close(open, closer);
    return new Collection(open.at(), kind, elements, rest);
  }

  private Proc bigInteger(Position at) {
    cursor.expect("(");
    BigInteger value = cursor.accept("-") ? digits().negate() : digits();
    cursor.expect(")");
    return new Proc.BigInt(at, value);
  }

  private static Proc integer(Position at, BigInteger value) {
    if (value.bitLength() >= Long.SIZE) {
      throw new SyntaxException(at, "this number does not fit 64 bits");
    }
    return new Proc.Int(at, value.longValue());
  }

  private BigInteger digits() {
    Position at = cursor.here();
    String digits = cursor.expect(Kind.INTEGER, "a number");
    if (digits.length() > DIGITS_MAX) {
      throw new SyntaxException(at, "this number has more than " + DIGITS_MAX + " digits");
    }
    return new BigInteger(digits);
  }
}

package tollgate.syntax;

/** The binary operators. A higher level binds tighter. */
public enum Operator {
  CONS("::", 1),
  TENSOR("(*)", 2),
  OR("or", 4),
  SHORT_OR("||", 4),
  AND("and", 5),
  SHORT_AND("&&", 5),
  MATCHES("matches", 6),
  EQUAL("==", 6),
  NOT_EQUAL("!=", 6),
  LESS("<", 7),
  LESS_OR_EQUAL("<=", 7),
  GREATER(">", 7),
  GREATER_OR_EQUAL(">=", 7),
  PLUS("+", 8),
  MINUS("-", 8),
  CONCAT("++", 8),
  DIFFERENCE("--", 8),
  TIMES("*", 9),
  DIVIDE("/", 9),
  REMAINDER("%", 9),
  INTERPOLATE("%%", 9),
  PATTERN_OR("\\/", 13),
  PATTERN_AND("/\\", 14);

  final String symbol;
  final int level;

  Operator(String symbol, int level) {
    this.symbol = symbol;
    this.level = level;
  }

  public String symbol() {
    return symbol;
  }
}

package tollgate.kernel;

/** The byte that starts each node of an encoded term. Constants may only be appended. */
enum Tag {
  END,
  PAR,
  NEW,
  SEND,
  RECEIVE,
  IF,
  MATCH,
  EVAL,
  FUND,
  TRY,
  SPLIT,
  DEPOSIT,
  EMIT,
  RETIRE,
  VAR,
  CONST,
  APPLY,
  MATCHES,
  QUOTE,
  WILDCARD,
  BIND,
  LITERAL,
  SAME,
  TYPE,
  COMPOUND,
  AND,
  OR,
  NOT
}

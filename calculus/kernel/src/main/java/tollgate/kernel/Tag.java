package tollgate.kernel;

/**
 * The byte that starts each node of an encoded term. They are plain numbers because a switch on an
 * enum takes three more loads, which hostile input makes the processor wait for at every node.
 */
final class Tag {
  static final int END = 0;
  static final int PAR = 1;
  static final int NEW = 2;
  static final int SEND = 3;
  static final int RECEIVE = 4;
  static final int IF = 5;
  static final int MATCH = 6;
  static final int EVAL = 7;
  static final int FUND = 8;
  static final int TRY = 9;
  static final int SPLIT = 10;
  static final int DEPOSIT = 11;
  static final int EMIT = 12;
  static final int RETIRE = 13;
  static final int VAR = 14;
  static final int CONST = 15;
  static final int APPLY = 16;
  static final int MATCHES = 17;
  static final int QUOTE = 18;
  static final int WILDCARD = 19;
  static final int BIND = 20;
  static final int LITERAL = 21;
  static final int SAME = 22;
  static final int TYPE = 23;
  static final int COMPOUND = 24;
  static final int AND = 25;
  static final int OR = 26;
  static final int NOT = 27;

  private Tag() {}
}

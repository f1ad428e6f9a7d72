package tollgate.kernel.service.codec;

/** The byte that starts each encoded term or binder, or stands for a term that is left out. */
final class Tag {
  static final int ABSENT = 0;
  static final int LITERAL = 1;
  static final int WIDE_LITERAL = 2;
  static final int INPUT = 3;
  static final int PURSE = 4;
  static final int LOCAL = 5;
  static final int CELL = 6;
  static final int BLOCK = 7;
  static final int LET = 8;
  static final int ASSIGN = 9;
  static final int FIT = 10;
  static final int BLANK = 11;
  static final int SELECT = 12;
  static final int IF = 13;
  static final int EACH = 14;
  static final int RETURN = 15;
  static final int ABORT = 16;
  static final int APPLY = 17;
  static final int PUT = 18;
  static final int LOOKUP = 19;
  static final int SCAN = 20;
  static final int CALL = 21;
  static final int INVOKE = 22;
  static final int SCHEDULE = 23;
  static final int SKIP = 24;
  static final int BIND = 25;
  static final int FIELDS = 26;
  static final int ADDRESS_OF = 27;
  static final int SEND = 28;

  private Tag() {}
}

package tollgate.kernel;

/** The ceilings of the calculus. The checker holds programs to them, and the machine values. */
public final class Limits {
  /** An encoded program, attached source included. */
  public static final int PROGRAM_BYTES_MAX = 64 * 1024;

  /** The depth of a program's tree of processes, expressions and patterns, across all bodies. */
  public static final int NESTING_MAX = 512;

  /** The slots in scope at once in one frame. */
  public static final int SLOTS_MAX = 256;

  /** The stack variables in scope at once in one frame. */
  public static final int STACKS_MAX = 64;

  /** The fields of a message. */
  public static final int ARITY_MAX = 16;

  /** The channels of a join. */
  public static final int JOIN_MAX = 16;

  /** The operands of a primitive, and the parts of a pattern. */
  public static final int OPERANDS_MAX = 256;

  /** The terms of one linear form. */
  public static final int TERMS_MAX = 4;

  /** The terms in one body's hand: its reserve's and its tolls' together. */
  public static final int MEASURES_MAX = 8;

  /** The entries of each list in a program's header. */
  public static final int HEADER_ENTRIES_MAX = 64;

  /** The draws of a program. Each may walk an argument, so there are few. */
  public static final int DRAWS_MAX = 16;

  /** The formulas of a program. Each may walk an argument too. */
  public static final int FORMULAS_MAX = 16;

  /** The operators and operands of one formula. */
  public static final int FORMULA_NODES_MAX = 31;

  /** A name or label in a program's header, in UTF-8. */
  public static final int LABEL_BYTES_MAX = 128;

  /** The weight of one value. See {@link Data#weightBytes}. */
  public static final int VALUE_BYTES_MAX = 64 * 1024;

  /** What each node of a value weighs, besides its text or bytes. */
  public static final int NODE_BYTES = 8;

  /** The items of a list or set, or the entries of a map, as the limit on weight implies. */
  public static final int ITEMS_MAX = VALUE_BYTES_MAX / NODE_BYTES;

  /** The depth of a value. A scalar has depth 1. */
  public static final int VALUE_DEPTH_MAX = 64;

  private Limits() {}
}

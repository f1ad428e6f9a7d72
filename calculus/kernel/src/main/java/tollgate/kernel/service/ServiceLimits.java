package tollgate.kernel.service;

import tollgate.kernel.Limits;

/** The ceilings of services, beside the {@link Limits} that they share with all programs. */
public final class ServiceLimits {
  /**
   * The depth of a routine's terms and patterns, counted on through calls of its own service's
   * methods. It is low, so that every walk may recurse.
   */
  public static final int NESTING_MAX = 96;

  /**
   * The depth of terms, counted through all services, from which one more may be called. The
   * machine tests it, so that a call never needs more than a quarter of a thread's stack.
   */
  public static final int INVOKE_NESTING_MAX = 160;

  /**
   * Each of a service's assets, cells, tables and methods, and the methods assumed of an import.
   */
  public static final int MEMBERS_MAX = 64;

  /** The services that one call can reach: its imports, and theirs. */
  public static final int FOOTPRINT_MAX = 16;

  /** The nodes of a type, written or inferred. */
  public static final int TYPE_NODES_MAX = 48;

  /** The key of a row. */
  public static final int KEY_BYTES_MAX = 512;

  /** The value of a row. */
  public static final int ROW_BYTES_MAX = 4096;

  /** All of a service's cells together, and all of a method's parameters. */
  public static final int FIELDS_BYTES_MAX = Limits.VALUE_BYTES_MAX;

  /** A value whose type is inferred. A declared type, or an event, has the limit of any value. */
  public static final int COMPUTED_BYTES_MAX = 1 << 20;

  /** The text of an abort, which a receipt shows though no call declares work for that. */
  public static final int ABORT_BYTES_MAX = 1024;

  /** The bits of any number, its sign included. */
  public static final int NUMBER_BITS = 256;

  /** The ticks of one call. */
  public static final long WORK_MAX = 1 << 21;

  /** The steps or the room of one call, its timers included. */
  public static final long COUNT_MAX = Integer.MAX_VALUE;

  /** All that there can be of one asset. */
  public static final long SUPPLY_MAX = (1L << 62) - 1;

  private ServiceLimits() {}
}

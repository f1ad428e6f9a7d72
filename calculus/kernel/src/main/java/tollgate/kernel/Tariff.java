package tollgate.kernel;

/**
 * What a network asks as a deposit for the state that it keeps, and how much it keeps and does at
 * most. The genesis fixes them.
 *
 * @param tokensPerUnit the deposit for each {@value #UNIT_BYTES} bytes
 * @param cutCores the cores that every validator has, by which cuts are sized from rules 6 on
 */
public record Tariff(long tokensPerUnit, long capacityBytes, int cutCores) {
  /** Deposits come in whole units, so that a term has few depositors. */
  public static final int UNIT_BYTES = 256;

  public static final long CAPACITY_BYTES_DEFAULT = 256L << 30;
  public static final long CAPACITY_BYTES_MIN = 64 << 10;
  public static final long CAPACITY_BYTES_MAX = 1L << 50;
  public static final long TOKENS_PER_UNIT_MAX = 1L << 48;
  public static final int CUT_CORES_MAX = 8;

  /** A unit costs what a step does, so a few tokens go a long way. */
  public static final Tariff DEVELOPMENT = new Tariff(1, CAPACITY_BYTES_DEFAULT);

  /** More than any supply, and little enough to add to a demand. */
  private static final long UNAFFORDABLE = 1L << 62;

  public Tariff {
    if (cutCores < 1 || cutCores > CUT_CORES_MAX) {
      throw new IllegalArgumentException("cuts are sized for 1 to " + CUT_CORES_MAX + " cores");
    }
    if (tokensPerUnit < 1 || tokensPerUnit > TOKENS_PER_UNIT_MAX) {
      throw new IllegalArgumentException(
          "the deposit for " + UNIT_BYTES + " bytes must be from 1 to " + TOKENS_PER_UNIT_MAX);
    }
    if (capacityBytes < CAPACITY_BYTES_MIN || capacityBytes > CAPACITY_BYTES_MAX) {
      throw new IllegalArgumentException(
          "the capacity must be from "
              + CAPACITY_BYTES_MIN
              + " to "
              + CAPACITY_BYTES_MAX
              + " bytes");
    }
  }

  /** With cuts for one core. */
  public Tariff(long tokensPerUnit, long capacityBytes) {
    this(tokensPerUnit, capacityBytes, 1);
  }

  public Tariff withCutCores(int cores) {
    return new Tariff(tokensPerUnit, capacityBytes, cores);
  }

  /** The price at which a full ledger holds half of the supply, or 1 if that is more. */
  public static Tariff lockingHalfOf(long supply, long capacityBytes) {
    long price = Math.ceilDiv(supply / 2, Math.max(1, units(capacityBytes)));
    return new Tariff(Math.clamp(price, 1, TOKENS_PER_UNIT_MAX), capacityBytes);
  }

  public static long units(long bytes) {
    return Math.ceilDiv(bytes, UNIT_BYTES);
  }

  public long tokensFor(long units) {
    return units > UNAFFORDABLE / tokensPerUnit ? UNAFFORDABLE : units * tokensPerUnit;
  }

  public long unitsFor(long tokens) {
    return tokens / tokensPerUnit;
  }

  /** Past this, the rest of the capacity is for what is open to finish. */
  public long nearlyFullBytes() {
    return capacityBytes / 16 * 15;
  }

  /** So many labels of ended code are kept with no deposit. Each further one keeps a unit. */
  public long freeLabelsMax() {
    return units(capacityBytes) / 64;
  }

  /** What the ledger takes at once with no deposit behind it. More it takes only slowly. */
  public long unpaidBytesMax() {
    return capacityBytes / 8;
  }
}

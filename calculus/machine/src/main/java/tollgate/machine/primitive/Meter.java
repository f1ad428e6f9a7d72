package tollgate.machine.primitive;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Limits;
import tollgate.machine.value.Fault;

/**
 * Counts work in ticks, each about the time to visit one node of a value. Tokens pay for steps,
 * which differ a thousandfold in work; ticks are what slices and cuts are budgeted in.
 */
public final class Meter {
  /** The ticks of a simple step, which is the unit of a budget. */
  public static final int STEP_TICKS = 8;

  /** The ticks of a byte that may be stored, which bound how fast the state can grow. */
  public static final int STORED_BYTE_TICKS = 1;

  /** What is left of a limit, at most, once unforeseen work has passed it. */
  private static final int GRACE_TICKS = 1 << 18;

  private long ticks;
  private long startTicks;
  private boolean hasHadGrace;
  private long limitTicks = Long.MAX_VALUE;

  /** All the ticks charged so far. */
  public long ticks() {
    return ticks;
  }

  /**
   * Runs something whose charges fault past so many more ticks. The limit ends with it, so it never
   * reaches the work that follows, which no one could take back.
   */
  public <T extends @Nullable Object> T within(long moreTicks, Supplier<T> work) {
    allow(moreTicks);
    try {
      return work.get();
    } finally {
      limitTicks = Long.MAX_VALUE;
    }
  }

  /** Lets {@link #charge} take so many more ticks, until further notice. Only rules 3 do so. */
  public void allow(long moreTicks) {
    startTicks = ticks;
    limitTicks = ticks + moreTicks;
    hasHadGrace = false;
  }

  /** Charges for work that is about to be done, or faults instead if that passes the limit. */
  public void charge(long moreTicks) {
    if (moreTicks > limitTicks - ticks) {
      ticks = Math.max(ticks, limitTicks);
      throw new Fault(Fault.Reason.WORK_LIMIT, "one activation may not do so much work");
    }
    ticks += moreTicks;
  }

  /** Those charged since the present limit was set. */
  public long usedTicks() {
    return ticks - startTicks;
  }

  /** Charges for visiting each node of values that weigh so much. */
  public void chargeWalk(long weightBytes) {
    charge(weightBytes / Limits.NODE_BYTES);
  }

  /** Charges for comparing values that weigh so much in a search, or a sort, of so many. */
  public void chargeOrdering(long weightBytes, long count) {
    chargeWalk(2 * weightBytes * (Long.SIZE - Long.numberOfLeadingZeros(count)));
  }

  /**
   * Counts work whose size another party chose. The first time that it would use up the limit, some
   * is left, so that the other party cannot fault the code that asked.
   */
  public void countUnforeseen(long moreTicks) {
    long graceTicks = Math.min(GRACE_TICKS, limitTicks - ticks);
    ticks += moreTicks;
    if (!hasHadGrace && limitTicks - ticks < graceTicks) {
      hasHadGrace = true;
      limitTicks = ticks + graceTicks;
    }
  }

  /** Counts work that cannot be refused. */
  public void count(long moreTicks) {
    ticks += moreTicks;
  }
}

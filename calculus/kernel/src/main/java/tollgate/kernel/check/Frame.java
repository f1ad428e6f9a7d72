package tollgate.kernel.check;

import java.util.List;
import tollgate.kernel.Body;
import tollgate.kernel.Limits;
import tollgate.kernel.Linear;
import tollgate.kernel.Measure;
import tollgate.kernel.check.Refusal.Cause;

/**
 * The variables in scope in one body, and which of its stacks the path being checked has moved. The
 * moved ones are the bits of one word, so a branch costs the same however many stacks are live.
 */
final class Frame {
  private final Known[] slots = new Known[Limits.SLOTS_MAX];
  private final byte[] bitOfSlot = new byte[Limits.SLOTS_MAX];
  private int captures;
  private int size;
  private int stacks;
  private long moved;

  /**
   * Starts a body. Its captures stay as they were known outside until they are read, and only their
   * constant sizes count then. Those that the body's funds measure are forgotten now.
   */
  void enter(Known[] captured, Linear funds) {
    captures = captured.length;
    size = captures;
    stacks = 0;
    moved = 0;
    System.arraycopy(captured, 0, slots, 0, captures);
    for (int slot = 0; slot < captured.length; slot++) {
      if (captured[slot].isStack()) {
        trackStack(slot);
      }
    }
    for (int i = 0; i < funds.terms().size(); i++) {
      for (Measure m = funds.terms().get(i).measure(); m != null; m = m.times()) {
        forgetSize(m.high());
        forgetSize(m.low());
      }
    }
  }

  private void forgetSize(int slot) {
    if (slot != Measure.NONE) {
      slots[slot] = slots[slot].withSize(null);
    }
  }

  int size() {
    return size;
  }

  void bind(int slot, Known value) {
    Refuse.unless(slot == size, Cause.SCOPE, "a binder does not take the next free slot");
    Refuse.unless(size < Limits.SLOTS_MAX, Cause.LIMIT, "too many variables are in scope");
    if (value.isStack()) {
      trackStack(slot);
    }
    slots[size++] = value;
  }

  private void trackStack(int slot) {
    Refuse.unless(stacks < Limits.STACKS_MAX, Cause.LIMIT, "too many stacks are in scope");
    moved &= ~(1L << stacks);
    bitOfSlot[slot] = (byte) stacks++;
  }

  /** What is known of a variable that has been found in scope. */
  Known known(int slot) {
    return slot < captures ? slots[slot].captured(slot) : slots[slot];
  }

  /** Looks at a variable without moving it. */
  Known inspect(int slot) {
    stackBit(slot);
    return known(slot);
  }

  /** Uses a variable, which moves a stack. */
  Known use(int slot) {
    moved |= stackBit(slot);
    return known(slot);
  }

  /** Uses what a body captures. One that can run more than once may not capture a stack. */
  Known[] capture(Body body, boolean runsOnce) {
    List<Integer> captured = body.captures();
    Known[] values = new Known[captured.size()];
    for (int i = 0; i < values.length; i++) {
      int slot = captured.get(i);
      long bit = stackBit(slot);
      Refuse.unless(runsOnce || bit == 0, Cause.LINEARITY, "a contract or quote captures a stack");
      moved |= bit;
      values[i] = slots[slot];
    }
    return values;
  }

  /** Refuses a variable that cannot be used. It gives a stack's bit, and 0 for any other value. */
  private long stackBit(int slot) {
    Refuse.unless(slot < size, Cause.SCOPE, "a variable is out of scope");
    long bit = slots[slot].isStack() ? 1L << bitOfSlot[slot] : 0;
    Refuse.unless((moved & bit) == 0, Cause.LINEARITY, "a stack is used after it was moved");
    return bit;
  }

  /** Alternatives, each with a scope of its own. A stack that any of them moves counts as moved. */
  final class Choice {
    private final int sizeBefore = size;
    private final int stacksBefore = stacks;
    private final long movedBefore = moved;
    private long movedByAny = moved;

    void endAlternative() {
      movedByAny |= moved;
      size = sizeBefore;
      stacks = stacksBefore;
      moved = movedBefore;
    }

    void close() {
      moved = movedByAny;
    }
  }

  /** Ends the scope of the last few variables, none of which is a stack. */
  void release(int count) {
    size -= count;
  }
}

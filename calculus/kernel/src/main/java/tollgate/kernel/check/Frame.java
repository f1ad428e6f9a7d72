package tollgate.kernel.check;

import java.util.Arrays;
import java.util.List;
import tollgate.kernel.Body;
import tollgate.kernel.Limits;
import tollgate.kernel.check.Refusal.Cause;

/**
 * The variables in scope in one body, and which of its stacks the path being checked has moved. The
 * moved ones are the bits of one word, so a branch costs the same however many stacks are live.
 */
final class Frame {
  private final Known[] slots = new Known[Limits.SLOTS_MAX];
  private final byte[] bitOfSlot = new byte[Limits.SLOTS_MAX];
  private final Account account;
  private int captures;
  private int size;
  private int stacks;
  private long moved;

  Frame(Account account) {
    this.account = account;
  }

  /** Starts a body. What was known of its captures outside is translated when they are read. */
  void enter(List<Known> captured) {
    captures = captured.size();
    size = 0;
    stacks = 0;
    moved = 0;
    for (int slot = 0; slot < captures; slot++) {
      bind(slot, captured.get(slot));
    }
  }

  int size() {
    return size;
  }

  void bind(int slot, Known value) {
    Refused.unless(slot == size, Cause.SCOPE, "a binder does not take the next free slot");
    Refused.unless(size < Limits.SLOTS_MAX, Cause.LIMIT, "too many variables are in scope");
    if (value.isStack()) {
      Refused.unless(stacks < Limits.STACKS_MAX, Cause.LIMIT, "too many stacks are in scope");
      moved &= ~(1L << stacks);
      bitOfSlot[slot] = (byte) stacks++;
    }
    slots[size++] = value;
  }

  /** Looks at a variable without moving it. */
  Known inspect(int slot) {
    Refused.unless(slot < size, Cause.SCOPE, "a variable is out of scope");
    boolean isGone = slots[slot].isStack() && (moved & (1L << bitOfSlot[slot])) != 0;
    Refused.unless(!isGone, Cause.LINEARITY, "a stack is used after it was moved");
    return slot < captures ? slots[slot].captured(slot, account) : slots[slot];
  }

  /** Uses a variable, which moves a stack. */
  Known use(int slot) {
    Known value = inspect(slot);
    if (value.isStack()) {
      moved |= 1L << bitOfSlot[slot];
    }
    return value;
  }

  /** Uses what a body captures. One that can run more than once may not capture a stack. */
  List<Known> capture(Body body, boolean runsOnce) {
    Known[] values = new Known[body.captures().size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = use(body.captures().get(i));
      Refused.unless(
          runsOnce || !values[i].isStack(),
          Cause.LINEARITY,
          "a contract or quote captures a stack");
    }
    return Arrays.asList(values);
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

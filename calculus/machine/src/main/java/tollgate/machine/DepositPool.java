package tollgate.machine;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.machine.edition.Gate;
import tollgate.machine.primitive.Meter;
import tollgate.machine.state.Port;
import tollgate.machine.state.Run;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Stack;
import tollgate.machine.value.Value;

/**
 * The tokens that one run has for deposits: what its deployment put up, and what came free with the
 * terms that it took. A new term takes first the deposit of one that left the same channel, so that
 * state which is put back keeps its depositors and the caller pays only for the growth.
 *
 * <p>Between cuts the tokens lie with the run and its tasks. Those that came free then carry their
 * channel's mark in place of an owner, which a deposit has no other use for.
 */
final class DepositPool {
  /** Before, a cut's end made them the run's own. */
  static final Gate MARKS_CHANNELS = Gate.since(5);

  /** Older ones go home at once, so that a run which clears much holds little. */
  private static final int FREED_MAX = 32;

  private static final int MARKING_TICKS = 16;

  private record Freed(@Nullable Hash mark, Stack deposit) {}

  private final Run run;
  private final Meter meter;
  private final boolean marksChannels;
  private final List<Freed> freed = new ArrayList<>(2);
  private Stack own = Stack.EMPTY;

  /** The units by which the run may yet grow the state in this cut, while room is rationed. */
  long spareUnits;

  /** The tokens that it has burnt in this cut while room was rationed. */
  long burnt;

  DepositPool(Run run, Stack carried, long spareUnits, Meter meter, boolean marksChannels) {
    this.run = run;
    this.meter = meter;
    this.marksChannels = marksChannels;
    this.spareUnits = spareUnits;
    if (marksChannels) {
      sortOut(carried);
    } else {
      own = carried;
    }
  }

  Run run() {
    return run;
  }

  /** Takes in a deposit that came free, and returns one that must go home to make room, if any. */
  Stack add(Port.@Nullable Id channel, Stack deposit) {
    if (channel == null && marksChannels) {
      sortOut(deposit);
    } else if (deposit.runCount() == 1 && isOwn(deposit.run(0))) {
      own = own.join(deposit);
    } else {
      freed.add(new Freed(markOf(channel), deposit));
    }
    Stack overflow = Stack.EMPTY;
    while (freed.size() > FREED_MAX) {
      overflow = overflow.join(freed.removeFirst().deposit());
    }
    return overflow;
  }

  /** So many tokens for a term on a channel, or all that there are. */
  Stack take(Port.@Nullable Id channel, long tokens) {
    Stack taken =
        channel == null ? Stack.EMPTY : takeFreed(Stack.EMPTY, markOf(channel), tokens, false);
    return takeFreed(takeOwn(taken, tokens), null, tokens, false);
  }

  /** The same for the run or a task to hold until a later cut. */
  Stack takeToCarry(long tokens) {
    return takeFreed(takeOwn(Stack.EMPTY, tokens), null, tokens, marksChannels);
  }

  Stack takeAll() {
    return take(null, Long.MAX_VALUE);
  }

  private Stack takeOwn(Stack soFar, long tokens) {
    Stack.Halves halves = own.split(Math.min(own.tokens(), tokens - soFar.tokens()));
    own = halves.rest();
    return soFar.join(halves.first());
  }

  /** Tops a deposit up from what was freed on a channel, or with none given on any. */
  private Stack takeFreed(Stack soFar, @Nullable Hash mark, long tokens, boolean keepsMarks) {
    Stack taken = soFar;
    for (int i = freed.size() - 1; i >= 0 && taken.tokens() < tokens; i--) {
      Freed next = freed.get(i);
      if (mark == null || mark.equals(next.mark())) {
        Stack deposit = next.deposit();
        Stack.Halves halves = deposit.split(Math.min(deposit.tokens(), tokens - taken.tokens()));
        taken = taken.join(keepsMarks ? marked(halves.first(), next.mark()) : halves.first());
        if (halves.rest().tokens() == 0) {
          freed.remove(i);
        } else {
          freed.set(i, new Freed(next.mark(), halves.rest()));
        }
      }
    }
    return taken;
  }

  /** Puts what {@link #takeToCarry} gave out back where it was. */
  private void sortOut(Stack carried) {
    for (int i = carried.runCount() - 1; i >= 0; i--) {
      Stack.Tokens tokens = carried.run(i);
      Hash mark = tokens.owner().equals(tokens.home()) ? null : tokens.owner();
      Stack plain = Stack.of(tokens.source(), tokens.home(), tokens.count());
      if (mark == null && isOwn(tokens)) {
        own = own.join(plain);
        continue;
      }
      meter.count(MARKING_TICKS);
      boolean continues = !freed.isEmpty() && Objects.equals(freed.getLast().mark(), mark);
      freed.add(new Freed(mark, continues ? plain.join(freed.removeLast().deposit()) : plain));
    }
  }

  private Stack marked(Stack deposit, @Nullable Hash mark) {
    if (mark == null) {
      return deposit;
    }
    meter.count((long) MARKING_TICKS * deposit.runCount());
    List<Value> runs = new ArrayList<>(deposit.runCount());
    for (int i = 0; i < deposit.runCount(); i++) {
      Stack.Tokens tokens = deposit.run(i);
      runs.add(new Stack.Tokens(tokens.source(), tokens.home(), mark, tokens.count()));
    }
    return new Stack(Rope.of(runs));
  }

  private boolean isOwn(Stack.Tokens tokens) {
    return tokens.source().equals(run.deployment());
  }

  private static @Nullable Hash markOf(Port.@Nullable Id channel) {
    return channel == null
        ? null
        : new Hash(channel.w0() + channel.arity(), channel.w1(), channel.w2(), channel.w3());
  }
}

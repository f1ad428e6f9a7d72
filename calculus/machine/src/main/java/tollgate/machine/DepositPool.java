package tollgate.machine;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.machine.state.Port;
import tollgate.machine.state.Run;
import tollgate.machine.value.Stack;

/**
 * The tokens that one run has for deposits: what its deployment put up, and what came free with the
 * terms that it took. A new term takes first the deposit of one that left the same channel, so that
 * state which is put back keeps its depositors and the caller pays only for the growth.
 */
final class DepositPool {
  /** Older ones go home at once, so that a run which clears much holds little. */
  private static final int FREED_MAX = 32;

  private record Freed(Port.@Nullable Id channel, Stack deposit) {}

  private final Run run;
  private final List<Freed> freed = new ArrayList<>(2);
  private Stack own;

  /** The units by which the run may yet grow the state in this cut, while room is rationed. */
  long spareUnits;

  /** The tokens that it has burnt in this cut while room was rationed. */
  long burnt;

  DepositPool(Run run, Stack own, long spareUnits) {
    this.run = run;
    this.own = own;
    this.spareUnits = spareUnits;
  }

  Run run() {
    return run;
  }

  /** Takes in a deposit that came free, and returns one that must go home to make room, if any. */
  Stack add(Port.@Nullable Id channel, Stack deposit) {
    Hash source = deposit.run(0).source();
    if (deposit.runCount() == 1 && source.equals(run.deployment())) {
      own = own.join(deposit);
      return Stack.EMPTY;
    }
    freed.add(new Freed(channel, deposit));
    return freed.size() > FREED_MAX ? freed.removeFirst().deposit() : Stack.EMPTY;
  }

  /** So many tokens for a term on a channel, or all that there are. */
  Stack take(Port.@Nullable Id channel, long tokens) {
    Stack taken = channel == null ? Stack.EMPTY : takeFreed(Stack.EMPTY, channel, tokens);
    Stack.Halves halves = own.split(Math.min(own.tokens(), tokens - taken.tokens()));
    own = halves.rest();
    return takeFreed(taken.join(halves.first()), null, tokens);
  }

  Stack takeAll() {
    return take(null, Long.MAX_VALUE);
  }

  /** Tops a deposit up from what was freed on a channel, or with none given on any. */
  private Stack takeFreed(Stack soFar, Port.@Nullable Id channel, long tokens) {
    Stack taken = soFar;
    for (int i = freed.size() - 1; i >= 0 && taken.tokens() < tokens; i--) {
      Freed next = freed.get(i);
      if (channel == null || channel.equals(next.channel())) {
        Stack deposit = next.deposit();
        Stack.Halves halves = deposit.split(Math.min(deposit.tokens(), tokens - taken.tokens()));
        taken = taken.join(halves.first());
        if (halves.rest().tokens() == 0) {
          freed.remove(i);
        } else {
          freed.set(i, new Freed(next.channel(), halves.rest()));
        }
      }
    }
    return taken;
  }
}

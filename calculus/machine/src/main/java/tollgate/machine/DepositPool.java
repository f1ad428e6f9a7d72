package tollgate.machine;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tollgate.machine.edition.Gate;
import tollgate.machine.primitive.Meter;
import tollgate.machine.state.DepositMark;
import tollgate.machine.state.Run;
import tollgate.machine.state.State;
import tollgate.machine.state.Task;
import tollgate.machine.state.Term;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Stack;
import tollgate.machine.value.Value;

/**
 * The tokens that one run has for deposits: what its deployment put up, and what came free with the
 * terms that it took. A new term takes first the deposit of one that left the same channel, so that
 * state which is put back keeps its depositors and the caller pays only for the growth.
 *
 * <p>Between cuts the tokens lie with the run and its tasks. Those that came free then carry their
 * {@link DepositMark}.
 */
final class DepositPool {
  /** Before, a cut's end made them the run's own, and all but the latest went home at once. */
  static final Gate MARKS_CHANNELS = Gate.since(5);

  /** Each cut of the run reads so many. Older ones wait in tasks of their own. */
  private static final int FREED_MAX = 32;

  private static final int MARKING_TICKS = 16;

  private record Freed(@Nullable DepositMark mark, Stack deposit) {}

  private final Run run;
  private final State state;
  private final Meter meter;
  private final boolean marksChannels;
  private final List<Freed> freed = new ArrayList<>(2);
  private Stack own = Stack.EMPTY;

  /** The units by which the run may yet grow the state in this cut. */
  long spareUnits;

  /** The tokens that it has burnt in this cut while room was rationed. */
  long burnt;

  DepositPool(Run run, Stack carried, long spareUnits, State state, Meter meter) {
    this.run = run;
    this.state = state;
    this.meter = meter;
    this.marksChannels = state.edition().has(MARKS_CHANNELS);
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

  long tokens() {
    return own.tokens() + freed.stream().mapToLong(it -> it.deposit().tokens()).sum();
  }

  /**
   * Takes in the deposit of a term that has gone.
   *
   * @return how many tokens of older ones it gave up to make room
   */
  long add(Term gone, Stack deposit, Books books, Queues queues) {
    DepositMark mark = DepositMark.of(gone, marksChannels);
    if (mark == null && marksChannels) {
      sortOut(deposit);
    } else if (deposit.runCount() == 1 && isOwn(deposit.run(0))) {
      own = own.join(deposit);
    } else {
      freed.add(new Freed(mark, deposit));
    }
    long givenUp = 0;
    while (freed.size() > FREED_MAX) {
      Freed oldest = freed.removeFirst();
      givenUp += oldest.deposit().tokens();
      if (marksChannels && oldest.mark() != null && run.hasTasks()) {
        var refund =
            new Task.Payment(
                marked(oldest.deposit(), oldest.mark()),
                null,
                state.edition().has(Books.KEEPS_EVERY_LEG));
        queues.add(run, Task.NO_AUTHOR, refund, Task.Turn.LAST);
      } else {
        books.returnDeposit(oldest.deposit());
      }
    }
    return givenUp;
  }

  /** Up to so many tokens from the terms that a new one is the same as, by channel and key. */
  Stack takeBack(Term term, long tokens) {
    DepositMark mark = marksChannels ? DepositMark.of(term, true) : null;
    return mark == null ? Stack.EMPTY : takeMarked(Stack.EMPTY, mark, true, tokens);
  }

  /** Tops a new term's deposit up to so many tokens, or with all that there are. */
  Stack topUp(Stack soFar, Term term, long tokens) {
    DepositMark mark = soFar.tokens() < tokens ? DepositMark.of(term, false) : null;
    return takeAny(mark == null ? soFar : takeMarked(soFar, mark, false, tokens), tokens, false);
  }

  /** So many for the run or a task to hold until a later cut. */
  Stack takeToCarry(long tokens) {
    return takeAny(Stack.EMPTY, tokens, marksChannels);
  }

  Stack takeAll() {
    return takeAny(Stack.EMPTY, Long.MAX_VALUE, false);
  }

  /** Takes in a deposit that waits in a task, if there is one, and returns its tokens. */
  long recall(DepositMark mark, boolean isExact) {
    Task refund = marksChannels && run.hasTasks() ? state.agenda().freed(run, mark, isExact) : null;
    if (refund == null) {
      return 0;
    }
    state.remove(refund);
    sortOut(refund.stacks().getFirst());
    return refund.tokens();
  }

  private Stack takeAny(Stack soFar, long tokens, boolean keepsMarks) {
    return takeFreed(takeOwn(soFar, tokens), _ -> true, tokens, keepsMarks);
  }

  private Stack takeMarked(Stack soFar, DepositMark mark, boolean isExact, long tokens) {
    Predicate<@Nullable DepositMark> fits =
        other -> other != null && (isExact ? mark.equals(other) : mark.hasChannelOf(other));
    Stack taken = takeFreed(soFar, fits, tokens, false);
    while (taken.tokens() < tokens && recall(mark, isExact) > 0) {
      taken = takeFreed(taken, fits, tokens, false);
    }
    return taken;
  }

  Stack takeOwn(Stack soFar, long tokens) {
    Stack.Halves halves = own.split(Math.min(own.tokens(), tokens - soFar.tokens()));
    own = halves.rest();
    return soFar.join(halves.first());
  }

  /** Tops a deposit up from what came free, the latest first. */
  private Stack takeFreed(
      Stack soFar, Predicate<@Nullable DepositMark> fits, long tokens, boolean keepsMarks) {
    Stack taken = soFar;
    for (int i = freed.size() - 1; i >= 0 && taken.tokens() < tokens; i--) {
      Freed next = freed.get(i);
      if (fits.test(next.mark())) {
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
      DepositMark mark = DepositMark.on(tokens);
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

  private Stack marked(Stack deposit, @Nullable DepositMark mark) {
    if (mark == null) {
      return deposit;
    }
    meter.count((long) MARKING_TICKS * deposit.runCount());
    List<Value> runs = new ArrayList<>(deposit.runCount());
    for (int i = 0; i < deposit.runCount(); i++) {
      Stack.Tokens tokens = deposit.run(i);
      runs.add(new Stack.Tokens(tokens.source(), tokens.home(), mark.words(), tokens.count()));
    }
    return new Stack(Rope.of(runs));
  }

  private boolean isOwn(Stack.Tokens tokens) {
    return tokens.source().equals(run.deployment());
  }
}

package tollgate.machine.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Node;
import tollgate.machine.value.Author;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Stack;
import tollgate.machine.value.Weight;

/**
 * Work that waits in an author's queue.
 *
 * @param run the run that set it off
 * @param author the serial of the deployment that wrote its code
 * @param call the serial of the task with which this line of work entered the author's code. A
 *     queue finishes one call before it starts the next, so callers are served in order
 * @param isUnderWay whether that call has begun
 */
public record Task(long serial, long run, long author, long call, boolean isUnderWay, Work work)
    implements Term {

  /** The author of the machine's own chores, which wait for no one. */
  public static final long NO_AUTHOR = 0;

  /** A run's tasks go by their serials, so one that must come late has a high bit set there. */
  public enum Turn {
    USUAL(0),
    /** The work of a stranger's code that the run woke, and all that follows from it. */
    ASIDE(1L << 59),
    /** A {@link Payment} of a deposit that came free, which the run may yet put back. */
    LAST(1L << 60);

    private final long bit;

    Turn(long bit) {
      this.bit = bit;
    }

    public long serial(long fresh) {
      return bit | fresh;
    }

    public static Turn of(long serial) {
      return serial < ASIDE.bit ? USUAL : serial < LAST.bit ? ASIDE : LAST;
    }

    /** The reverse of {@link #serial}. */
    public static long plain(long serial) {
      return serial & (ASIDE.bit - 1);
    }
  }

  public Turn turn() {
    return Turn.of(serial);
  }

  public sealed interface Work {
    /** Every stack that it holds. */
    List<Stack> stacks();

    long tokens();

    /** The {@link Term#units} of what it holds. */
    default long units() {
      return switch (this) {
        case Start start -> Weight.unitsOfTerm(start.frame(), start.hand(), 1);
        case Delivery delivery -> delivery.held().stream().mapToLong(Term::units).sum();
        case Payment _, Chore _ -> 0;
        case Firing firing -> {
          Continuation fired = firing.continuation();
          long units = fired.receive().persistent() ? 0 : fired.units();
          yield units + firing.taken().stream().mapToLong(Term::units).sum();
        }
      };
    }
  }

  /**
   * An activation of a deployment's root, a quote or a funding slot.
   *
   * @param entrySteps what it pays before its process: a root's unwrapping
   */
  public record Start(Author author, int siteIndex, Rope frame, Stack hand, long entrySteps)
      implements Work {
    public static final int ROOT = 0;

    public boolean isRoot() {
      return siteIndex == ROOT;
    }

    public Node site() {
      return author.code().site(siteIndex);
    }

    @Override
    public List<Stack> stacks() {
      List<Stack> stacks = new ArrayList<>(Stack.among(frame));
      stacks.add(hand);
      return stacks;
    }

    @Override
    public long tokens() {
      return frame.tokens() + hand.tokens();
    }
  }

  /**
   * An activation of a continuation: with a message for each bind, or with none at its deadline.
   * Messages that it did not take, and a contract, are still parked, and hold no tokens here.
   */
  public record Firing(Continuation continuation, List<Message> messages) implements Work {
    /**
     * Whether it is a contract's first body for another's call or for a timer, with no state in
     * hand. A first version passes its calls on to a contract of a later deployment.
     */
    public boolean beginsACall() {
      List<Message> taken = taken();
      if (!continuation.receive().persistent() || taken.size() != 1) {
        return false;
      }
      Message.Sender sender = taken.getFirst().sender();
      Author own = continuation.author();
      return sender.author() == own.serial()
          ? own.code().flow().isTimerAt(sender.at())
          : continuation.site().isPublished() || sender.author() < own.serial();
    }

    /** The messages that it removed from their channels. */
    public List<Message> taken() {
      int first = 0;
      while (first < messages.size() && continuation.takes(first, messages.get(first))) {
        first++;
      }
      if (first == messages.size()) {
        return messages;
      }
      List<Message> taken = new ArrayList<>(messages.size());
      for (int i = 0; i < messages.size(); i++) {
        if (continuation.takes(i, messages.get(i))) {
          taken.add(messages.get(i));
        }
      }
      return taken;
    }

    @Override
    public List<Stack> stacks() {
      List<Stack> stacks = continuation.stacks();
      taken().forEach(message -> stacks.addAll(message.stacks()));
      return stacks;
    }

    @Override
    public long tokens() {
      long tokens = continuation.tokens();
      for (int i = 0; i < messages.size(); i++) {
        tokens += continuation.takes(i, messages.get(i)) ? messages.get(i).tokens() : 0;
      }
      return tokens;
    }
  }

  /**
   * How far a message or continuation has come.
   *
   * @param from the serial of the next continuation to offer it to, or the next field to print
   * @param parkedAt the next serial when a join had the message parked. It is then in its channel
   * @param firings how many activations it has queued since it last let them run
   */
  public record Cursor(long from, long parkedAt, long firings, Search search) {
    public static final long NOT_PARKED = 0;
    public static final Cursor START = new Cursor(0, NOT_PARKED, 0, Search.NONE);

    /** That of a message which goes back to its old place. */
    public static final Cursor GIVEN_BACK =
        new Cursor(0, NOT_PARKED, 0, new Search(List.of(), 0, false, true));
  }

  /**
   * What a search has found so far.
   *
   * @param fromSerials for each bind of the receive in hand, the serial below which nothing matches
   * @param savedAt a serial from when those were last true
   * @param wasNotMeant whether it passed a receive that matches, and wants a sender who meant it
   * @param isGivenBack whether the delivery's messages keep their old places
   */
  public record Search(
      List<Long> fromSerials, long savedAt, boolean wasNotMeant, boolean isGivenBack) {
    public static final Search NONE = new Search(List.of(), 0, false, false);
  }

  /**
   * Messages and continuations that are published, and have yet to reach their channels, in order.
   *
   * @param cursor the first one's
   */
  public record Delivery(List<Term> terms, Cursor cursor) implements Work {
    public static Delivery of(Term term) {
      return new Delivery(List.of(term), Cursor.START);
    }

    @Override
    public List<Stack> stacks() {
      return held().stream().flatMap(term -> term.stacks().stream()).toList();
    }

    @Override
    public long tokens() {
      long tokens = 0;
      for (Term term : held()) {
        tokens += term.tokens();
      }
      return tokens;
    }

    private List<Term> held() {
      return terms.subList(cursor.parkedAt() == Cursor.NOT_PARKED ? 0 : 1, terms.size());
    }
  }

  /**
   * The rest of a long stack, on its way to a purse or, if it names none, home.
   *
   * @param newHome whose it now is, if it was rehomed and the stack tells its origins
   */
  public record Payment(
      Stack stack, @Nullable Hash purse, boolean isDeposit, @Nullable Hash newHome)
      implements Work {
    public Payment(Stack stack, @Nullable Hash purse, boolean isDeposit) {
      this(stack, purse, isDeposit, null);
    }

    @Override
    public List<Stack> stacks() {
      return List.of(newHome == null ? stack : stack.rehomed(newHome, null));
    }

    @Override
    public long tokens() {
      return stack.tokens();
    }
  }

  /**
   * The rest of a long stack that was burnt or given a new home. Its tokens are gone, and only the
   * totals that are held for their old homes have yet to be lowered.
   *
   * @param newHome absent if it was burnt, and before rules 7
   */
  public record Release(Stack stack, boolean isSpent, @Nullable Hash newHome) implements Chore {}

  /** What is left of clearing up after a run. */
  public record Cleanup() implements Chore {}

  /** What a call leaves for its run's end, done early since a stranger's code must wait. */
  public record WindingUp() implements Chore {}

  /** Work that holds no tokens. */
  public sealed interface Chore extends Work {
    @Override
    default List<Stack> stacks() {
      return List.of();
    }

    @Override
    default long tokens() {
      return 0;
    }
  }

  @Override
  public long units() {
    return work.units();
  }

  @Override
  public long tokens() {
    return work.tokens();
  }

  @Override
  public List<Stack> stacks() {
    return work.stacks();
  }
}

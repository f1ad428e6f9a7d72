package tollgate.machine.state;

import java.util.ArrayList;
import java.util.List;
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
 */
public record Task(long serial, long run, long author, long call, Work work)
    implements Term, Comparable<Task> {

  public sealed interface Work {
    /** Every stack that it holds. */
    List<Stack> stacks();

    long tokens();

    /** The {@link Term#units} of what it holds. */
    default long units() {
      return switch (this) {
        case Start start -> Weight.unitsOfTerm(start.frame(), start.hand(), 1);
        case Arrival arrival -> arrival.term().units();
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
  public record Start(Author author, Node site, Rope frame, Stack hand, long entrySteps)
      implements Work {
    public boolean isRoot() {
      return author.code().program().sites().getFirst().equals(site);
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
    /** The messages that it removed from their channels. */
    public List<Message> taken() {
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

  /** A message or continuation that is published, and has yet to reach its channels. */
  public record Arrival(Term term) implements Work {
    @Override
    public List<Stack> stacks() {
      return term.stacks();
    }

    @Override
    public long tokens() {
      return term.tokens();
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

  @Override
  public int compareTo(Task other) {
    return call != other.call ? Long.compare(call, other.call) : Long.compare(serial, other.serial);
  }
}

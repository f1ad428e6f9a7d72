package tollgate.machine;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Pattern;
import tollgate.machine.primitive.Meter;
import tollgate.machine.primitive.Patterns;
import tollgate.machine.state.Channel;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Message;
import tollgate.machine.state.Port;
import tollgate.machine.state.Run;
import tollgate.machine.state.State;
import tollgate.machine.state.Task;
import tollgate.machine.state.Term;
import tollgate.machine.value.Fault;
import tollgate.machine.value.Name;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Shared;
import tollgate.machine.value.SystemName;
import tollgate.machine.value.Value;

/**
 * Brings a message or a continuation to its channels, where the oldest that match meet. A join
 * takes the oldest match for each bind in turn, and never goes back on one.
 */
final class Rendezvous {
  /** The work that an arrival may spend before its next match. Past that it is turned away. */
  static final long SEARCH_TICKS_MAX = 1 << 15;

  /** How many messages a new contract takes at once. It comes back for the rest as a task. */
  static final int BACKLOG_BATCH = 256;

  private static final int ARRIVAL_TICKS = 24;
  private static final int CANDIDATE_TICKS = 6;

  /** About what a term's record takes besides its values. */
  private static final int TERM_BYTES = 160;

  /** Why an arrival is turned away. */
  private enum Refusal {
    CROWDED(Fault.Reason.CROWDED, "too much that does not match waits on this name"),
    RESHAPED(Fault.Reason.WRONG_TYPE, "the open name took another type in the meantime"),
    NO_CONTRACT(Fault.Reason.NO_CONTRACT, "no contract on this published name matches"),
    RETIRED(Fault.Reason.NO_CONTRACT, "the program that published this name has retired");

    private final Fault.Reason reason;
    private final String detail;

    Refusal(Fault.Reason reason, String detail) {
      this.reason = reason;
      this.detail = detail;
    }
  }

  /** A continuation's captures, which is all that a pattern reads while it is only tested. */
  private record Captures(Rope values) implements Patterns.Slots {
    @Override
    public Value get(int slot) {
      return values.get(slot);
    }

    @Override
    public void bind(int slot, Value value) {
      throw new UnsupportedOperationException("a test binds nothing");
    }
  }

  private final Cut cut;
  private final State state;
  private final Meter meter;
  private final Leftovers leftovers;

  Rendezvous(Cut cut, Leftovers leftovers) {
    this.cut = cut;
    this.state = cut.state();
    this.meter = cut.meter();
    this.leftovers = leftovers;
  }

  /** Takes a message or continuation that is not in the state. What it wakes belongs to the run. */
  void arrive(Term term, Run run) {
    meter.count(ARRIVAL_TICKS);
    meter.allow(SEARCH_TICKS_MAX);
    Refusal refusal =
        isReshaped(term)
            ? Refusal.RESHAPED
            : term instanceof Message message ? send(message, run) : park((Continuation) term, run);
    if (refusal != null) {
      cut.books().turnAway(term, new Fault(refusal.reason, refusal.detail));
    }
  }

  /** Puts a term in the state, and counts the work of storing it. */
  void keep(Term term) {
    long inlineBytesMax = (long) Shared.INLINE_BYTES_MAX * term.values().size();
    long bytes = TERM_BYTES + Math.min(term.values().bytes(), inlineBytesMax);
    meter.count(bytes * Meter.STORED_BYTE_TICKS);
    state.add(term);
  }

  /** Whether an open name has taken another shape since the term's type test. */
  private boolean isReshaped(Term term) {
    for (Port port : term.ports()) {
      Channel channel = port.open() == null ? null : state.space().channel(port.id());
      if (channel != null && !channel.port().shape().equals(port.shape())) {
        return true;
      }
    }
    return false;
  }

  private @Nullable Refusal send(Message message, Run run) {
    Port port = message.port();
    if (port.isConsole()) {
      cut.books().print(message.values(), port.isOf(SystemName.STDERR));
      return null;
    }
    Name published = port.published();
    boolean isCall = published != null && published.owner().serial() != message.sender().author();
    if (published != null && isCall && state.directory().retired(published.owner().id()) != null) {
      return Refusal.RETIRED;
    }
    Offer offer = new Offer(message, run);
    Refusal refusal;
    try {
      offer.toWaiting();
      refusal = isCall && !offer.isWanted ? Refusal.NO_CONTRACT : null;
    } catch (Fault overrun) {
      refusal = Refusal.CROWDED;
    }
    return offer.settle(refusal);
  }

  private @Nullable Refusal park(Continuation continuation, Run run) {
    try {
      int firings = fireWhileMatched(continuation, false, run);
      if (firings == BACKLOG_BATCH) {
        cut.queues().add(run, continuation.author().serial(), new Task.Arrival(continuation));
      } else if (firings == 0 || continuation.receive().persistent()) {
        keep(continuation);
      }
      return null;
    } catch (Fault overrun) {
      return Refusal.CROWDED;
    }
  }

  /** Fires a continuation on parked messages: once, or for a contract as often as it can. */
  private int fireWhileMatched(Continuation continuation, boolean isParked, Run run) {
    long[] fromSerials = new long[continuation.ports().size()];
    int firings = 0;
    do {
      List<Message> messages = new ArrayList<>(fromSerials.length);
      for (int bind = 0; bind < fromSerials.length; bind++) {
        Message found = oldestMatch(continuation, bind, fromSerials[bind], messages);
        if (found == null) {
          return firings;
        }
        fromSerials[bind] = found.serial();
        messages.add(found);
      }
      Task.Firing firing = new Task.Firing(continuation, messages);
      firing.taken().forEach(state::remove);
      fire(firing, isParked, run);
      firings++;
    } while (continuation.receive().persistent() && (isParked || firings < BACKLOG_BATCH));
    return firings;
  }

  private @Nullable Message oldestMatch(
      Continuation continuation, int bind, long fromSerial, List<Message> chosen) {
    Channel channel = state.space().channel(continuation.ports().get(bind).id());
    if (channel == null) {
      return null;
    }
    return channel.firstMessage(
        continuation.key(bind),
        fromSerial,
        next -> !isChosen(next, chosen) && matches(continuation, bind, next));
  }

  private static boolean isChosen(Message message, List<Message> chosen) {
    for (Message other : chosen) {
      if (other.serial() == message.serial()) {
        return !message.persistent();
      }
    }
    return false;
  }

  private boolean matches(Continuation continuation, int bind, Message message) {
    meter.charge(CANDIDATE_TICKS);
    List<Pattern> fields = continuation.receive().binds().get(bind).patterns();
    Patterns patterns =
        new Patterns(continuation.author().code(), new Captures(continuation.values()), meter);
    for (int field = 0; field < fields.size(); field++) {
      if (!patterns.test(fields.get(field), message.values().get(field))) {
        return false;
      }
    }
    return true;
  }

  /** Queues the activation of a continuation whose messages have left their channels. */
  private void fire(Task.Firing firing, boolean isParked, Run run) {
    Continuation continuation = firing.continuation();
    if (isParked && !continuation.receive().persistent()) {
      state.remove(continuation);
    }
    leftovers.noteTaken(continuation, run);
    for (Message message : firing.messages()) {
      leftovers.noteTaken(message, run);
    }
    cut.books().pair(firing);
    cut.queues().add(run, continuation.author().serial(), firing);
    meter.count(ARRIVAL_TICKS);
    meter.allow(SEARCH_TICKS_MAX);
  }

  /**
   * One message going past the continuations on its channel. Most are taken before being parked.
   */
  private final class Offer {
    private final Message message;
    private final Run run;
    private boolean isParked;
    private boolean isTaken;

    /** Whether a join would take it once its other messages come. */
    private boolean isWanted;

    Offer(Message message, Run run) {
      this.message = message;
      this.run = run;
    }

    void toWaiting() {
      Channel channel = state.space().channel(message.port().id());
      long fromSerial = 0;
      while (channel != null && !isTaken) {
        Continuation next = channel.firstWaiting(message.key(), fromSerial, this::fitsSomeBind);
        if (next == null) {
          return;
        }
        to(next);
        fromSerial = next.serial() + 1;
      }
    }

    private void to(Continuation continuation) {
      if (continuation.ports().size() > 1) {
        if (!isParked) {
          keep(message);
          isParked = true;
        }
        isWanted = true;
        fireWhileMatched(continuation, true, run);
        isTaken = !isStillParked();
        return;
      }
      isTaken = continuation.takes(0, message);
      if (isTaken && isParked) {
        state.remove(message);
      }
      fire(new Task.Firing(continuation, List.of(message)), true, run);
    }

    /** Parks the message, or takes it back if it is refused. One that was taken is neither. */
    @Nullable Refusal settle(@Nullable Refusal refusal) {
      if (isParked ? !isStillParked() : isTaken) {
        return null;
      }
      if (refusal == null && !isParked) {
        keep(message);
      } else if (refusal != null && isParked) {
        state.remove(message);
      }
      return refusal;
    }

    private boolean isStillParked() {
      Channel channel = state.space().channel(message.port().id());
      return channel != null && channel.holds(message);
    }

    private boolean fitsSomeBind(Continuation continuation) {
      for (int bind = 0; bind < continuation.ports().size(); bind++) {
        if (continuation.ports().get(bind).id().equals(message.port().id())
            && matches(continuation, bind, message)) {
          return true;
        }
      }
      return false;
    }
  }
}

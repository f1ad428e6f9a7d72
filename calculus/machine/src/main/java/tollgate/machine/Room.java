package tollgate.machine;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.machine.primitive.Sorts;
import tollgate.machine.state.Channel;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Message;
import tollgate.machine.state.Occupancy;
import tollgate.machine.state.Port;
import tollgate.machine.state.State;
import tollgate.machine.state.Task;
import tollgate.machine.state.Term;
import tollgate.machine.value.Author;
import tollgate.machine.value.Code;
import tollgate.machine.value.Fault;
import tollgate.machine.value.Footprint;
import tollgate.machine.value.Name;
import tollgate.machine.value.Stack;
import tollgate.machine.value.Value;

/** Decides whether the state has room for what an activation would publish. */
final class Room {
  /** A send or receive may pass with no room if it weighs this, or what it replaces, at most. */
  static final int PASSING_BYTES_MAX = 8 * 1024;

  static final int SMALL_PROGRAM_BYTES_MAX = 128 * 1024;

  static final String FULL = "the program's signer has no room left in the validators' memory";

  enum Grant {
    KEEP,
    /** Its one send or receive must meet a partner at once, who may be busy. */
    QUEUE,
    /** The same, and the partner may not be busy. */
    PASS,
    NONE
  }

  private final State state;
  private final Budget budget;

  Room(State state, Budget budget) {
    this.state = state;
    this.budget = budget;
  }

  static Fault fault() {
    return new Fault(Fault.Reason.NO_ROOM, FULL);
  }

  /** Judges an activation whose task has left the state. */
  Grant grant(Activation activation, Task.Work work) {
    Author author = activation.author();
    long bytes = 0;
    int terms = 0;
    Effect last = null;
    for (Effect effect : activation.effects()) {
      long footprint = effect.footprint();
      if (footprint > 0) {
        bytes += footprint;
        terms++;
        last = effect;
      }
    }
    if (last == null) {
      return Grant.KEEP;
    }
    bytes += fuelBytes(activation, terms);
    if (!othersHaveRoom(activation, bytes)) {
      return Grant.NONE;
    }
    if (terms == 1 && isPlainCall(last, author, bytes)) {
      return Grant.KEEP;
    }
    // What this run made may have been let pass, and must not be traded for something that stays.
    if (admits(author, bytes) || bytes <= freedBytes(work, author, activation.run().serial())) {
      return Grant.KEEP;
    }
    boolean isSmall = bytes <= Math.max(PASSING_BYTES_MAX, freedBytes(work, author, Term.NO_RUN));
    if (terms > 1 || !isSmall || !mayPass(last, author)) {
      return Grant.NONE;
    }
    boolean mayQueue = state.occupancy().takenBytes() + bytes <= budget.roomBytes();
    return mayQueue ? Grant.QUEUE : Grant.PASS;
  }

  /** Makes a deployment a resident, if it may keep so much more. */
  boolean admits(Author author, long moreBytes) {
    Occupancy occupancy = state.occupancy();
    if (occupancy.fitsFloor(author, moreBytes)) {
      return true;
    }
    boolean fits = isWithinShare(occupancy.with(author, moreBytes, 0)) && hasRoomFor(author.code());
    if (fits) {
      occupancy.admit(author);
    }
    return fits;
  }

  /**
   * Whether an activation may open so many purses that the table has no places for. A root may not:
   * its fault leaves nothing behind, and otherwise no transfer would pay the fee.
   */
  boolean lodges(Author author, Task.Work work, int purses) {
    if (work instanceof Task.Start start && start.isRoot()) {
      return false;
    }
    long bytes = (long) purses * Footprint.LODGING;
    Occupancy occupancy = state.occupancy();
    return occupancy.lodgesFree(author, bytes) || isWithinShare(occupancy.with(author, 0, bytes));
  }

  private boolean isWithinShare(Occupancy.Use use) {
    return use.signerBytes() <= budget.shareBytes(use.totalBytes());
  }

  /** About what the hand weighs once it is shared out, which cuts a run at each border. */
  private static long fuelBytes(Activation activation, int terms) {
    long runs = Math.min(activation.hand().runCount() + terms - 1L, activation.promised());
    return terms * Stack.EMPTY.footprint() + runs * Footprint.RUN_OF_TOKENS;
  }

  /** The commonest root sends data once, which needs room for a message but not for a resident. */
  private boolean isPlainCall(Effect effect, Author author, long bytes) {
    if (!(effect instanceof Effect.Send send) || bytes > PASSING_BYTES_MAX) {
      return false;
    }
    if (!isCall(send, author) || !isData(send.fields())) {
      return false;
    }
    Occupancy occupancy = state.occupancy();
    return occupancy.bytesOf(author.deployer()) + bytes
        <= budget.shareBytes(occupancy.takenBytes() + bytes);
  }

  private static boolean isCall(Effect.Send send, Author author) {
    Name callee = send.port().published();
    return callee != null && callee.owner().serial() != author.serial();
  }

  /** Large programs have a room of their own, so a flood of them leaves the rest alone. */
  private boolean hasRoomFor(Code code) {
    Occupancy occupancy = state.occupancy();
    return code.footprint() <= SMALL_PROGRAM_BYTES_MAX
        || occupancy.code(code.program().hash()) != null
        || occupancy.programBytes() + code.footprint() <= budget.programBytesMax();
  }

  /** A quote that is run waits in its writer's queue, and counts against its writer. */
  private boolean othersHaveRoom(Activation activation, long bytes) {
    for (Effect effect : activation.effects()) {
      if (effect instanceof Effect.Start start
          && start.author().serial() != activation.author().serial()
          && !admits(start.author(), bytes)) {
        return false;
      }
    }
    return true;
  }

  /** The author's terms that a firing used up, except those that one run made. */
  private static long freedBytes(Task.Work work, Author author, long run) {
    if (!(work instanceof Task.Firing firing)) {
      return 0;
    }
    Continuation parked = firing.continuation();
    long bytes = parked.receive().persistent() || parked.run() == run ? 0 : parked.footprint();
    for (Message message : firing.taken()) {
      if (message.run() != run && message.sender().author() == author.serial()) {
        bytes += message.footprint();
      }
    }
    return bytes;
  }

  /** Whether a partner seems to wait. What is no resident may pass on nothing with code in it. */
  private boolean mayPass(Effect effect, Author author) {
    if (effect instanceof Effect.Send send && send.term().timeMs() == null) {
      Channel channel = channelOf(send.port());
      // A call that no one waits for bounces, and its receipt should give that reason.
      boolean meetsOrBounces = (channel != null && channel.hasWaiting()) || isCall(send, author);
      return meetsOrBounces
          && !send.term().persistent()
          && (state.occupancy().isResident(author) || isData(send.fields()));
    }
    return effect instanceof Effect.Park park
        && !park.term().persistent()
        && state.occupancy().isResident(author)
        && haveMessages(park.ports());
  }

  private boolean haveMessages(List<Port> ports) {
    return ports.stream().map(this::channelOf).allMatch(it -> it != null && it.hasMessages());
  }

  private static boolean isData(Iterable<Value> fields) {
    for (Value field : fields) {
      if (!(field instanceof Stack) && !Sorts.isGround(field)) {
        return false;
      }
    }
    return true;
  }

  private @Nullable Channel channelOf(Port port) {
    return state.space().channel(port.id());
  }
}

package tollgate.machine;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Pattern;
import tollgate.kernel.Shape;
import tollgate.machine.edition.Gate;
import tollgate.machine.primitive.Meter;
import tollgate.machine.primitive.Patterns;
import tollgate.machine.state.Channel;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Cost;
import tollgate.machine.state.ForeignCode;
import tollgate.machine.state.Message;
import tollgate.machine.state.Port;
import tollgate.machine.state.Run;
import tollgate.machine.state.State;
import tollgate.machine.state.Task;
import tollgate.machine.state.Task.Cursor;
import tollgate.machine.state.Term;
import tollgate.machine.value.Author;
import tollgate.machine.value.Fault;
import tollgate.machine.value.Name;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Stack;
import tollgate.machine.value.SystemName;
import tollgate.machine.value.Value;

/**
 * One message or continuation on its way past what waits on its channels, where the oldest that
 * match meet. A join takes the oldest match for each bind in turn, and never goes back on one.
 */
final class Arrival {
  /**
   * A search on a fresh name goes on for as long as it takes, in the queue of the name's owner.
   * Before, a stranger who piled up what does not match could have a contract's state turned away.
   */
  static final Gate SEARCHES_GO_ON = Gate.since(5);

  /** The work that it may spend anywhere else before its next match. */
  static final long SEARCH_TICKS_MAX = 1 << 15;

  /** And what it may spend on loading the terms that it passes over. */
  private static final long LOAD_TICKS_MAX = 1 << 21;

  /** How many activations it queues before it lets them run. */
  static final int FIRINGS_MAX = 256;

  /** A firing counts once more for each so many bytes of its messages. */
  private static final int FIRING_BYTES = 4096;

  /** A firing is not divided, so a join may weigh no more than any other receive with a message. */
  private static final Gate LIMITS_JOINS = Gate.since(5);

  /** Earlier rules counted a stack's pieces, so a stranger's payment could stop a join for good. */
  private static final Gate JOINS_ANY_STACK = Gate.since(7);

  private static final long JOIN_BYTES_MAX = 5 << 20;

  /** A lighter one cannot hold too many names. */
  private static final long LIGHT_JOIN_BYTES = (long) ForeignCode.OWNERS_MAX * Hash.BYTES;

  private static final int ARRIVAL_TICKS = 24;
  private static final int CANDIDATE_TICKS = 6;

  /** A value prints to at most so many times its weight. */
  private static final int PRINTED_BYTES_PER_BYTE = 3;

  /** A value as light as this is printed however little is left of the slice. */
  private static final int LIGHT_BYTES = 128;

  /** How a stretch of an arrival ends. */
  private enum Outcome {
    /** It has met all that it will meet here. */
    PASSED,
    PAUSED,
    /** It goes on later, as a task. */
    QUEUED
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

  private final CutContext cut;
  private final State state;
  private final Meter meter;
  private final Slice slice;
  private final Leftovers leftovers;
  private final Term term;
  private final Port first;
  private final Run run;

  /** The owner of its first name, if a search may go on there. */
  private final long home;

  /** Whether it is being served in that owner's queue. */
  private final boolean isAtHome;

  /** See {@link Task.Search}. */
  private final List<Long> fromSerials;

  private final boolean isGivenBack;
  private boolean hasPassedSome;
  private long from;
  private long parkedAt;
  private long firings;
  private long searchTicks;
  private long searchEndTicks;
  private long loadTicks;
  private boolean isTaken;

  /** Whether a receive would have taken the message from a sender who meant it. */
  private boolean wasNotMeant;

  Arrival(CutContext cut, Leftovers leftovers, Term term, Cursor cursor, Run run) {
    this.cut = cut;
    this.state = cut.state();
    this.meter = cut.meter();
    this.slice = cut.slice();
    this.leftovers = leftovers;
    this.term = term;
    this.run = run;
    this.from = cursor.from();
    this.parkedAt = cursor.parkedAt();
    this.firings = cursor.firings();
    List<Long> saved = cursor.search().fromSerials();
    this.fromSerials = saved.isEmpty() ? new ArrayList<>(2) : new ArrayList<>(saved);
    this.wasNotMeant = cursor.search().wasNotMeant();
    this.first = term instanceof Message message ? message.port() : term.ports().getFirst();
    this.home = cut.has(SEARCHES_GO_ON) && first.open() == null ? first.owner() : Port.NO_OWNER;
    this.isAtHome = home != Port.NO_OWNER && cut.queues().isServing(home);
    this.isGivenBack = cursor.search().isGivenBack();
    if (!fromSerials.isEmpty() && state.agenda().rewoundAt(home) > cursor.search().savedAt()) {
      fromSerials.clear();
    }
  }

  Cursor cursor() {
    return cursor(isAtHome ? fromSerials : List.of());
  }

  private Cursor cursor(List<Long> keptSerials) {
    long savedAt = keptSerials.isEmpty() ? 0 : state.takeSerial();
    boolean keepsWhy = wasNotMeant && home != Port.NO_OWNER;
    Task.Search search = new Task.Search(List.copyOf(keptSerials), savedAt, keepsWhy, isGivenBack);
    return new Cursor(from, parkedAt, firings, search);
  }

  /** Goes as far as the slice allows, and returns whether that was all the way. */
  boolean proceed() {
    if (!slice.hasRoom()) {
      return false;
    }
    meter.count(ARRIVAL_TICKS);
    Outcome outcome;
    try {
      outcome = arrive();
    } catch (Fault overrun) {
      boolean couldHaveMore =
          State.isOfLoads(overrun) ? loadTicks < LOAD_TICKS_MAX : searchTicks < searchTicksMax();
      boolean isOfWork = overrun.reason() == Fault.Reason.WORK_LIMIT;
      if (isOfWork && (couldHaveMore || hasPassedSome)) {
        slice.cutShort();
        return false;
      }
      outcome =
          isOfWork && home != Port.NO_OWNER && !isAtHome
              ? queueUnder(home, Strangers.turnOfSearch(term, run, cut))
              : turnAway(Fault.Reason.CROWDED, "too much that does not match waits on this name");
    }
    if (outcome != Outcome.PAUSED) {
      slice.advance();
    }
    return outcome != Outcome.PAUSED;
  }

  /** At home this bounds only the test of one term, since the search can stop after each. */
  private long searchTicksMax() {
    return isAtHome ? Worker.ACTIVATION_TICKS_MAX : SEARCH_TICKS_MAX;
  }

  private Outcome arrive() {
    if (term instanceof Message message && message.port().isConsole()) {
      return print(message);
    }
    if (term instanceof Message message && isParked() && !isInChannel(message)) {
      return Outcome.PASSED;
    }
    long owner = first.owner();
    if (owner != Port.NO_OWNER
        && !cut.queues().isServing(owner)
        && cut.precedence().mustQueue(owner, run)
        && !isOfAVersion()) {
      return queueUnder(owner);
    }
    if (isReshaped()) {
      return turnAway(Fault.Reason.WRONG_TYPE, "the open name took another type in the meantime");
    }
    return term instanceof Message message ? send(message) : park((Continuation) term);
  }

  /** An upgrade's call has had its turn in the first version's queue, and keeps its names. */
  private boolean isOfAVersion() {
    Name name = Objects.requireNonNull(first.anchor());
    Author serving = cut.has(Absence.IS_CHECKED) ? cut.queues().activeAuthor() : null;
    return serving != null
        && !name.published()
        && serving.deployer().equals(name.owner().deployer())
        && serving.code().flow().mayBeAVersion();
  }

  private Outcome print(Message message) {
    for (; from < message.values().size(); from++) {
      Value value = message.values().get((int) from);
      long bytes = PRINTED_BYTES_PER_BYTE * value.bytes();
      if (!slice.admits(value.bytes() <= LIGHT_BYTES ? 1 : bytes * Cost.RECEIPT_BYTE_TICKS)) {
        return Outcome.PAUSED;
      }
      cut.books().print(value, message.port().isOf(SystemName.STDERR));
      slice.advance();
    }
    return Outcome.PASSED;
  }

  /** Whether an open name has taken another shape since the term's type test. */
  private boolean isReshaped() {
    if (term instanceof Message) {
      return isReshaped(first);
    }
    for (Port port : term.ports()) {
      if (isReshaped(port)) {
        return true;
      }
    }
    return false;
  }

  private boolean isReshaped(Port port) {
    Shape inUse = port.open() == null ? null : state.space().openShape(port.id());
    return inUse != null && !inUse.equals(port.shape());
  }

  private Outcome send(Message message) {
    Name published = message.port().published();
    boolean isCall = published != null && published.owner().serial() != message.sender().author();
    if (published != null && isCall && state.directory().retired(published.owner()) != null) {
      return turnAway(Fault.Reason.NO_CONTRACT, "the program that published this name has retired");
    }
    Outcome outcome = offer(message);
    if (outcome != Outcome.PASSED || isTaken || isParked()) {
      return outcome;
    }
    if (wasNotMeant) {
      return turnAway(Fault.Reason.NO_RIGHT, Callers.NOT_MEANT);
    }
    if (isOrphan(message)) {
      return turnAway(Fault.Reason.NO_CONTRACT, "the program that made this name has retired");
    }
    if (isCall) {
      return turnAway(Fault.Reason.NO_CONTRACT, "no contract on this published name matches");
    }
    file(message);
    return Outcome.PASSED;
  }

  private void file(Message message) {
    state.add(message);
    if (isGivenBack && home != Port.NO_OWNER) {
      // One may have stopped past its place while it was out.
      state.agenda().rewindSearches(home, state.nextSerial());
    }
  }

  /** Whether a message is for a name of another program, whose retirement is over. */
  private boolean isOrphan(Message message) {
    Name name = message.port().anchor();
    if (name == null || name.owner().serial() == message.sender().author()) {
      return false;
    }
    Term.Retired retired = state.directory().retired(name.owner());
    return retired != null && state.agenda().run(retired.byRun()) == null;
  }

  /** Takes a message past the continuations on its channel. Most are taken before being parked. */
  private Outcome offer(Message message) {
    Channel channel = state.space().channel(message.port());
    while (!isTaken) {
      Outcome stop = beginSearch();
      if (stop != null) {
        return stop;
      }
      Continuation next =
          search(() -> channel.firstWaiting(message.key(), from, it -> stopsAt(it, message)));
      // One that came after the message was parked has seen it already.
      if (next == null || (isParked() && next.serial() >= parkedAt)) {
        break;
      }
      moveTo(next.serial());
      Outcome outcome = next.ports().size() > 1 ? offerToJoin(message, next) : hand(message, next);
      if (outcome != Outcome.PASSED) {
        return outcome;
      }
      moveTo(from + 1);
      slice.advance();
    }
    return Outcome.PASSED;
  }

  private boolean stopsAt(Continuation continuation, Message message) {
    boolean fits = fits(continuation, message);
    if (!fits && isAtHome) {
      moveTo(continuation.serial() + 1);
      notePassed();
    }
    return fits;
  }

  /** Ends a search with its slice, now that the cursor is past one more term. */
  private void notePassed() {
    hasPassedSome = true;
    slice.advance();
    if (!slice.hasRoom()) {
      throw new Fault(Fault.Reason.WORK_LIMIT, "the slice has ended");
    }
  }

  private void moveTo(long serial) {
    if (serial != from) {
      fromSerials.clear();
    }
    from = serial;
  }

  private Outcome hand(Message message, Continuation continuation) {
    if (hasTimerFirst(continuation.author().serial())) {
      return queueUnder(continuation.author().serial());
    }
    isTaken = continuation.takes(0, message);
    if (isTaken && isParked()) {
      state.remove(message);
    }
    fire(new Task.Firing(continuation, List.of(message)), true);
    return Outcome.PASSED;
  }

  /** A join that fits would take the message once its other messages come, so it is parked. */
  private Outcome offerToJoin(Message message, Continuation join) {
    if (hasTimerFirst(join.author().serial())) {
      return queueUnder(join.author().serial());
    }
    if (!isParked()) {
      file(message);
      parkedAt = state.nextSerial();
    }
    Outcome outcome = fireWhileMatched(join, message);
    isTaken = !isInChannel(message);
    return outcome;
  }

  private Outcome park(Continuation continuation) {
    Outcome outcome = fireWhileMatched(continuation, null);
    if (outcome == Outcome.PASSED && !isTaken) {
      state.add(continuation);
    }
    return outcome;
  }

  /**
   * Fires a continuation on parked messages: once, or for a contract as often as it can.
   *
   * @param offered the message that arrives, if the continuation is parked
   */
  private Outcome fireWhileMatched(Continuation continuation, @Nullable Message offered) {
    int binds = continuation.ports().size();
    for (int bind = 0; bind < binds; bind++) {
      if (bind == fromSerials.size()) {
        fromSerials.add(0L);
      } else if (!keepsPlaceOn(continuation, bind)) {
        fromSerials.set(bind, 0L);
      }
    }
    do {
      Outcome stop = beginSearch();
      if (stop != null) {
        return stop;
      }
      List<Message> messages = new ArrayList<>(binds);
      long bytes = weightInJoin(continuation.values());
      for (int bind = 0; bind < binds; bind++) {
        Message found = oldestMatch(continuation, bind, messages);
        if (found == null) {
          return Outcome.PASSED;
        }
        if (offered == null && hasTimerFirst(found.sender().author())) {
          return queueUnder(found.sender().author());
        }
        bytes += weightInJoin(found.values());
        if (bind > 0 && bytes > JOIN_BYTES_MAX && cut.has(LIMITS_JOINS)) {
          return turnAway(Fault.Reason.SIZE_LIMIT, "a join and its messages may weigh 5 MiB");
        }
        fromSerials.set(bind, found.serial());
        messages.add(found);
      }
      Task.Firing firing = new Task.Firing(continuation, messages);
      if (binds > 1
          && bytes > LIGHT_JOIN_BYTES
          && cut.has(LIMITS_JOINS)
          && ForeignCode.hasTooManyOwners(firing, meter)) {
        String detail = "a join and its messages may hold names of 5,300 other deployments";
        return turnAway(Fault.Reason.SIZE_LIMIT, detail);
      }
      firing.taken().forEach(state::remove);
      fire(firing, offered != null);
      isTaken = offered == null ? !continuation.receive().persistent() : !isInChannel(offered);
    } while (!isTaken && continuation.receive().persistent());
    return Outcome.PASSED;
  }

  /** A firing does not walk a stack, and a receive of one message takes one of any length. */
  private long weightInJoin(Rope values) {
    long bytes = values.bytes();
    if (values.tokens() > 0 && cut.has(JOINS_ANY_STACK)) {
      for (Value value : values) {
        bytes -= value instanceof Stack stack ? stack.bytes() : 0;
      }
    }
    return bytes;
  }

  /** Sets the limits of the search for a next match, or says why there is none for now. */
  private @Nullable Outcome beginSearch() {
    if (firings >= FIRINGS_MAX) {
      firings = 0;
      cut.queues().postpone(run, new Task.Delivery(List.of(term), cursor()));
      return Outcome.QUEUED;
    }
    searchTicks = slice.allowance(searchTicksMax());
    searchEndTicks = meter.ticks() + searchTicks;
    loadTicks = slice.allowance(LOAD_TICKS_MAX);
    return slice.hasRoom() ? null : Outcome.PAUSED;
  }

  private @Nullable Message oldestMatch(Continuation continuation, int bind, List<Message> chosen) {
    Channel channel = state.space().channel(continuation.ports().get(bind));
    Predicate<Message> test =
        next -> {
          boolean isUsed = isChosen(next, chosen);
          if (!isUsed && matches(continuation, bind, next)) {
            return true;
          }
          if (!isUsed && keepsPlaceOn(continuation, bind)) {
            fromSerials.set(bind, next.serial() + 1);
            notePassed();
          }
          return false;
        };
    return search(() -> channel.firstMessage(continuation.key(bind), fromSerials.get(bind), test));
  }

  /**
   * Only on its home's names is it sure that no message slips in behind: see {@link Rendezvous}.
   */
  private boolean keepsPlaceOn(Continuation continuation, int bind) {
    return isAtHome && continuation.ports().get(bind).owner() == home;
  }

  private <T extends @Nullable Term> T search(Supplier<T> forPartner) {
    return cut.attempt(searchEndTicks, loadTicks, forPartner);
  }

  private static boolean isChosen(Message message, List<Message> chosen) {
    for (Message other : chosen) {
      if (other.serial() == message.serial()) {
        return !message.persistent();
      }
    }
    return false;
  }

  private boolean fits(Continuation continuation, Message message) {
    for (int bind = 0; bind < continuation.ports().size(); bind++) {
      if (continuation.ports().get(bind).id().equals(message.port().id())
          && matches(continuation, bind, message)) {
        return true;
      }
    }
    return false;
  }

  private boolean matches(Continuation continuation, int bind, Message message) {
    if (!matchesPatterns(continuation, bind, message, meter)) {
      return false;
    }
    boolean isAdmitted = Callers.admits(continuation, bind, message);
    wasNotMeant |= !isAdmitted;
    return isAdmitted;
  }

  static boolean canTake(Continuation continuation, int bind, Message message, Meter meter) {
    return matchesPatterns(continuation, bind, message, meter)
        && Callers.admits(continuation, bind, message);
  }

  private static boolean matchesPatterns(
      Continuation continuation, int bind, Message message, Meter meter) {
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
  private void fire(Task.Firing firing, boolean isParked) {
    Continuation continuation = firing.continuation();
    if (isParked && !continuation.receive().persistent()) {
      state.remove(continuation);
    }
    leftovers.noteTaken(continuation, run);
    long bytes = 0;
    for (Message message : firing.messages()) {
      leftovers.noteTaken(message, run);
      bytes += message.values().bytes();
    }
    cut.books().pair(firing);
    Task.Turn turn =
        term instanceof Message sent
            ? Strangers.turnOf(continuation, sent, run, cut)
            : Task.Turn.USUAL;
    cut.queues().add(run, continuation.author().serial(), firing, turn);
    meter.count(ARRIVAL_TICKS);
    firings += 1 + bytes / FIRING_BYTES;
    slice.advance();
  }

  /** Whether a partner's author has a timer to fire first, which may take the partner away. */
  private boolean hasTimerFirst(long author) {
    return !cut.queues().isServing(author) && cut.precedence().alarmBefore(author, run) != null;
  }

  private Outcome queueUnder(long author) {
    return queueUnder(author, Task.Turn.USUAL);
  }

  private Outcome queueUnder(long author, Task.Turn turn) {
    cut.queues().add(run, author, new Task.Delivery(List.of(term), cursor(List.of())), turn);
    return Outcome.QUEUED;
  }

  private Outcome turnAway(Fault.Reason reason, String detail) {
    if (term instanceof Message message && isParked()) {
      if (!isInChannel(message)) {
        return Outcome.PASSED;
      }
      state.remove(message);
    }
    cut.books().turnAway(term, new Fault(reason, detail));
    isTaken = true;
    return Outcome.PASSED;
  }

  private boolean isParked() {
    return parkedAt != Cursor.NOT_PARKED;
  }

  private boolean isInChannel(Message message) {
    return state.space().channel(message.port()).holds(message);
  }
}

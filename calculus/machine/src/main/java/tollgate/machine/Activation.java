package tollgate.machine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Expr;
import tollgate.kernel.Position;
import tollgate.kernel.Proc;
import tollgate.machine.edition.Gate;
import tollgate.machine.primitive.Meter;
import tollgate.machine.primitive.Operands;
import tollgate.machine.primitive.Patterns;
import tollgate.machine.state.Account;
import tollgate.machine.state.ForeignCode;
import tollgate.machine.state.Message;
import tollgate.machine.state.Port;
import tollgate.machine.state.Run;
import tollgate.machine.state.Task;
import tollgate.machine.value.Author;
import tollgate.machine.value.Bundle;
import tollgate.machine.value.Fault;
import tollgate.machine.value.Name;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Shared;
import tollgate.machine.value.Stack;
import tollgate.machine.value.Value;

/**
 * One run of one body while it is evaluated: its frame, its hand, and the effects that it has
 * gathered. Nothing here touches the state, so a fault has nothing to roll back.
 */
final class Activation implements Patterns.Slots {
  /** Every {@code Nil} is one object, so it cannot tell where in the code an activation is. */
  private static final Gate NIL_RETIRES_NOTHING = Gate.since(5);

  /** The long texts and byte arrays that one activation may make, since it cannot be sliced. */
  static final int MADE_BYTES_MAX = 512 * 1024;

  private static final Gate TELLS_THE_PRESENT = Gate.since(5);
  private static final Gate LIMITS_OWNERS = Gate.since(5);

  private static final int FEW_OWNERS = 16;
  private static final int SPARE_SLOTS = 8;
  private static final int LOOK_UPS_MAX = 16;
  private static final int SCANNED_RUNS_MAX = 4 * Stack.UNORDERED_RUNS_MAX;

  /** What a {@code try} goes back to. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Mark(Value[] frame, int effects, int openPorts, long promised) {}

  private final CutContext cut;
  private final Run run;
  private final Author author;
  private final Task.Work work;
  private final Stack hand;
  private final List<Effect> effects = new ArrayList<>();
  private @Nullable SequencedMap<Port.Id, Port> openPorts;

  /** The other deployments whose names and quotes it publishes. */
  private @Nullable Set<Long> owners;

  private Value[] frame;
  private final List<Parties.LookUp> lookUps = new ArrayList<>(0);
  private @Nullable Hash caller;
  private @Nullable Caller served;
  private Proc term = Proc.NIL;
  private boolean servesAnother;
  private long steps;
  private long promised;
  private long namesMade;
  private long madeBytes;
  private long scannedRuns;
  private int at = Position.NONE;

  private Activation(
      CutContext cut, Run run, Author author, Task.Work work, Rope captures, Stack hand) {
    author.codeSource().pin();
    this.cut = cut;
    this.run = run;
    this.author = author;
    this.work = work;
    this.hand = hand;
    this.frame = new Value[captures.size() + SPARE_SLOTS];
    for (int slot = 0; slot < captures.size(); slot++) {
      frame[slot] = captures.get(slot);
    }
    cut.meter().count(Meter.STEP_TICKS + captures.size());
  }

  /** Sets up the activation of a start or a firing. */
  static Activation of(Task.Work work, Run run, CutContext cut) {
    if (work instanceof Task.Start start) {
      Author author = start.author();
      if (start.isRoot() && cut.has(ForeignCode.NAMES_LOAD_ON_USE)) {
        loadImports(start.frame());
      }
      return new Activation(cut, run, author, work, start.frame(), start.hand());
    }
    Task.Firing firing = (Task.Firing) work;
    Author author = firing.continuation().author();
    Stack hand = firing.continuation().fuel();
    for (Message message : firing.taken()) {
      hand = hand.join(message.fuel());
    }
    return new Activation(cut, run, author, work, firing.continuation().values(), hand);
  }

  /** A root may import more than an activation may load. */
  private static void loadImports(Rope frame) {
    for (Value value : frame) {
      if (value instanceof Bundle imported && imported.inside() instanceof Name name) {
        name.owner().code();
      }
    }
  }

  CutContext cut() {
    return cut;
  }

  Run run() {
    return run;
  }

  Author author() {
    return author;
  }

  /**
   * A run that is carried learns what later cuts do, so it may not act at the time when it began.
   */
  long nowMs() {
    return cut.has(TELLS_THE_PRESENT) ? cut.clock().nowMsOf(run) : run.timeMs();
  }

  long height() {
    return cut.has(TELLS_THE_PRESENT) ? cut.height() : run.height();
  }

  void requireNoBar() {
    if (run.bar() == Run.Bar.TRIAL) {
      throw new Fault(Fault.Reason.NO_ROOM, "the ledger is too full for what this call would keep");
    }
    if (run.bar() == Run.Bar.SOURCE) {
      throw new Fault(
          Fault.Reason.NO_RIGHT,
          "only its source text says who is calling in one of its joins: build it again");
    }
  }

  /** Outside any receive it is the deployer, unless someone else is running a quote. */
  Hash caller() {
    if (caller == null) {
      if (work instanceof Task.Start start
          && start.site() instanceof Expr.Quote
          && !run.deployment().equals(author.id())) {
        throw new Fault(Fault.Reason.NO_RIGHT, "a quote that another runs has no caller");
      }
      caller =
          work instanceof Task.Firing firing ? Callers.of(firing, cut.meter()) : author.deployer();
    }
    return caller;
  }

  /** The value of a term that stands for the caller of a published receive around this body. */
  Value outerCaller(Value asProved) {
    Caller outer = served();
    if (outer == null) {
      return asProved; // It was parked under rules 3, which kept no caller.
    }
    caller = outer.address();
    return Value.of(caller);
  }

  /** Whose call it serves, in a program where that matters to a later body. */
  @Nullable Caller served() {
    if (served == null && author.code().flow().followsCallers()) {
      served = Callers.served(work, cut.meter());
    }
    return served;
  }

  /** What a body that runs later keeps: its captures, and whom it serves. */
  Rope withServed(Rope captures) {
    Caller outer = served();
    return outer == null ? captures : outer.keptAfter(captures);
  }

  /** Whether it is part of another's call, though it is in its own program's run. */
  boolean servesAnother() {
    return servesAnother;
  }

  void noteServesAnother() {
    servesAnother = true;
    run.noteServesOthers();
  }

  /** Whether it asked who was calling, and that was not its own deployer. */
  boolean wasCalledByStranger() {
    return caller != null && !caller.equals(author.deployer());
  }

  /** Notes the term that is being run. */
  void enter(Proc proc) {
    term =
        proc instanceof Proc.Par(List<Proc> parts)
                && parts.isEmpty()
                && cut.has(NIL_RETIRES_NOTHING)
            ? term
            : proc;
  }

  /** Whether it would have retired its program, whichever way it had gone on. */
  boolean isBoundToRetire() {
    boolean hasNotBegun = Proc.NIL.equals(term) && cut.has(NIL_RETIRES_NOTHING);
    return !hasNotBegun && author.code().flow().isBoundToRetire(term);
  }

  /** Notes a key that was looked up in a map, and what came of it. */
  void lookUp(Value map, Value key, Value found) {
    if (map instanceof Value.MapOf books
        && Operands.isAddress(key)
        && lookUps.size() < LOOK_UPS_MAX) {
      lookUps.add(new Parties.LookUp(books, Operands.address(key), found));
    }
  }

  /** Takes so many tokens out of a stack: from a {@link Pool}, those of the party they are for. */
  Stack.Halves takeShare(Stack stack, long amount) {
    // Anyone can lengthen a pool, and a body that always ran out of work would lock it.
    scannedRuns += Math.min(stack.runCount(), Stack.UNORDERED_RUNS_MAX);
    if (scannedRuns > SCANNED_RUNS_MAX) {
      return stack.split(amount);
    }
    Account account = run.account();
    List<Hash> purses = account == null ? List.of() : account.purses();
    Meter meter = cut.meter();
    Parties parties = Parties.of(lookUps, frame, purses, amount, meter);
    return Pool.take(stack, amount, parties, cut.state().edition(), meter);
  }

  /** The hand as it was at the start. */
  Stack hand() {
    return hand;
  }

  long steps() {
    return steps;
  }

  /** The tokens that the effects take from the hand. */
  long promised() {
    return promised;
  }

  List<Effect> effects() {
    return effects;
  }

  /** The place in the source that a fault would name. */
  int at() {
    return at;
  }

  /** Pays for the reductions of the term at a place. */
  void step(int position, long count) {
    at = position;
    cut.meter().charge(count * Meter.STEP_TICKS);
    requireInHand(count);
    steps += count;
  }

  /** Charges for a text or byte array that was just made, as if it were going to be stored. */
  void made(Value value) {
    if (value.bytes() > Shared.INLINE_BYTES_MAX) {
      cut.meter().charge(value.bytes() * Meter.STORED_BYTE_TICKS);
      madeBytes += value.bytes();
      if (madeBytes > MADE_BYTES_MAX) {
        String detail = "one activation may make " + MADE_BYTES_MAX + " bytes of text and arrays";
        throw new Fault(Fault.Reason.SIZE_LIMIT, detail);
      }
    }
  }

  void add(Effect effect) {
    requireInHand(effect.fuel());
    noteOwners(ForeignCode.check(effect.values(), author, cut.state().edition(), cut.meter()));
    promised += effect.fuel();
    effects.add(effect);
  }

  private void noteOwners(Set<Long> more) {
    if (!more.isEmpty() && cut.has(LIMITS_OWNERS)) {
      owners = owners == null ? new HashSet<>() : owners;
      owners.addAll(more);
      if (owners.size() > ForeignCode.OWNERS_MAX) {
        String detail = "one activation may publish names of 5,300 other deployments";
        throw new Fault(Fault.Reason.SIZE_LIMIT, detail);
      }
    }
  }

  /** Whether filing the names that it publishes may take more than a slice. */
  boolean hasManyOwners() {
    return owners != null && owners.size() > FEW_OWNERS;
  }

  /** The index that the run's next fresh name gets. */
  long takeNameIndex() {
    return run.namesMade() + namesMade++;
  }

  long namesMade() {
    return namesMade;
  }

  @Override
  public Value get(int slot) {
    return frame[slot];
  }

  /** A stack that is still in the slot was never moved in its scope, and goes home. */
  @Override
  public void bind(int slot, Value value) {
    if (slot >= frame.length) {
      frame = Arrays.copyOf(frame, 2 * slot);
    }
    drop(frame[slot]);
    frame[slot] = value;
  }

  /** The value in a slot. If it is a stack, it is moved out. */
  Value take(int slot) {
    Value value = frame[slot];
    if (value instanceof Stack) {
      frame[slot] = Stack.EMPTY;
    }
    return value;
  }

  Rope capture(List<Integer> slots) {
    cut.meter().charge(slots.size());
    Value[] values = new Value[slots.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = take(slots.get(i));
    }
    return Rope.of(values);
  }

  /** Sends a value home if it is a stack. */
  void drop(@Nullable Value value) {
    if (value instanceof Stack stack && stack.tokens() > 0) {
      effects.add(new Effect.Drop(stack));
    }
  }

  /** Sends home the stacks that were never moved. */
  void dropFrame() {
    for (Value value : frame) {
      drop(value);
    }
  }

  /** The open names that this activation has used, each with the shape that it found or gave. */
  SequencedMap<Port.Id, Port> openPorts() {
    if (openPorts == null) {
      openPorts = new LinkedHashMap<>();
    }
    return openPorts;
  }

  Mark mark() {
    cut.meter().charge(frame.length / Meter.STEP_TICKS);
    return new Mark(frame.clone(), effects.size(), openPorts().size(), promised);
  }

  /** Undoes all since the mark but the steps. */
  void reset(Mark mark) {
    frame = mark.frame();
    effects.subList(mark.effects(), effects.size()).clear();
    while (openPorts().size() > mark.openPorts()) {
      openPorts().pollLastEntry();
    }
    promised = mark.promised();
  }

  private void requireInHand(long count) {
    if (count > hand.tokens() - steps - promised) {
      throw new Fault(Fault.Reason.RAN_DRY, "the proof reserved too little; please report this");
    }
  }
}

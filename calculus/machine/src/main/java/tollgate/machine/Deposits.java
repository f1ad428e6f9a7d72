package tollgate.machine;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Tariff;
import tollgate.machine.primitive.Meter;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Message;
import tollgate.machine.state.Port;
import tollgate.machine.state.Reserves;
import tollgate.machine.state.Run;
import tollgate.machine.state.State;
import tollgate.machine.state.Storage;
import tollgate.machine.state.Task;
import tollgate.machine.state.Term;
import tollgate.machine.state.Usage;
import tollgate.machine.value.Growth;
import tollgate.machine.value.Stack;
import tollgate.machine.value.Weight;

/**
 * Moves deposits during one cut: from a run's {@link DepositPool} to the terms that it stores, back
 * when they go, and home when the run ends.
 *
 * <p>A term that finds the pool empty is stored all the same, and counts as unpaid. Once much is
 * unpaid, room is {@linkplain #isRationed rationed}, and a run waits for what it lacks. So it does
 * at the {@link Ceiling}.
 */
final class Deposits {
  private final State state;
  private final Storage storage;
  private final Meter meter;
  private final Books books;
  private final Queues queues;
  private final Tariff tariff;
  private final Ceiling ceiling;
  private final Map<Long, DepositPool> pools = new LinkedHashMap<>();
  private @Nullable DepositPool last;
  private @Nullable Map<Long, Long> growthByAuthor;
  private long keptUnits;
  private long unpaidUnits;

  Deposits(State state, Meter meter, Books books, Queues queues, Tariff tariff, Ceiling ceiling) {
    this.ceiling = ceiling;
    this.state = state;
    this.storage = state.storage();
    this.meter = meter;
    this.books = books;
    this.queues = queues;
    this.tariff = tariff;
    this.keptUnits = state.counters().usage().keptUnits();
    this.unpaidUnits = state.counters().usage().unpaidUnits();
  }

  Usage usage() {
    return new Usage(keptUnits, unpaidUnits);
  }

  /** Gives a deployment's first run what was put up for it. */
  void begin(Run run, Stack deposit) {
    if (deposit.tokens() > 0) {
      open(run, deposit);
    }
  }

  /** Whether runs may outgrow their deposits only by the {@link Credit} that they are given. */
  boolean isRationed() {
    return !ceiling.isLifted()
        && (unpaidUnits > Tariff.units(tariff.unpaidBytesMax()) || ceiling.isTight());
  }

  /** Lent room is cheap, so it must leave most of the ledger to those who pay. */
  boolean mayLend() {
    return !ceiling.holds() || unpaidUnits < ceiling.units() / 2;
  }

  /** What lending so much counts as: the further the unpaid state is past its limit, the more. */
  long scarcityOf(long units) {
    return Math.max(
        units, Math.ceilDiv(units * unpaidUnits, Tariff.units(tariff.unpaidBytesMax())));
  }

  /** Takes room for what an activation would publish, or else returns how much its run lacks. */
  long claim(Activation activation, Task.Work work, long pursesOpened) {
    if (!state.edition().has(Reserves.ARE_KEPT) && !isRationed()) {
      return 0;
    }
    long growth = growthOf(activation, work, pursesOpened);
    DepositPool pool = poolOf(activation.run());
    if (isRationed()) {
      return claimRationed(growth, activation, pool);
    }
    long roomUnits = ceiling.roomWith(pool.spareUnits);
    if (growth > roomUnits) {
      return growth - roomUnits;
    }
    ceiling.take(growth, pool.spareUnits);
    pool.spareUnits -= growth;
    return 0;
  }

  /** A token that the run burns counts as one put up, since it costs no less. */
  private long claimRationed(long growth, Activation activation, DepositPool pool) {
    Run run = activation.run();
    // What it puts back may have its deposit in a task, which does not count as room until then.
    for (Effect effect : activation.effects()) {
      if (effect instanceof Effect.Send send && growth > ownRoomAfter(activation.steps(), pool)) {
        long tokens = pool.recall(send.mark(), true);
        pool.spareUnits += tariff.unitsFor(tokens > 0 ? tokens : pool.recall(send.mark(), false));
      }
    }
    long roomUnits = roomAfter(activation.steps(), run);
    if (growth > roomUnits) {
      return growth - roomUnits;
    }
    long borrowed = Math.max(0, growth - ownRoomAfter(activation.steps(), pool));
    ceiling.take(growth, pool.spareUnits);
    run.addCredit(-borrowed);
    pool.burnt += activation.steps();
    pool.spareUnits -= growth - borrowed;
    return 0;
  }

  /** The units that a run may add once it has taken so many more steps. */
  long roomAfter(long steps, Run run) {
    DepositPool pool = poolOf(run);
    return Math.min(
        ownRoomAfter(steps, pool) + run.creditUnits(), ceiling.roomWith(pool.spareUnits));
  }

  /** Makes credit of the room that has no tokens behind it, which a cut's end would forget. */
  void keepRoom(Run run) {
    DepositPool pool = poolOf(run);
    long units = Math.max(0, ownRoomAfter(0, pool) - tariff.unitsFor(pool.tokens()));
    pool.spareUnits -= units;
    run.addCredit(units);
  }

  /** What a run gains besides a term's own units by taking it. */
  long spareUnitsIn(Term term) {
    return spareUnitsIn(term, storage.depositOf(term));
  }

  private long spareUnitsIn(Term term, Stack deposit) {
    return Math.max(0, tariff.unitsFor(deposit.tokens()) - term.units());
  }

  private long ownRoomAfter(long steps, DepositPool pool) {
    return Math.max(0, pool.spareUnits + tariff.unitsFor(pool.burnt + steps));
  }

  static long growthOf(Activation activation, Task.Work work, long pursesOpened) {
    long growth = pursesOpened - unitsUsedUpBy(work);
    for (Effect effect : activation.effects()) {
      growth += Effect.units(effect);
    }
    return growth;
  }

  /** Counted as {@link Effect#units} counted them, or each message passed would earn some room. */
  private static long unitsUsedUpBy(Task.Work work) {
    if (work instanceof Task.Start start) {
      return start.isRoot() ? 0 : Weight.unitsOfTerm(start.frame(), Stack.EMPTY, 1);
    }
    Task.Firing firing = (Task.Firing) work;
    Continuation fired = firing.continuation();
    long units = 0;
    for (Message taken : firing.taken()) {
      units += Weight.unitsOfTerm(taken.values(), Stack.EMPTY, 1);
    }
    return fired.receive().persistent()
        ? units
        : units + Weight.unitsOfTerm(fired.values(), Stack.EMPTY, fired.ports().size());
  }

  /** Puts the terms that came and went since the last call down to a run. */
  void settle(Run run) {
    // Taking a deposit back from a task is one more departure.
    while (!storage.isSettled()) {
      DepositPool pool = poolOf(run);
      for (Storage.Departure gone : storage.takeDepartures()) {
        free(gone, pool);
      }
      charge(storage.takeArrivals(), pool);
    }
  }

  /** Refunds the terms that have just gone, so that their run cannot use their deposits. */
  void sendFreedHome() {
    storage.takeDepartures().forEach(gone -> books.returnDeposit(discharge(gone)));
  }

  /** Sends home what a run that is ending did not keep. */
  void end(Run run) {
    settle(run);
    Stack rest = poolOf(run).takeAll();
    pools.remove(run.serial());
    last = null;
    books.returnDeposit(rest);
  }

  /** Sends home what a run's own deployment put up, and that run has yet to use. */
  void giveUpOwn(Run run) {
    DepositPool pool = poolOf(run);
    Stack own = pool.takeOwn(Stack.EMPTY, Long.MAX_VALUE);
    pool.spareUnits = 0;
    books.turnTo(run);
    books.returnDeposit(own);
  }

  /** The units that some work leaves more than it found, by the author whose code made them. */
  Map<Long, Long> growthByAuthor(Runnable work) {
    Map<Long, Long> growth = new HashMap<>();
    growthByAuthor = growth;
    work.run();
    growthByAuthor = null;
    return growth;
  }

  /** Has the work that outlasts the cut pay like any term, and stores what its runs have left. */
  void carry() {
    for (Task task : state.newTasks()) {
      charge(task, poolOf(state.agenda().runOf(task)).takeToCarry(tokensFor(task)));
    }
    for (DepositPool pool : pools.values()) {
      state.touch(pool.run());
      charge(pool.run(), pool.takeToCarry(Long.MAX_VALUE));
    }
    pools.clear();
    last = null;
  }

  /** Stores a term that belongs to no run. */
  void add(Term term, Stack deposit) {
    state.add(term);
    storage.takeArrivals().forEach(arrived -> charge(arrived, deposit));
  }

  /** Removes such a term. Each depositor hears of its refund in a receipt of its own. */
  void remove(Term term) {
    state.remove(term);
    storage.takeDepartures().forEach(gone -> refund(discharge(gone)));
  }

  /** Removes such a term, and returns its deposit for the caller to place or refund. */
  Stack take(Term term) {
    state.remove(term);
    return discharge(storage.takeDepartures().getFirst());
  }

  /** Has a term pay for one that takes its place, and sends the rest of its deposit home. */
  void replace(Term gone, Term heir, Run run) {
    settle(run);
    state.remove(gone);
    Stack deposit = discharge(storage.takeDepartures().getFirst());
    Stack.Halves parts = deposit.split(Math.min(deposit.tokens(), tokensFor(heir)));
    add(heir, parts.first());
    books.returnDeposit(parts.rest());
  }

  void refund(Stack deposit) {
    for (int i = 0; i < deposit.runCount(); i++) {
      Stack.Tokens tokens = deposit.run(i);
      books.turnTo(tokens.source());
      books.returnDeposit(Stack.of(tokens.source(), tokens.home(), tokens.count()));
    }
  }

  private void free(Storage.Departure gone, DepositPool pool) {
    Stack deposit = discharge(gone);
    if (deposit.tokens() > 0) {
      pool.spareUnits += spareUnitsIn(gone.term(), deposit);
      pool.spareUnits -= tariff.unitsFor(pool.add(gone.term(), deposit, books, queues));
    }
  }

  /** Those that are put back choose first, so that a new one beside them takes none of theirs. */
  private void charge(List<Term> arrivals, DepositPool pool) {
    long[] tokens = new long[arrivals.size()];
    Stack[] takenBack = new Stack[arrivals.size()];
    for (int i = 0; i < tokens.length; i++) {
      tokens[i] = tokensFor(arrivals.get(i));
      takenBack[i] = pool.takeBack(arrivals.get(i), tokens[i]);
    }
    for (int i = 0; i < tokens.length; i++) {
      charge(arrivals.get(i), pool.topUp(takenBack[i], arrivals.get(i), tokens[i]));
    }
  }

  /** Fuel that waits brings the deposit for what its steps could add, as a deployment's does. */
  private long tokensFor(Term term) {
    long toGrow = Tariff.units(growthRateOf(term).bytesIn(term.fuel().tokens()));
    return tariff.tokensFor(term.units() + toGrow);
  }

  private void charge(Term term, Stack deposit) {
    storage.put(term, deposit);
    count(term, deposit, 1);
  }

  private Stack discharge(Storage.Departure gone) {
    count(gone.term(), gone.deposit(), -1);
    return gone.deposit();
  }

  private void count(Term term, Stack deposit, int sign) {
    long units = term.units();
    keptUnits += sign * units;
    long paidUnits = tariff.unitsFor(deposit.tokens());
    unpaidUnits += sign * Math.max(0, units - paidUnits);
    state.reserves().count(term, paidUnits, sign);
    if (growthByAuthor != null) {
      growthByAuthor.merge(authorOf(term), sign * units, Long::sum);
    }
  }

  private static long authorOf(Term term) {
    return switch (term) {
      case Message message -> message.sender().author();
      case Term.Timer timer -> timer.message().sender().author();
      case Continuation parked -> parked.author().serial();
      default -> Task.NO_AUTHOR;
    };
  }

  private DepositPool poolOf(Run run) {
    if (last == null || last.run().serial() != run.serial()) {
      last = pools.get(run.serial());
    }
    if (last != null) {
      return last;
    }
    Stack carried = storage.take(run);
    count(run, carried, -1);
    return open(run, carried);
  }

  private DepositPool open(Run run, Stack own) {
    DepositPool pool = new DepositPool(run, own, tariff.unitsFor(own.tokens()), state, meter);
    pools.put(run.serial(), pool);
    last = pool;
    return pool;
  }

  private static Growth growthRateOf(Term term) {
    if (term instanceof Continuation parked) {
      return parked.author().growth();
    }
    List<Port> ports = term.ports();
    return ports.isEmpty() || ports.getFirst().anchor() == null
        ? Growth.NONE
        : Objects.requireNonNull(ports.getFirst().anchor()).owner().growth();
  }
}

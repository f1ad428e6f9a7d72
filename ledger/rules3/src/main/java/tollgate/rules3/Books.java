package tollgate.rules3;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import tollgate.codec.Hash;
import tollgate.codec.Workers;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Shape;
import tollgate.machine.Census;
import tollgate.machine.Holding;
import tollgate.protocol.Call;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Import;
import tollgate.protocol.Name;
import tollgate.protocol.Receipt;
import tollgate.rules3.machine.Accepted;
import tollgate.rules3.machine.Bookings;
import tollgate.rules3.machine.Budget;
import tollgate.rules3.machine.Machine;
import tollgate.rules3.machine.Publication;
import tollgate.rules3.machine.Purses;
import tollgate.state.Applied;
import tollgate.state.CheckedCut;
import tollgate.state.Commons;
import tollgate.state.Engine;
import tollgate.state.JudgedIds;
import tollgate.state.ProgramTable;
import tollgate.state.PublishedName;
import tollgate.state.UnsupportedRulesException;
import tollgate.state.store.RecordKind;
import tollgate.state.store.Store;

/**
 * The parts of the state. Each keeps what it needs at hand, and writes its records to the store.
 */
record Books(
    Rules3 rules,
    Store store,
    Machine machine,
    JudgedIds judged,
    DelayedQueue delayed,
    CarriedRuns carried,
    ProgramTable programs)
    implements Engine {

  static Books open(Commons commons, Rules3 rules) {
    Budget budget = rules.budget();
    Store store = commons.store();
    DelayedQueue delayed = new DelayedQueue(store);
    delayed.restore(store.records(RecordKind.DELAYED));
    CarriedRuns carried = new CarriedRuns(store);
    store.records(RecordKind.RUNNING).forEach(carried::restore);
    List<byte[]> terms = store.records(RecordKind.MACHINE);
    Machine machine = terms.isEmpty() ? new Machine(budget) : Machine.restore(budget, terms);
    return new Books(rules, store, machine, commons.judged(), delayed, carried, commons.programs());
  }

  @Override
  public Function<Checkpoint, Applied> run(long previousTimeMs, CheckedCut cut, Workers workers) {
    if (cut.timeMs() < rules.fromMs()) {
      throw new UnsupportedRulesException(
          "cut "
              + cut.height()
              + " ran under rules 1 or 2, which this release does not have. Run "
              + "release 0.3.0 until it has a snapshot from five minutes past rules3FromMs, or start "
              + "with no data folder while the other validators have one.");
    }
    return previous -> new CutRun(this, previous, cut).apply(workers);
  }

  @Override
  public Receipt dryRun(Checkpoint last, Call call) {
    return new DryRun(this, last).of(call);
  }

  @Override
  public boolean isDelayed(Hash id) {
    return delayed.contains(id);
  }

  @Override
  public int delayedCount() {
    return delayed.size();
  }

  @Override
  public int runningCount() {
    return carried.size();
  }

  @Override
  public Optional<PublishedName> publishedName(Name name) {
    return published(name)
        .map(
            found ->
                new PublishedName(
                    found.deployment(),
                    found.type(),
                    found.program(),
                    found.signers(),
                    Optional.empty(),
                    List.of(),
                    Optional.empty()));
  }

  @Override
  public long held(Hash address) {
    return machine.held(address);
  }

  @Override
  public List<Holding> holdings(Hash address, int countMax) {
    return machine.holdings(address, countMax);
  }

  @Override
  public List<Shape> openShapes(Data name) {
    return machine.openShapes(name);
  }

  @Override
  public Optional<ChannelType> registeredType(Data.Uri uri) {
    return machine.registeredType(uri);
  }

  @Override
  public OptionalLong nextTimerMs() {
    return machine.nextTimerMs();
  }

  @Override
  public Census census() {
    return machine.census();
  }

  @Override
  public long keptBytes() {
    return machine.keptBytes();
  }

  Bookings bookings(Checkpoint last) {
    return machine.bookings(purses(), last.supply().genesis());
  }

  /** A cut's balances are written after the machine has run it, so these are from before it. */
  private Purses purses() {
    return new Purses() {
      @Override
      public long count() {
        return store.purseCount();
      }

      @Override
      public boolean contains(Hash address) {
        return store.balance(address) > 0;
      }
    };
  }

  Optional<Publication> published(Name name) {
    return machine.published(name.publisher(), name.label());
  }

  /** For a call whose imports the merge has found. */
  Accepted toAccepted(Hash id, Candidate candidate) {
    Call call = candidate.call();
    List<Publication> imports = new ArrayList<>(call.intent().imports().size());
    for (Import wanted : call.intent().imports()) {
      imports.add(published(wanted.name()).orElseThrow());
    }
    return new Accepted(
        id, call.instance(), imports, call.parties().signers(), candidate.booking());
  }
}

package tollgate.state;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.Workers;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Shape;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.Census;
import tollgate.machine.Contents;
import tollgate.machine.Holding;
import tollgate.machine.Machine;
import tollgate.machine.Outcome;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.Directory;
import tollgate.machine.state.RecordSource;
import tollgate.machine.value.Weight;
import tollgate.protocol.Call;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Name;
import tollgate.protocol.Receipt;
import tollgate.protocol.Window;
import tollgate.state.store.RecordKind;
import tollgate.state.store.Store;

/**
 * The parts of the state. Each keeps what it needs at hand, and writes its records to the store.
 */
record Books(
    GatedRules rules,
    Store store,
    Machine machine,
    JudgedIds judged,
    DelayedQueue delayed,
    CarriedRuns carried,
    ProgramTable programs)
    implements Engine {

  record MachineRecords(Store store) implements RecordSource {
    /** The store holds what it is given in memory until a commit, so more goes in parts. */
    private static final long PART_BYTES_MAX = 8 << 20;

    void write(List<Outcome.Change> changes, Workers workers) {
      for (int from = 0, to = 0; from < changes.size(); from = to) {
        long bytes = 0;
        while (to < changes.size() && bytes < PART_BYTES_MAX) {
          bytes += changes.get(to++).length();
        }
        List<Outcome.Change> part = changes.subList(from, to);
        store.writeAll(
            RecordKind.MACHINE, part, Outcome.Change::key, Outcome.Change::value, workers);
        if (bytes >= PART_BYTES_MAX) {
          store.commit();
        }
      }
    }

    @Override
    public Supplier<byte[]> setAside(byte[] bytes) {
      return store.setAside(bytes);
    }

    @Override
    public byte @Nullable [] get(Hash key) {
      return store.get(RecordKind.MACHINE, key);
    }

    @Override
    public void prefetch(List<Hash> keys, BiConsumer<Hash, byte @Nullable []> found) {
      store.prefetch(RecordKind.MACHINE, keys, found);
    }

    @Override
    public Iterable<byte[]> all() {
      return store.records(RecordKind.MACHINE);
    }
  }

  static Books open(Commons commons, GatedRules rules) {
    Store store = commons.store();
    DelayedQueue delayed = new DelayedQueue(store);
    CarriedRuns carried = new CarriedRuns(store, rules.edition());
    store.records(RecordKind.RUNNING).forEach(carried::restore);
    Machine machine =
        new Machine(
            rules.edition(),
            rules.budget(),
            rules.tariff(),
            new MachineRecords(store),
            Machine.CACHE_BYTES);
    delayed.restore(store.records(RecordKind.DELAYED), machine);
    return new Books(rules, store, machine, commons.judged(), delayed, carried, commons.programs());
  }

  /** Whether the rules in force have a change. */
  boolean has(Gate gate) {
    return rules.edition().has(gate);
  }

  @Override
  public Applied apply(Checkpoint previous, CheckedCut cut, Workers workers) {
    return new CutRun(this, previous, cut, workers).apply();
  }

  @Override
  public Receipt dryRun(Checkpoint last, Call call) {
    return new DryRun(this, last).of(call);
  }

  @Override
  public boolean keepsId(Hash id, Window window) {
    return window.isLong() && machine.keepsId(id, window.judgedUntilMs());
  }

  boolean isJudged(Hash id, Window window) {
    return judged.contains(id, window.untilMs()) || keepsId(id, window);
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
    return machine
        .published(name.publisher(), name.label())
        .map(
            found ->
                new PublishedName(
                    found.deployment(),
                    found.type(),
                    found.program(),
                    found.signers(),
                    machine.upgradeOf(found)));
  }

  @Override
  public Optional<Bytes> intent(Hash id) {
    return machine.intent(id);
  }

  @Override
  public Optional<VerifiedProgram> storedProgram(Hash hash) {
    return machine.program(hash);
  }

  @Override
  public boolean isPublished(Name name) {
    return machine.programBehind(Directory.labelKey(name.publisher(), name.label())).isPresent();
  }

  @Override
  public Optional<Contents> contents(Name name, Contents.Query query) {
    return machine.contents(name.publisher(), name.label(), query);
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
    return machine.usage().keptUnits() * Tariff.UNIT_BYTES
        + store.purseCount() * Weight.PURSE_BYTES;
  }

  @Override
  public Optional<StorageUse> storageUse() {
    long unpaidBytes = machine.usage().unpaidUnits() * Tariff.UNIT_BYTES;
    return Optional.of(new StorageUse(keptBytes(), unpaidBytes, machine.tariff()));
  }
}

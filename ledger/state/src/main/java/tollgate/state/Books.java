package tollgate.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.Workers;
import tollgate.kernel.ChannelType;
import tollgate.kernel.CutLimits;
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
import tollgate.machine.state.RecordSource;
import tollgate.machine.value.Weight;
import tollgate.protocol.Call;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Intent;
import tollgate.protocol.Name;
import tollgate.protocol.Parties;
import tollgate.protocol.Receipt;
import tollgate.protocol.Window;
import tollgate.runtime.Deployed;
import tollgate.runtime.Query;
import tollgate.runtime.Reply;
import tollgate.runtime.Services;
import tollgate.runtime.asset.AssetRecords;
import tollgate.state.store.RecordKind;
import tollgate.state.store.Store;

/**
 * The parts of the state. Each keeps what it needs at hand, and writes its records to the store.
 */
record Books(
    GatedRules rules,
    Store store,
    Machine machine,
    Services services,
    JudgedIds judged,
    DelayedQueue delayed,
    FinalQueue queue,
    CarriedRuns carried,
    ProgramTable programs,
    SignerRoll signerRoll)
    implements Engine {

  record StoredRecords(Store store, RecordKind kind) implements RecordSource {
    /** The store holds what it is given in memory until a commit, so more goes in parts. */
    private static final long PART_BYTES_MAX = 8 << 20;

    void write(List<Outcome.Change> changes, Workers workers) {
      for (int from = 0, to = 0; from < changes.size(); from = to) {
        long bytes = 0;
        while (to < changes.size() && bytes < PART_BYTES_MAX) {
          bytes += changes.get(to++).length();
        }
        List<Outcome.Change> part = changes.subList(from, to);
        store.writeAll(kind, part, Outcome.Change::key, Outcome.Change::value, workers);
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
      return store.get(kind, key);
    }

    @Override
    public void prefetch(List<Hash> keys, BiConsumer<Hash, byte @Nullable []> found) {
      store.prefetch(kind, keys, found);
    }

    @Override
    public Iterable<byte[]> all() {
      return store.records(kind);
    }
  }

  static StoredRecords machineRecords(Store store) {
    return new StoredRecords(store, RecordKind.MACHINE);
  }

  static StoredRecords serviceRecords(Store store) {
    return new StoredRecords(store, RecordKind.SERVICES);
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
            machineRecords(store),
            Machine.CACHE_BYTES);
    delayed.restore(store.records(RecordKind.DELAYED), machine);
    Services services = new Services(rules.edition(), rules.tariff(), serviceRecords(store));
    return new Books(
        rules,
        store,
        machine,
        services,
        commons.judged(),
        delayed,
        new FinalQueue(store, commons.programs(), rules.edition()),
        carried,
        commons.programs(),
        new SignerRoll());
  }

  CutLimits limits() {
    return rules.budget().limits();
  }

  /** Whether the rules in force have a change. */
  boolean has(Gate gate) {
    return rules.edition().has(gate);
  }

  @Override
  public Function<Checkpoint, Applied> run(long previousTimeMs, CheckedCut cut, Workers workers) {
    store.defer(cut.height());
    return new CutRun(this, previousTimeMs, cut, workers).run()::seal;
  }

  @Override
  public Receipt dryRun(Checkpoint last, Call call) {
    return new DryRun(this, last).of(call);
  }

  @Override
  public boolean keepsId(Hash id, Window window) {
    return window.isLong() && machine.keepsId(id, window.judgedUntilMs());
  }

  /** It seldom looks at the intent, which has left the processor's cache. */
  boolean isJudged(Call call) {
    return call.hasLongWindow()
        ? isJudged(call.id(), call.intent().window())
        : judged.contains(call.id(), call.untilMs());
  }

  boolean isJudged(Hash id, Window window) {
    return judged.contains(id, window.untilMs()) || keepsId(id, window);
  }

  @Override
  public boolean isDelayed(Hash id) {
    return delayed.contains(id) || queue.contains(id);
  }

  Set<Hash> delayedIds() {
    return delayed.ids();
  }

  /** Whether it has had a first receipt, and has yet to begin. */
  boolean isQueued(Hash id) {
    return queue.contains(id) || delayed.isQueued(id);
  }

  @Override
  public Optional<String> lackOfAuthority(Intent intent, long timeMs) {
    Signers signers = new Signers(this, timeMs);
    return signers.mayLackIn(intent)
        ? signers.lackIn(intent, Parties.of(intent))
        : Optional.empty();
  }

  @Override
  public boolean isQueueFullFor(Intent intent, Hash payer) {
    return queue.isFullFor(payer)
        && (intent.change().isEmpty()
            || !queue
                .lines()
                .of(Touches.lineOfAccount(Parties.of(intent).signers().getFirst()))
                .isEmpty());
  }

  @Override
  public Map<Integer, Long> queuedBytes() {
    return queue.bytesByLane();
  }

  @Override
  public long wideFormulasFromMs() {
    return WideFormulas.fromMs(this);
  }

  @Override
  public int delayedCount() {
    return delayed.size() + queue.size();
  }

  @Override
  public int runningCount() {
    return carried.size();
  }

  private Lookups lookups() {
    return new Lookups(machine, services);
  }

  @Override
  public Optional<PublishedName> publishedName(Name name) {
    return lookups().publishedName(name);
  }

  @Override
  public Reply read(Checkpoint last, Name name, Query query) {
    return lookups().read(last, name, query);
  }

  @Override
  public Optional<Bytes> intent(Hash id) {
    return machine.intent(id).or(() -> services.find(id).map(Deployed::intent));
  }

  @Override
  public Optional<VerifiedProgram> storedProgram(Hash hash) {
    return machine.program(hash).or(() -> services.program(hash));
  }

  @Override
  public boolean isPublished(Name name) {
    return lookups().isPublished(name);
  }

  @Override
  public Optional<Contents> contents(Name name, Contents.Query query) {
    return machine.contents(name.publisher(), name.label(), query);
  }

  @Override
  public Optional<AssetRecords> assets() {
    return Optional.of(services.assets());
  }

  @Override
  public long held(Hash address) {
    return machine.held(address) + services.held(address);
  }

  @Override
  public List<Holding> holdings(Hash address, int countMax) {
    List<Holding> found = new ArrayList<>(machine.holdings(address, countMax));
    found.addAll(services.holdings(address, countMax - found.size()));
    return found;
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
    return LongStream.concat(machine.nextTimerMs().stream(), services.nextDueMs().stream()).min();
  }

  @Override
  public Census census() {
    return services.census(machine.census());
  }

  @Override
  public long keptBytes() {
    return machine.usage().keptUnits() * Tariff.UNIT_BYTES + bytesBesideMachine();
  }

  long bytesBesideMachine() {
    return services.totals().keptUnits() * Tariff.UNIT_BYTES
        + (store.purseCount() - machine.coveredPurses()) * Weight.PURSE_BYTES;
  }

  @Override
  public Optional<StorageUse> storageUse() {
    long unpaidBytes = machine.usage().unpaidUnits() * Tariff.UNIT_BYTES;
    long reservedBytes = machine.reservedUnits() * Tariff.UNIT_BYTES;
    return Optional.of(new StorageUse(keptBytes(), unpaidBytes, reservedBytes, machine.tariff()));
  }
}

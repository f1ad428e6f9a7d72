package tollgate.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.codec.Workers;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Shape;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.AssetAccount;
import tollgate.machine.Census;
import tollgate.machine.Contents;
import tollgate.machine.Holding;
import tollgate.machine.KeptId;
import tollgate.protocol.AssetProof;
import tollgate.protocol.BalanceProof;
import tollgate.protocol.Call;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Genesis;
import tollgate.protocol.Intent;
import tollgate.protocol.Name;
import tollgate.protocol.OwnersProof;
import tollgate.protocol.Receipt;
import tollgate.protocol.RecordProof;
import tollgate.protocol.Supply;
import tollgate.protocol.Window;
import tollgate.runtime.Query;
import tollgate.runtime.Reply;
import tollgate.runtime.asset.Issue;
import tollgate.state.store.ClaimedChanges;
import tollgate.state.store.DamagedStateException;
import tollgate.state.store.RecentChanges;
import tollgate.state.store.RecordKind;
import tollgate.state.store.SavedRoot;
import tollgate.state.store.Storage;
import tollgate.state.store.Store;

/** The state after some height. One thread at a time may use it, unless a method says otherwise. */
public final class Ledger implements Contracts {
  private final Commons commons;
  private final Rulebook rulebook;
  private final Holds holds;
  private @Nullable Engine engine;
  private Checkpoint checkpoint;
  private volatile Optional<StorageUse> storageUse;
  private volatile Optional<Glimpse> glimpse = Optional.empty();

  /** How many of each thing the ledger keeps, beside balances and the machine's terms. */
  public record Sizes(int judgedIds, int delayed, int running, int programs, long treeBytes) {}

  /** Takes up the store that a checkpoint describes, under the rules that it names. */
  Ledger(Store store, Checkpoint checkpoint, Rulebook rulebook) {
    Rules rules = rulebook.get(checkpoint.rules());
    this.commons = Commons.open(store);
    this.rulebook = rulebook;
    this.holds = new Holds(store);
    this.engine = rules.open(commons);
    this.checkpoint = checkpoint;
    this.storageUse = engine().storageUse();
  }

  public static Ledger create(Genesis genesis) {
    return create(genesis, Rulebook.CURRENT);
  }

  public static Ledger create(Genesis genesis, Rulebook rulebook) {
    return create(genesis, rulebook, Storage.MEMORY);
  }

  public static Ledger create(Genesis genesis, Rulebook rulebook, Storage storage) {
    Invariant.check(rulebook.hasGenesis(), "a genesis is built under its own rules");
    Store store = new Store(storage);
    DevelopmentPurses development = genesis.development();
    if (development != null) {
      store.creditAll(development.balances());
    }
    store.creditAll(genesis.balances());
    Supply supply = new Supply(store.purseTotal(), store.purseTotal(), 0, 0);
    Checkpoint first =
        new Checkpoint(0, Hash.ZERO, Hash.ZERO, 0, store.commit(), Hash.ZERO, 0, Hash.ZERO, supply);
    return new Ledger(store, first.under(rulebook.first().version()), rulebook);
  }

  /** Goes on from a height that was saved. */
  public static Ledger open(
      Storage storage, SavedRoot saved, Checkpoint checkpoint, Rulebook rulebook) {
    Store store = Store.open(storage, saved, checkpoint.supply().purses());
    if (!store.commit().equals(checkpoint.stateRoot())) {
      throw new DamagedStateException(saved.endOffset() - 1);
    }
    return new Ledger(store, checkpoint, rulebook);
  }

  @Override
  public Checkpoint checkpoint() {
    return checkpoint;
  }

  /** The rules in force. */
  public Rules rules() {
    return rulebook.get(checkpoint.rules());
  }

  /** Runs a cut on this thread alone. */
  public Applied apply(CheckedCut cut) {
    return apply(cut, Workers.NONE);
  }

  /** The same result, sooner if {@code workers} has threads to share the work. */
  public Applied apply(CheckedCut cut, Workers workers) {
    return applyUnder(rules(), cut, workers);
  }

  /**
   * The same results for some cuts in a row, sooner if {@code workers} can spare a thread to seal
   * each while the next one runs.
   *
   * @param onSealed hears of each in order, on any thread. It may call {@link #checkpoint}, {@link
   *     #save} and {@link #view}, which then are of that cut, and nothing else
   */
  public void applyAll(List<CheckedCut> cuts, Workers workers, Consumer<Applied> onSealed) {
    applyUnder(rules(), cuts, workers, onSealed);
  }

  /**
   * Brings the state to the next version of the rules, and runs the cut as their first.
   *
   * @throws UnsupportedRulesException if the rulebook lacks them, and then nothing has changed
   */
  public Applied switchRulesAndApply(CheckedCut cut, Workers workers) {
    Rules next = rulebook.get(checkpoint.rules() + 1);
    glimpse = Optional.empty();
    commons.store().beginHeight(cut.height());
    // There may not be memory for the terms of both.
    engine = null;
    next.migrate(commons.store());
    next.noteSwitch(commons.store(), cut.timeMs());
    commons.store().commit();
    commons.store().recentChanges().forget();
    engine = next.open(commons);
    return applyUnder(next, cut, workers);
  }

  /**
   * Goes to a later checkpoint under the same rules without running the cuts between, if some
   * changes lead to its state. The caller vouches for the checkpoint.
   *
   * @return whether they did. If not, nothing has changed
   */
  public boolean leap(Checkpoint to, ClaimedChanges changes, Workers workers) {
    Invariant.check(to.height() > checkpoint.height(), "a leap goes forward");
    Invariant.check(to.rules() == checkpoint.rules(), "a leap crosses no switch of rules");
    glimpse = Optional.empty();
    if (!commons.store().leap(changes, to, workers)) {
      return false;
    }
    commons
        .judged()
        .onLeap(checkpoint.height(), to.timeMs(), changes.keysPut(RecordKind.JUDGED_IDS));
    commons.programs().restore();
    holds.onCut(checkpoint, to, rules());
    checkpoint = to;
    reopen();
    storageUse = engine().storageUse();
    return true;
  }

  /** Whether its state has the root that its checkpoint names, as it does unless it has drifted. */
  public boolean isAtItsCheckpoint() {
    return prove(Hash.ZERO).stateRoot().equals(checkpoint.stateRoot());
  }

  /** The quick part of that, which looks at the root alone. */
  public boolean hasRootOfItsCheckpoint() {
    return commons.store().committedRoot().equals(checkpoint.stateRoot());
  }

  /** What peers need to {@link #leap} to the last heights. Any thread may ask. */
  public RecentChanges recentChanges() {
    return commons.store().recentChanges();
  }

  /**
   * Forgets all that the rules keep in memory, and reads it from the store again. A question writes
   * nothing there, so this undoes one that threw half way.
   */
  public void reopen() {
    engine = null;
    engine = rules().open(commons);
  }

  Engine engine() {
    return Objects.requireNonNull(engine, "the rules could not be opened");
  }

  private Applied applyUnder(Rules rules, CheckedCut cut, Workers workers) {
    List<Applied> applied = new ArrayList<>(1);
    applyUnder(rules, List.of(cut), workers, applied::add);
    return applied.getFirst();
  }

  private void applyUnder(
      Rules rules, List<CheckedCut> cuts, Workers workers, Consumer<Applied> onSealed) {
    Store store = commons.store();
    long height = checkpoint.height();
    long timeMs = checkpoint.timeMs();
    Seal last = new Seal(() -> {});
    store.prefetchWith(workers);
    try {
      for (CheckedCut cut : cuts) {
        Invariant.check(cut.height() == ++height, "cuts are applied in order");
        Invariant.check(cut.timeMs() >= timeMs, "cut time never goes back");
        Function<Checkpoint, Applied> rest = engine().run(timeMs, cut, workers);
        timeMs = cut.timeMs();
        last.run();
        last = new Seal(() -> onSealed.accept(seal(rules, cut, rest)));
        store.handOver(last);
        // Rules 3 leave all of their work to the seal.
        if (height < cuts.getLast().height() && rules instanceof GatedRules) {
          workers.offer(last::attempt);
        }
      }
    } finally {
      // No other thread may still write once this one has left.
      last.attempt();
    }
    last.run();
    store.flush();
    store.prefetchWith(Workers.NONE);
    glimpse = Glimpse.of(commons, rules, engine());
    storageUse = engine().storageUse();
  }

  private Applied seal(Rules rules, CheckedCut cut, Function<Checkpoint, Applied> rest) {
    commons.store().beginHeight(cut.height());
    Applied applied = rest.apply(checkpoint).under(rules.version());
    holds.onCut(checkpoint, applied.checkpoint(), rules);
    commons.store().endHeight();
    checkpoint = applied.checkpoint();
    return applied;
  }

  /** This height, kept readable until it is closed. Taking it costs next to nothing. */
  public LedgerView view() {
    return new LedgerView(checkpoint, commons.store().view());
  }

  public Holds holds() {
    return holds;
  }

  /** Puts this height in the log, for {@link #open}. It costs only the last changes. */
  public SavedRoot save() {
    return commons.store().save();
  }

  /** See {@link Store#wasReadWhole}. */
  public boolean wasReadWhole() {
    return commons.store().wasReadWhole();
  }

  public long balance(Hash address) {
    return commons.store().balance(address);
  }

  @Override
  public Optional<Issue> asset(Hash id) {
    return engine().assets().flatMap(it -> it.issue(id));
  }

  @Override
  public AssetAccount account(Hash asset, Hash purse) {
    return engine()
        .assets()
        .map(it -> it.account(asset, purse))
        .orElse(AssetAccount.absent(asset, purse));
  }

  @Override
  public List<AssetAccount> accounts(Hash purse, Hash afterAsset, int countMax) {
    return engine()
        .assets()
        .map(it -> it.accountsOf(purse, afterAsset, countMax))
        .orElse(List.of());
  }

  /** The same for each, sooner than one by one. */
  public long[] balances(List<Hash> addresses) {
    return commons.store().balances(addresses);
  }

  public BalanceProof prove(Hash address) {
    try (LedgerView view = view()) {
      return view.prove(address);
    }
  }

  @Override
  public AssetProof prove(AssetAccount account) {
    try (LedgerView view = view()) {
      return view.prove(account);
    }
  }

  @Override
  public OwnersProof proveOwners(Hash address) {
    try (LedgerView view = view()) {
      return view.proveOwners(address);
    }
  }

  @Override
  public RecordProof proveRecord(Hash key) {
    try (LedgerView view = view()) {
      return view.proveRecord(key);
    }
  }

  /** Whether the id was accepted or refused, if its window is soon to close or has just done so. */
  public boolean isJudged(Hash id) {
    return commons.judged().contains(id);
  }

  /** Whether it was accepted or refused. That is forgotten soon after its window closes. */
  public boolean isJudged(Deployment deployment) {
    return commons.judged().contains(deployment.id(), deployment.window().untilMs())
        || engine().keepsId(deployment.id(), deployment.window());
  }

  /**
   * Whether the ids of open windows fill their part of this validator's heap. No cut depends on it.
   */
  public boolean remembersTooMany() {
    return commons.judged().areTooMany();
  }

  /** What it would now take to have an id with this window remembered. */
  public long idDeposit(Window window) {
    return window.takesDepositAt(checkpoint.timeMs())
        ? storageUse.map(use -> use.tariff().tokensFor(KeptId.UNITS)).orElse(0L)
        : 0;
  }

  /**
   * Whether there is room to remember an intent's id. Even a refusal must do that. There always is
   * for a change of keys that adds nothing to its account's record, such as a revocation or a
   * cancel.
   */
  public boolean hasRoomForId(Intent intent) {
    return !intent.window().takesDepositAt(checkpoint.timeMs())
        || intent.change().filter(it -> it.addedUnitsMax() == 0).isPresent()
        || storageUse.map(StorageUse::hasRoomForIds).orElse(true);
  }

  /** That of the last cut that has run, if it left one. Any thread may ask. */
  public Optional<Glimpse> glimpse() {
    return glimpse;
  }

  /** For {@link WideFormulas#bar}. */
  public long wideFormulasFromMs() {
    return engine().wideFormulasFromMs();
  }

  /**
   * Whether a payer has so much waiting for a turn that doors should take no more from it. An
   * account has one place besides for a change of its keys, or a stolen key could keep that out.
   */
  public boolean isQueueFullFor(Intent intent, Hash payer) {
    return engine().isQueueFullFor(intent, payer);
  }

  /** Why an intent's keys could not sign for its signers in the next cut, if so. */
  public Optional<String> lackOfAuthority(Intent intent) {
    return engine().lackOfAuthority(intent, checkpoint().timeMs());
  }

  /** As in {@link QueueLoad#bytesByLane}. */
  public Map<Integer, Long> queuedBytes() {
    return engine().queuedBytes();
  }

  /** How many wait for a later cut, for any reason. */
  public int delayedCount() {
    return engine().delayedCount();
  }

  public boolean isDelayed(Hash id) {
    return engine().isDelayed(id);
  }

  /** A program that a deployment may name by its hash alone. Any thread may ask. */
  public Optional<VerifiedProgram> program(Hash hash) {
    return Optional.ofNullable(commons.programs().find(hash));
  }

  /** The program of a running contract, however long ago it was deployed. */
  public Optional<VerifiedProgram> storedProgram(Hash hash) {
    return engine().storedProgram(hash);
  }

  /** What the signers of a running contract signed, unless it began before rules 6. */
  public Optional<Intent> intent(Hash id) {
    return engine().intent(id).map(bytes -> Decoder.whole(bytes.array(), Intent::decode));
  }

  @Override
  public Optional<PublishedName> published(Name name) {
    return engine().publishedName(name);
  }

  @Override
  public boolean isPublished(Name name) {
    return engine().isPublished(name);
  }

  @Override
  public Optional<Contents> contents(Name name, Contents.Query query) {
    return engine().contents(name, query);
  }

  @Override
  public Reply read(Name name, Query query) {
    return engine().read(checkpoint, name, query);
  }

  /** The tokens in terms and services whose home is this purse. */
  public long held(Hash address) {
    return engine().held(address);
  }

  /** Where those tokens are: terms, oldest first, and then services. */
  public List<Holding> holdings(Hash address, int countMax) {
    return engine().holdings(address, countMax);
  }

  /** The shapes under which something waits on an open name. */
  public List<Shape> openShapes(Data name) {
    return engine().openShapes(name);
  }

  /** The type of the name that the registry holds under a URI. */
  public Optional<ChannelType> registeredType(Data.Uri uri) {
    return engine().registeredType(uri);
  }

  /** When the earliest timer or deadline is due. */
  public OptionalLong nextTimerMs() {
    return engine().nextTimerMs();
  }

  /** Counts the machine's terms again, in time linear in their number. */
  public Census census() {
    return engine().census();
  }

  /** What terms, programs and purses count as against the capacity. */
  public long keptBytes() {
    return engine().keptBytes();
  }

  /** Absent under rules that take no deposit for what is kept. Any thread may ask. */
  public Optional<StorageUse> storageUse() {
    return storageUse;
  }

  public Sizes sizes() {
    return new Sizes(
        commons.judged().size(),
        engine().delayedCount(),
        engine().runningCount(),
        commons.programs().size(),
        commons.store().cachedBytes());
  }

  /**
   * The receipt that the call would get if it were alone in a next cut at this one's time and could
   * not wait. Its window is not looked at, and nothing changes.
   */
  public Receipt dryRun(Call call) {
    return engine().dryRun(checkpoint, call);
  }
}

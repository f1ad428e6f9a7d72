package tollgate.validator.snapshot;

import static java.lang.System.Logger.Level.INFO;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.consensus.Anchor;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.protocol.Genesis;
import tollgate.state.Ledger;
import tollgate.state.store.DamagedStateException;
import tollgate.validator.metrics.Count;
import tollgate.validator.metrics.Metrics;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;

/** Decides where the ledger comes from: our own snapshot, the genesis, or a peer's snapshot. */
public final class Recovery {
  private static final System.Logger LOG = System.getLogger(Recovery.class.getName());

  private static final long ASK_MICROS = 1_000_000;

  /** How many times to ask for a live snapshot, before one from a peer's disk will do. */
  private static final int ASKS_FOR_LIVE = 4;

  /** How many times to ask, before a snapshot that only one peer offers is worth a try. */
  private static final int ASKS_FOR_SHARED = 7;

  /** After this many failed fetches, a ledger is no longer dropped for a live snapshot. */
  private static final int FAILURES_MAX = 2;

  /** More than the network makes while a live snapshot is on offer. */
  private static final long PRESENT_HEIGHTS = 200;

  /** The validator, as recovery sees it. */
  public interface Patient {
    /** Drops the ledger, if any. The next final cut follows the anchor. */
    void restartAt(Anchor anchor);

    /** Takes the ledger that is at the last anchor. */
    void install(Ledger ledger);

    void dropLedger();

    long finalHeight();

    long executedHeight();

    /** The greatest height that the network is known to have certified. */
    long networkHeight();

    boolean isWritingSnapshot();
  }

  private enum State {
    LOADING,
    /** The disk was empty. Building a large genesis would only delay a snapshot. */
    UNDECIDED,
    RUNNING,
    /** Our own state did not read back. */
    DAMAGED,
    WANTING_SNAPSHOT
  }

  private final Host host;
  private final Peers peers;
  private final Snapshots snapshots;
  private final Metrics metrics;
  private final Supplier<Genesis> genesis;
  private final Patient patient;
  private final BreakEven breakEven = new BreakEven();
  private State state = State.LOADING;
  private @Nullable Transfer transfer;
  private long nextAskMicros = Long.MIN_VALUE;
  private int round;

  /** The rounds in which more were linked than can lie. Only their silence says anything. */
  private int asks;

  private int failures;
  private long goneAboveHeight = -1;
  private long wantedHeightMin;
  private boolean isRepairingDrift;
  private @Nullable Scrubber scrubber;
  private @Nullable DamagedStateException damage;

  public Recovery(
      Host host,
      Peers peers,
      Snapshots snapshots,
      Metrics metrics,
      Supplier<Genesis> genesis,
      Patient patient) {
    this.host = host;
    this.peers = peers;
    this.snapshots = snapshots;
    this.metrics = metrics;
    this.genesis = genesis;
    this.patient = patient;
    this.wantedHeightMin = epochHeight();
  }

  public void start() {
    boolean isEmpty = host.disk().names().isEmpty();
    snapshots.saved().open(() -> openNewest(/* mayWaitForPeers= */ isEmpty));
  }

  public boolean isLoading() {
    return state == State.LOADING;
  }

  public boolean isFetching() {
    return state == State.WANTING_SNAPSHOT;
  }

  public boolean isRepairingDrift() {
    return isRepairingDrift;
  }

  /** What went wrong on the way here says little about the next absence. */
  public void onPresentReached() {
    failures = 0;
    breakEven.onPresentReached();
  }

  public void onHistoryGone() {
    goneAboveHeight = patient.finalHeight();
  }

  /** The snapshot must not lie below the drift, or replay could repeat it. */
  public void onDrift(long height) {
    wantedHeightMin = height;
    isRepairingDrift = true;
    want();
  }

  /** Goes back to a snapshot from before the damage, or else to the peers. */
  public void onDamage(DamagedStateException found) {
    metrics.count(Count.DAMAGED_STATES);
    damage = found;
    dropLedger(State.DAMAGED);
  }

  public void onPiece(int peer, Message.Piece piece) {
    if (transfer != null) {
      transfer.onPiece(peer, piece);
    }
  }

  public void tick() {
    if (state == State.RUNNING) {
      breakEven.onProgress(
          host.loop().nowMicros(), patient.executedHeight(), patient.networkHeight());
    }
    if (transfer != null) {
      // What peers have on disks decides whether a slow transfer may be given up.
      if (!areDisksUseful()) {
        askIfDue();
      }
      transfer.tick(areDisksUseful());
    } else if (state == State.DAMAGED) {
      // A snapshot that is still being written may need the damaged part too.
      if (damage != null && !patient.isWritingSnapshot()) {
        snapshots.saved().onDamage(damage);
        openNewest(/* mayWaitForPeers= */ true);
      }
    } else if (state != State.LOADING && (state != State.RUNNING || isFarBehind())) {
      lookForSnapshot();
    } else {
      round = 0;
      asks = 0;
    }
  }

  private void openNewest(boolean mayWaitForPeers) {
    Optional<Snapshot> newest =
        snapshots.saved().newest().filter(own -> own.height() >= epochHeight());
    if (newest.isPresent()) {
      open(newest.get(), this::scrub);
      return;
    }
    patient.restartAt(Anchor.genesis(peers.committee()));
    if (!peers.committee().isFounding()) {
      want();
    } else if (mayWaitForPeers) {
      state = State.UNDECIDED;
    } else {
      buildGenesis();
    }
  }

  private void scrub() {
    scrubber = new Scrubber(host.loop(), snapshots.saved(), this::onDamage);
    scrubber.step();
  }

  private boolean isHistoryGone() {
    return goneAboveHeight == patient.finalHeight();
  }

  /** Where our epoch starts. An older state is of no use but to make a fetch shorter. */
  private long epochHeight() {
    return peers.committee().start().height();
  }

  private boolean isFarBehind() {
    return isHistoryGone()
        || patient.networkHeight() > patient.executedHeight() + breakEven.heights();
  }

  private void askIfDue() {
    long now = host.loop().nowMicros();
    if (now >= nextAskMicros && peers.linked().size() >= fewServers()) {
      nextAskMicros = now + ASK_MICROS;
      snapshots.ask(round++);
      asks += peers.linked().size() > peers.committee().faultsMax() ? 1 : 0;
    }
  }

  /** A snapshot is certified, so the first try need not wait for more peers than can lie. */
  private int fewServers() {
    return Math.min(PieceWindow.SERVERS_ENOUGH, peers.committee().faultsMax() + 1);
  }

  private void lookForSnapshot() {
    askIfDue();
    boolean hasWaited = asks > ASKS_FOR_LIVE;
    long offered = bestOffered(hasWaited);
    if (offered >= leastUsefulHeight() && !patient.isWritingSnapshot()) {
      fetch(offered);
    } else if (hasWaited && state == State.UNDECIDED && patient.finalHeight() > 0) {
      buildGenesis();
    } else if (asks > ASKS_FOR_SHARED && (state != State.RUNNING || isHistoryGone())) {
      fetchFromAnyone();
    }
  }

  /**
   * A stalled network makes no new snapshot, and its peers may each hold a different one. All are
   * certified, so a false offer costs only time, and the draw gives a liar only its share of that.
   */
  private void fetchFromAnyone() {
    List<Long> heights = snapshots.newestOfEach(leastUsefulHeight());
    if (!heights.isEmpty() && !patient.isWritingSnapshot()) {
      fetch(heights.get(host.random().nextInt(heights.size())));
    }
  }

  private long bestOffered(boolean hasWaited) {
    long onDisks = snapshots.newestOffered();
    if (hasWaited && areDisksUseful()) {
      // A live one that few offer may be a lie, but with this to fall back on it is worth one try.
      return failures == 0 ? Math.max(onDisks, snapshots.mostOfferedLive()) : onDisks;
    }
    if (state == State.RUNNING && failures >= FAILURES_MAX) {
      return 0;
    }
    long byFew = snapshots.newestOfferedLive(fewServers());
    return failures == 0 && isPresent(byFew)
        ? byFew
        : snapshots.newestOfferedLive(peers.committee().faultsMax() + 1);
  }

  /** A few liars could otherwise leave us a true state with as long a replay as they liked. */
  private boolean isPresent(long height) {
    return patient.networkHeight() > 0 && height >= patient.networkHeight() - PRESENT_HEIGHTS;
  }

  private boolean areDisksUseful() {
    return snapshots.newestOffered() >= leastUsefulHeight();
  }

  private long leastUsefulHeight() {
    if (state != State.RUNNING) {
      return Math.max(1, wantedHeightMin);
    }
    return isHistoryGone()
        ? patient.finalHeight() + 1
        : patient.executedHeight() + breakEven.heights();
  }

  private void fetch(long height) {
    LOG.log(INFO, "fetching the snapshot at height " + height);
    want();
    snapshots.saved().discardUnnamed();
    long begunMicros = host.loop().nowMicros();
    transfer =
        new Transfer(
            host,
            peers,
            snapshots,
            metrics,
            height,
            isFetched -> onFetched(isFetched, begunMicros));
    transfer.tick(areDisksUseful());
  }

  private void onFetched(boolean isFetched, long begunMicros) {
    transfer = null;
    snapshots.forgetLiveOffers();
    // After a failure, what is on disks goes first: it stays for as long as it is being read.
    round = 0;
    asks = isFetched ? 0 : ASKS_FOR_LIVE + 1;
    failures += isFetched ? 0 : 1;
    if (isFetched) {
      Snapshot fetched = snapshots.saved().newest().orElseThrow();
      breakEven.onFetched(
          host.loop().nowMicros() - begunMicros,
          fetched.height() - patient.executedHeight(),
          patient.networkHeight() - fetched.height());
      open(fetched, () -> metrics.count(Count.SNAPSHOTS_FETCHED));
    } else {
      snapshots
          .saved()
          .newest()
          .filter(own -> own.height() >= wantedHeightMin)
          .ifPresent(own -> open(own, this::scrub));
    }
  }

  /** The old ledger goes first, since a log has one writer. */
  private void want() {
    dropLedger(State.WANTING_SNAPSHOT);
  }

  private void dropLedger(State next) {
    state = next;
    breakEven.forgetPace();
    if (scrubber != null) {
      scrubber.stop();
    }
    patient.dropLedger();
  }

  private void open(Snapshot snapshot, Runnable onOpened) {
    load(
        () -> snapshots.saved().ledgerOf(snapshot),
        () -> {
          LOG.log(INFO, "going on from the snapshot at height " + snapshot.height());
          patient.restartAt(
              snapshot.height() == epochHeight()
                  ? Anchor.genesis(peers.committee())
                  : snapshot.anchor());
          onOpened.run();
        });
  }

  private void buildGenesis() {
    load(() -> snapshots.saved().ledgerAt(genesis.get()), () -> {});
  }

  private void load(Supplier<Ledger> open, Runnable beforeInstalling) {
    state = State.LOADING;
    host.loop()
        .<Runnable>work(
            Loop.Worker.EXECUTE,
            () -> {
              try {
                Ledger ledger = open.get();
                return () -> {
                  beforeInstalling.run();
                  state = State.RUNNING;
                  isRepairingDrift = false;
                  patient.install(ledger);
                };
              } catch (DamagedStateException found) {
                return () -> onDamage(found);
              }
            },
            Runnable::run);
  }
}

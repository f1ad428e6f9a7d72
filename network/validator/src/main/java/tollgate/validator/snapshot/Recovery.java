package tollgate.validator.snapshot;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.consensus.Anchor;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.protocol.Genesis;
import tollgate.state.Ledger;
import tollgate.state.store.DamagedStateException;
import tollgate.validator.files.FileNames;
import tollgate.validator.metrics.Count;
import tollgate.validator.metrics.Metrics;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;

/** Decides where the ledger comes from: our own snapshot, the genesis, or a peer's snapshot. */
public final class Recovery {
  private static final System.Logger LOG = System.getLogger(Recovery.class.getName());
  private static final long SCRUB_DELAY_MICROS_MAX = 600_000_000;
  private static final long WARNING_GAP_MICROS = 60_000_000;

  /** The validator, as recovery sees it. */
  public interface Patient {
    /** Drops the ledger, if any. The next final cut follows the anchor. */
    void restartAt(Anchor anchor);

    /** Takes the ledger that is at the last anchor. */
    void install(Ledger ledger);

    void dropLedger();

    /** About what the open ledger takes on a disk, or 0. */
    long stateBytes();

    long finalHeight();

    long executedHeight();

    /** The greatest height that the network is known to have certified. */
    long networkHeight();

    boolean isWritingSnapshot();

    /** Whether leaps are bringing the open ledger to the present. */
    boolean isLeaping();

    /** See {@link tollgate.validator.history.OwedReceipts#allowSkipTo}. */
    boolean maySkipTo(long height);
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
  private final Search search;
  private final BreakEven breakEven = new BreakEven();
  private State state = State.LOADING;
  private @Nullable Transfer transfer;
  private @Nullable Snapshot opening;
  private long goneAboveHeight = -1;
  private long wantedHeightMin;
  private long fetchedMicros;
  private long nextWarningMicros = Long.MIN_VALUE;
  private boolean isRepairingDrift;
  private boolean hasEpochEnded;
  private boolean prefersReplay;
  private boolean mayFetch = true;

  /** Whether this process has written or read all of the newest state on the disk. */
  private boolean isChecked;

  private @Nullable Scrubber scrubber;
  private long scrubByMicros;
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
    this.search = new Search(host, peers, snapshots);
    this.wantedHeightMin = epochHeight();
  }

  public void start() {
    boolean isEmpty = !FileNames.areAnyOn(host.disk());
    snapshots.saved().open(peers.committee(), () -> openNewest(/* mayWaitForPeers= */ isEmpty));
  }

  /**
   * In place of {@link #start}: takes over from an earlier epoch's, which must not be loading.
   *
   * @param keepsLedger whether the ledger that is open is where this epoch starts
   */
  public void takeOverFrom(Recovery before, boolean keepsLedger) {
    before.onEpochEnded();
    isChecked = before.isChecked;
    if (before.scrubber != null) {
      before.scrubber.stop();
    }
    if (keepsLedger) {
      state = State.RUNNING;
    } else {
      patient.dropLedger();
      openNewest(/* mayWaitForPeers= */ true);
    }
  }

  /** Whether a ledger is on its way. */
  public boolean isLoading() {
    return state == State.LOADING || state == State.DAMAGED || transfer != null;
  }

  public boolean isFetching() {
    return state == State.WANTING_SNAPSHOT;
  }

  public boolean isRepairingDrift() {
    return isRepairingDrift;
  }

  public boolean isChecked() {
    return isChecked;
  }

  /** Before the start: says to skip cuts only when they cannot be had, however many there are. */
  public void preferReplay() {
    prefersReplay = true;
  }

  /** Before the start: says to skip no cut at all. After a drift it then has no ledger for good. */
  public void insistOnReplay() {
    prefersReplay = true;
    mayFetch = false;
  }

  /** What went wrong on the way here says little about the next absence. */
  public void onPresentReached() {
    search.forgetFailures();
    snapshots.saved().setUnfinished(null);
    // A fetch can end near enough to the present to serve, with a cold ledger that then falls
    // behind.
    if (patient.networkHeight() - patient.executedHeight() <= BreakEven.HEIGHTS_MIN / 2
        && host.loop().nowMicros() - fetchedMicros > BreakEven.USUAL_FETCH_MICROS) {
      breakEven.onPresentReached();
    }
  }

  /** Says whether there is time to spare for checking the state on the disk. */
  public void setMayHurry(boolean mayHurry) {
    if (scrubber != null) {
      scrubber.setHurried(mayHurry);
    }
  }

  /** Peers are leaving, and our own snapshot and cuts may be the only way to the last state. */
  public void onEpochEnded() {
    hasEpochEnded = true;
    giveUpTransfer();
  }

  private void giveUpTransfer() {
    if (transfer != null) {
      transfer.giveUp();
    }
  }

  public void onHistoryGone() {
    goneAboveHeight = patient.finalHeight();
  }

  /** The snapshot must not lie below the drift, or replay could repeat it. */
  public void onDrift(long height) {
    wantedHeightMin = height;
    isRepairingDrift = true;
    giveUpTransfer();
    want();
  }

  /** Goes back to a snapshot from before the damage, or else to the peers. */
  public void onDamage(DamagedStateException found) {
    metrics.count(Count.DAMAGED_STATES);
    damage = found;
    isChecked = false;
    giveUpTransfer();
    dropLedger(State.DAMAGED);
  }

  public void onPiece(int peer, Message.Piece piece) {
    if (transfer != null) {
      transfer.onPiece(peer, piece);
    }
  }

  public void tick() {
    if (scrubber != null && scrubber.hasEnded()) {
      LOG.log(INFO, "the state on the disk has been checked");
      scrubber = null;
      isChecked = true;
    }
    if (state == State.RUNNING) {
      heedDamageMetInServing();
      breakEven.onProgress(
          host.loop().nowMicros(), patient.executedHeight(), patient.networkHeight());
    }
    if (transfer != null) {
      // What peers have on disks decides whether a slow transfer may be given up.
      if (!areDisksUseful()) {
        search.askIfDue();
      }
      if (transfer.hasCertifiedHeadWaiting()) {
        decideOn(transfer);
      }
      transfer.tick(areDisksUseful());
    } else if (state == State.DAMAGED) {
      // A snapshot that is still being written may need the damaged part too.
      if (damage != null && !patient.isWritingSnapshot()) {
        snapshots.saved().onDamage(damage);
        openNewest(/* mayWaitForPeers= */ true);
      }
    } else if (state != State.LOADING
        && !hasEpochEnded
        && (state != State.RUNNING || (isFarBehind() && !patient.isLeaping()))) {
      lookForSnapshot();
    } else {
      search.end();
    }
  }

  private void openNewest(boolean mayWaitForPeers) {
    Optional<Snapshot> newest =
        snapshots
            .saved()
            .newestToOpen(peers.committee())
            .filter(own -> own.height() >= epochHeight());
    if (newest.isPresent()) {
      open(newest.get(), () -> {});
      return;
    }
    patient.restartAt(Anchor.genesis(peers.committee()));
    if (!peers.committee().isFounding() || !snapshots.saved().canBuildGenesis()) {
      want();
    } else if (mayWaitForPeers && !prefersReplay) {
      state = State.UNDECIDED;
    } else {
      buildGenesis();
    }
  }

  /**
   * Finding the damage costs us our state. So the search waits for peers' fetches, which may need
   * the whole parts of several damaged copies.
   */
  private void heedDamageMetInServing() {
    long now = host.loop().nowMicros();
    if (snapshots.takeDamage() && isChecked) {
      LOG.log(WARNING, "a peer's fetch met damage in our state, which will be checked again");
      isChecked = false;
      scrubByMicros = now + SCRUB_DELAY_MICROS_MAX;
    }
    if (scrubber == null && (!snapshots.isServing() || now >= scrubByMicros)) {
      scrubUnlessChecked();
    }
  }

  private void scrubUnlessChecked() {
    if (!isChecked) {
      scrubber = new Scrubber(host.loop(), snapshots.saved(), this::onDamage);
      scrubber.step();
    }
  }

  private boolean isHistoryGone() {
    return goneAboveHeight == patient.finalHeight();
  }

  /** Where our epoch starts. An older state is of no use but to make a fetch shorter. */
  private long epochHeight() {
    return peers.committee().start().height();
  }

  /**
   * Whether the open ledger may skip cuts. Whoever prefers a replay runs every one that it gets.
   */
  public boolean mayLeap() {
    return state == State.RUNNING && !prefersReplay;
  }

  /** The snapshot that is being opened, if its ledger will then {@link #mayLeap}. */
  public Optional<Snapshot> openingToLeap() {
    return Optional.ofNullable(opening).filter(_ -> !prefersReplay && !hasEpochEnded);
  }

  public boolean isFarBehind() {
    return isHistoryGone()
        || (!prefersReplay
            && patient.networkHeight() > patient.executedHeight() + breakEven.heights());
  }

  private void lookForSnapshot() {
    if (!mayFetch || !hasRoom()) {
      return;
    }
    search.askIfDue();
    if (patient.isWritingSnapshot()) {
      return;
    }
    long heightMin = leastUsefulHeight();
    long best = search.best(heightMin, patient.networkHeight(), state == State.RUNNING);
    if (best >= heightMin) {
      fetch(best);
    } else if (search.hasWaitedForLive() && state == State.UNDECIDED && patient.finalHeight() > 0) {
      buildGenesis();
    } else if (state != State.RUNNING || isHistoryGone()) {
      long any = search.lastResort(heightMin);
      if (any >= heightMin) {
        fetch(any);
      } else if (search.hasWaitedForShared() && isWarningDue()) {
        LOG.log(
            WARNING,
            "waiting for a peer that has %sa snapshot at height %d or above. None of the %d in reach has"
                .formatted(
                    state == State.RUNNING ? "the cut or " : "", heightMin, peers.linked().size()));
      }
    }
  }

  /** A replay that can go on is left only if a second state would fit beside ours. */
  private boolean hasRoom() {
    boolean canReplay = state == State.RUNNING && !isHistoryGone();
    boolean hasRoom = new FetchRoom(host.disk()).holds(canReplay ? 2 * patient.stateBytes() : 0);
    if (!hasRoom && !canReplay && isWarningDue()) {
      LOG.log(WARNING, "the disk has no room for the snapshot that this node needs. Make room");
    }
    return hasRoom;
  }

  private boolean isWarningDue() {
    boolean isDue = host.loop().nowMicros() >= nextWarningMicros;
    if (isDue) {
      nextWarningMicros = host.loop().nowMicros() + WARNING_GAP_MICROS;
    }
    return isDue;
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
    long begunMicros = host.loop().nowMicros();
    transfer =
        new Transfer(
            host,
            peers,
            snapshots,
            metrics,
            height,
            search,
            isFetched -> onFetched(isFetched, begunMicros));
    if (state != State.RUNNING) {
      makeWayFor(transfer);
    }
    transfer.tick(areDisksUseful());
  }

  /**
   * A ledger goes only for a certified head above it, and only if it is still stuck or far behind.
   */
  private void decideOn(Transfer certified) {
    if (!isFarBehind() || certified.height() <= patient.executedHeight()) {
      certified.giveUp();
    } else if (patient.maySkipTo(certified.height()) && !patient.isWritingSnapshot()) {
      makeWayFor(certified);
    }
  }

  private void makeWayFor(Transfer begun) {
    LOG.log(INFO, "fetching the snapshot at height " + begun.height());
    want();
    snapshots.saved().discardUnnamed();
    // A fetch of changes links to what is on the disk, unread.
    isChecked |= snapshots.saved().newest().isEmpty();
    begun.proceed();
  }

  private void onFetched(boolean isFetched, long begunMicros) {
    boolean wasTooHasty = Objects.requireNonNull(transfer).seemsTooHasty();
    transfer = null;
    snapshots.forgetLiveOffers();
    if (isFetched) {
      search.end();
      Snapshot fetched = snapshots.saved().newest().orElseThrow();
      fetchedMicros = host.loop().nowMicros();
      breakEven.onFetched(
          fetchedMicros - begunMicros,
          fetched.height() - patient.executedHeight(),
          patient.networkHeight() - fetched.height());
      open(fetched, () -> metrics.count(Count.SNAPSHOTS_FETCHED));
    } else if (state != State.WANTING_SNAPSHOT) {
      search.onFailure(wasTooHasty);
    } else {
      LOG.log(INFO, "the fetch ended unfinished, as no peer served the rest in time");
      search.onFailure(wasTooHasty);
      snapshots
          .saved()
          .newestToOpen(peers.committee())
          .filter(own -> own.height() >= wantedHeightMin)
          .ifPresent(own -> open(own, () -> {}));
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
      scrubber = null;
    }
    patient.dropLedger();
  }

  private void open(Snapshot snapshot, Runnable onOpened) {
    opening = snapshot;
    load(
        () -> snapshots.saved().ledgerOf(snapshot),
        () -> {
          LOG.log(INFO, "going on from the snapshot at height " + snapshot.height());
          patient.restartAt(
              snapshot.height() == epochHeight()
                  ? Anchor.genesis(peers.committee())
                  : snapshot.anchor());
          scrubUnlessChecked();
          onOpened.run();
        });
  }

  private void buildGenesis() {
    load(() -> snapshots.saved().ledgerAt(genesis.get()), () -> isChecked = true);
  }

  private void load(Supplier<Ledger> open, Runnable beforeInstalling) {
    state = State.LOADING;
    host.loop()
        .<Runnable>work(
            Loop.Worker.EXECUTE,
            () -> {
              try {
                Ledger ledger = open.get();
                boolean wasReadWhole = ledger.wasReadWhole();
                return () -> {
                  isChecked |= wasReadWhole;
                  beforeInstalling.run();
                  state = State.RUNNING;
                  isRepairingDrift = false;
                  patient.install(ledger);
                };
              } catch (DamagedStateException found) {
                return () -> onDamage(found);
              }
            },
            then -> {
              opening = null;
              then.run();
            });
  }
}

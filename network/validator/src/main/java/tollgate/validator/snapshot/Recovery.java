package tollgate.validator.snapshot;

import static java.lang.System.Logger.Level.INFO;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.consensus.Anchor;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.protocol.Genesis;
import tollgate.state.Ledger;
import tollgate.validator.metrics.Count;
import tollgate.validator.metrics.Metrics;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;

/** Decides where the ledger comes from: our own snapshot, the genesis, or a peer's snapshot. */
public final class Recovery {
  private static final System.Logger LOG = System.getLogger(Recovery.class.getName());

  /** A snapshot this far ahead, half a minute at the peak, is quicker than replaying up to it. */
  private static final long WORTH_FETCHING_HEIGHTS = 600;

  /** That holds while a fetch takes no longer than this. */
  private static final long USUAL_FETCH_MICROS = 10_000_000;

  private static final long ASK_MICROS = 1_000_000;

  /** How many times to ask for a live snapshot, before one from a peer's disk will do. */
  private static final int ASKS_FOR_LIVE = 3;

  /** After this many failed fetches, a ledger is no longer dropped for a live snapshot. */
  private static final int FAILURES_MAX = 2;

  /** The validator, as recovery sees it. */
  public interface Patient {
    /** Drops the ledger, if any. The next final cut follows the anchor. */
    void restartAt(Anchor anchor);

    /** Takes the ledger that is at the last anchor. */
    void install(Ledger ledger);

    void dropLedger();

    long finalHeight();

    /** The greatest height that the network is known to have certified. */
    long networkHeight();

    boolean isWritingSnapshot();
  }

  private enum State {
    /** Our own snapshot is being read, which takes long enough to hear of a much newer one. */
    OPENING,
    LOADING,
    /** The disk was empty. Building a large genesis would only delay a snapshot. */
    UNDECIDED,
    RUNNING,
    WANTING_SNAPSHOT
  }

  private final Host host;
  private final Peers peers;
  private final Snapshots snapshots;
  private final Metrics metrics;
  private final Genesis genesis;
  private final Patient patient;
  private State state = State.LOADING;
  private @Nullable Transfer transfer;
  private long nextAskMicros = Long.MIN_VALUE;
  private int asks;
  private int failures;
  private long lastFetchMicros;
  private long goneAboveHeight = -1;
  private long wantedHeightMin;
  private long ownHeight;

  /** The snapshot for which our own was abandoned, until we have a ledger; or 0. */
  private volatile long preferredHeight;

  public Recovery(
      Host host,
      Peers peers,
      Snapshots snapshots,
      Metrics metrics,
      Genesis genesis,
      Patient patient) {
    this.host = host;
    this.peers = peers;
    this.snapshots = snapshots;
    this.metrics = metrics;
    this.genesis = genesis;
    this.patient = patient;
  }

  public void start() {
    if (host.disk().names().isEmpty()) {
      state = State.UNDECIDED;
      patient.restartAt(Anchor.genesis(peers.committee()));
    } else {
      restoreOwn(State.OPENING);
    }
  }

  public boolean isFetching() {
    return state == State.WANTING_SNAPSHOT;
  }

  /** What went wrong on the way here says little about the next absence. */
  public void onPresentReached() {
    failures = 0;
    lastFetchMicros = 0;
  }

  public void onHistoryGone() {
    goneAboveHeight = patient.finalHeight();
  }

  /** The snapshot must not lie below the drift, or replay could repeat it. */
  public void onDrift(long height) {
    wantedHeightMin = height;
    want();
  }

  public void onPiece(int peer, Message.Piece piece) {
    if (transfer != null) {
      transfer.onPiece(peer, piece);
    }
  }

  public void tick() {
    if (transfer != null) {
      transfer.tick(areDisksUseful());
    } else if (state == State.OPENING) {
      lookForNewerThanOwn();
    } else if (state != State.LOADING && (state != State.RUNNING || isFarBehind())) {
      lookForSnapshot();
    } else {
      asks = 0;
    }
  }

  private void restoreOwn(State meanwhile) {
    state = meanwhile;
    preferredHeight = 0;
    ownHeight = snapshots.restoreNewest(() -> preferredHeight > 0, this::onOwnRestored);
  }

  private void onOwnRestored(Optional<Restored> restored) {
    if (restored.isPresent()) {
      adopt(restored.get());
    } else if (preferredHeight > 0) {
      fetch(preferredHeight);
    } else {
      patient.restartAt(Anchor.genesis(peers.committee()));
      buildGenesis();
    }
  }

  /** Each peer is asked only once, since after a power cut everyone is asking. */
  private void lookForNewerThanOwn() {
    if (peers.linked().size() >= peers.committee().quorum() - 1) {
      snapshots.askNewPeers();
    }
    long offered = snapshots.newestOfferedLive();
    if (offered > ownHeight + WORTH_FETCHING_HEIGHTS) {
      preferredHeight = offered;
    }
  }

  private boolean isFarBehind() {
    return goneAboveHeight == patient.finalHeight()
        || patient.networkHeight() > patient.finalHeight() + worthFetchingHeights();
  }

  /** The network moves on during a fetch, so a slow one would otherwise always call for another. */
  private long worthFetchingHeights() {
    return WORTH_FETCHING_HEIGHTS
        * Math.max(lastFetchMicros, USUAL_FETCH_MICROS)
        / USUAL_FETCH_MICROS;
  }

  private void lookForSnapshot() {
    long now = host.loop().nowMicros();
    // With fewer links, too few could answer, and the wait for a live snapshot would run out.
    if (now >= nextAskMicros && peers.linked().size() > peers.committee().faultsMax()) {
      nextAskMicros = now + ASK_MICROS;
      snapshots.ask(asks++);
    }
    boolean hasWaited = asks > ASKS_FOR_LIVE;
    long offered = bestOffered(hasWaited);
    if (offered >= leastUsefulHeight() && !patient.isWritingSnapshot()) {
      fetch(offered);
    } else if (hasWaited && state == State.UNDECIDED && patient.finalHeight() > 0) {
      buildGenesis();
    }
  }

  private long bestOffered(boolean hasWaited) {
    long onDisks = snapshots.newestOffered();
    if (hasWaited && areDisksUseful()) {
      // A live one that few offer may be a lie, but with this to fall back on it is worth one try.
      return failures == 0 ? Math.max(onDisks, snapshots.mostOfferedLive()) : onDisks;
    }
    return state == State.RUNNING && failures >= FAILURES_MAX ? 0 : snapshots.newestOfferedLive();
  }

  private boolean areDisksUseful() {
    return snapshots.newestOffered() >= leastUsefulHeight();
  }

  private long leastUsefulHeight() {
    if (state != State.RUNNING) {
      return Math.max(1, wantedHeightMin);
    }
    boolean isGone = goneAboveHeight == patient.finalHeight();
    return patient.finalHeight() + (isGone ? 1 : worthFetchingHeights());
  }

  private void fetch(long height) {
    LOG.log(INFO, "fetching the snapshot at height " + height);
    want();
    long begunMicros = host.loop().nowMicros();
    transfer =
        new Transfer(
            host, peers, snapshots, metrics, height, fetched -> onFetched(fetched, begunMicros));
    transfer.tick(areDisksUseful());
  }

  private void onFetched(Optional<Restored> fetched, long begunMicros) {
    transfer = null;
    snapshots.forgetLiveOffers();
    // After a failure, what is on disks goes first: it stays for as long as it is being read.
    asks = fetched.isPresent() ? 0 : ASKS_FOR_LIVE + 1;
    failures += fetched.isPresent() ? 0 : 1;
    if (fetched.isPresent()) {
      metrics.count(Count.SNAPSHOTS_FETCHED);
      lastFetchMicros = host.loop().nowMicros() - begunMicros;
      adopt(fetched.get());
    } else if (preferredHeight > 0) {
      restoreOwn(State.LOADING);
    }
  }

  /** The old ledger goes first, since there may not be memory for two. */
  private void want() {
    state = State.WANTING_SNAPSHOT;
    patient.dropLedger();
  }

  private void adopt(Restored restored) {
    LOG.log(INFO, "going on from the snapshot at height " + restored.anchor().height());
    preferredHeight = 0;
    patient.restartAt(restored.anchor());
    install(restored.ledger());
  }

  private void buildGenesis() {
    state = State.LOADING;
    host.loop()
        .work(
            Loop.Worker.EXECUTE, () -> Ledger.create(genesis, snapshots.rulebook()), this::install);
  }

  private void install(Ledger ledger) {
    state = State.RUNNING;
    patient.install(ledger);
  }
}

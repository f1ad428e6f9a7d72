package tollgate.validator.leap;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.MalformedException;
import tollgate.host.Loop;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.validator.execution.Leap;
import tollgate.validator.metrics.Count;
import tollgate.validator.metrics.Metrics;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;

/** Decides when to leap, within one epoch. On a long way it fetches one while it makes the last. */
public final class Leaper {
  private static final System.Logger LOG = System.getLogger(Leaper.class.getName());

  /** A snapshot is put off for as long as leaps take an eighth off the gap in this time. */
  private static final long GAIN_MICROS = 10_000_000;

  /** A snapshot would leave about this gap, so one who leaps within it wants none. */
  private static final long SNAPSHOT_GAP_HEIGHTS = 200;

  private static final long LOG_GAP_MICROS = 10_000_000;

  /** The validator, as its leaps see it. */
  public interface Patient {
    /** Whether it has a ledger that may skip cuts, and is fetching no other. */
    boolean mayLeap();

    /** Whether it would fetch a snapshot, if it could not leap. */
    boolean isFarBehind();

    long executedHeight();

    /** How many bytes of changes there is memory to try out. */
    int changesBytesMax();

    /** After one that lands, no cut need be delivered until {@link #goOn}. */
    void leap(Leap leap, CertifiedCheckpoint landing, Consumer<Leap.Result> done);

    void goOn();

    /** While it rests it runs no cut, which leaves a full core to votes and leaps. */
    void setResting(boolean isResting);
  }

  private final Loop loop;
  private final Peers peers;
  private final Progress progress;
  private final Metrics metrics;
  private final Patient patient;
  private final Servers servers;
  private @Nullable LeapFetch fetch;
  private @Nullable LeapFetch making;
  private long nextLogMicros = Long.MIN_VALUE;
  private long gainedMicros;
  private long gapToBeat = Long.MAX_VALUE;

  public Leaper(Loop loop, Peers peers, Progress progress, Metrics metrics, Patient patient) {
    this.loop = loop;
    this.peers = peers;
    this.progress = progress;
    this.metrics = metrics;
    this.patient = patient;
    this.servers = new Servers(loop, peers);
    this.gainedMicros = loop.nowMicros();
  }

  /** Whether leaps are likely to reach the present, so that no snapshot is needed. */
  public boolean isGaining() {
    boolean isNear =
        progress.hasLeaptLately()
            && progress.networkHeight() - patient.executedHeight() < SNAPSHOT_GAP_HEIGHTS;
    return patient.mayLeap()
        && (isNear || (!servers.haveFailed() && loop.nowMicros() - gainedMicros < GAIN_MICROS));
  }

  public void tick() {
    if (fetch != null && (fetch.isLost(loop.nowMicros()) || !patient.mayLeap())) {
      onFetchFailed();
    }
    if (!progress.isTrailing()) {
      servers.onKeepingUp();
    }
    if (!isWanted(patient.executedHeight())) {
      servers.forgetFailures();
      gainedMicros = loop.nowMicros();
      gapToBeat = Long.MAX_VALUE;
    }
    advance();
  }

  public void onRoute(int peer, Message.RouteReply reply) {
    if (fetch != null && fetch.server == peer) {
      try {
        fetch.onRoute(reply, loop.nowMicros());
      } catch (MalformedException lie) {
        onLie(peer, lie.getMessage());
        onFetchFailed();
      }
      advance();
    }
  }

  public void onSlice(int peer, Message.ChangesSlice slice) {
    if (fetch != null && fetch.server == peer) {
      fetch.onSlice(slice);
      advance();
    }
  }

  private boolean isWanted(long height) {
    return patient.mayLeap()
        && (progress.isOverdue(height) || (making == null && patient.isFarBehind()));
  }

  private void advance() {
    if (fetch != null && fetch.state() == LeapFetch.State.REFUSED) {
      onFetchFailed();
    }
    if (fetch != null && fetch.state() == LeapFetch.State.WHOLE && making == null) {
      making = fetch;
      fetch = null;
      check(making);
    }
    long height = making == null ? patient.executedHeight() : making.route().toHeight();
    if (fetch == null && isWanted(height)) {
      servers.next().ifPresent(server -> ask(server, height));
    }
    boolean isBusy = fetch != null || making != null;
    if (!isBusy) {
      patient.goOn();
    }
    patient.setResting(
        patient.mayLeap()
            && !servers.haveFailed()
            && (isBusy || progress.shouldRest(patient.executedHeight())));
  }

  private void ask(int server, long afterHeight) {
    progress.onAsked();
    var request = new Message.RouteRequest(afterHeight, patient.changesBytesMax());
    fetch = new LeapFetch(peers, server, request, loop.nowMicros());
  }

  private void onFetchFailed() {
    fetch = null;
    servers.onFailure();
    if (making == null) {
      patient.goOn();
    }
  }

  private void check(LeapFetch whole) {
    loop.<Runnable>work(
        Loop.Worker.CHECK,
        () -> {
          try {
            Leap leap = whole.checked(peers.committee());
            return () -> make(whole, leap);
          } catch (MalformedException lie) {
            return () -> onMade(whole, Leap.Result.FALSE);
          }
        },
        Runnable::run);
  }

  private void make(LeapFetch whole, Leap leap) {
    // The ledger may have gone back to a snapshot since.
    if (patient.mayLeap() && patient.executedHeight() >= whole.afterHeight) {
      patient.leap(leap, whole.route().landing(), result -> onMade(whole, result));
    } else {
      onMade(whole, Leap.Result.NEEDLESS);
    }
  }

  private void onMade(LeapFetch whole, Leap.Result result) {
    making = null;
    switch (result) {
      case LANDED -> onLanded(whole);
      case NEEDLESS -> servers.onFailure();
      case FALSE -> {
        onLie(whole.server, "they do not lead to a certified state");
        servers.onFailure();
      }
      case ASTRAY -> {
        LOG.log(WARNING, "our state is not one that the quorum certified, so it may skip no cut");
        servers.pause();
      }
    }
    if (fetch != null && fetch.afterHeight > patient.executedHeight()) {
      fetch = null;
    }
    if (result != Leap.Result.LANDED || !progress.isOverdue(patient.executedHeight())) {
      patient.goOn();
    }
    advance();
  }

  private void onLanded(LeapFetch whole) {
    long height = whole.route().toHeight();
    if (loop.nowMicros() >= nextLogMicros) {
      nextLogMicros = loop.nowMicros() + LOG_GAP_MICROS;
      LOG.log(INFO, "behind the network, so applied certified changes up to height " + height);
    }
    metrics.count(Count.LEAPS);
    metrics.count(Count.LEAP_BYTES, whole.route().changesBytes());
    progress.onLanded();
    servers.forgetFailures();
    if (!progress.isOverdue(height)) {
      servers.onReachedPresent(whole.server);
    }
    long gap = progress.networkHeight() - height;
    if (gap < Math.max(gapToBeat, SNAPSHOT_GAP_HEIGHTS)) {
      gapToBeat = gap - gap / 8;
      gainedMicros = loop.nowMicros();
    }
  }

  private void onLie(int server, @Nullable String what) {
    LOG.log(WARNING, peers.nameOf(server) + " served false changes: " + what);
    metrics.count(Count.BAD_SERVERS);
    servers.onLie(server);
  }
}

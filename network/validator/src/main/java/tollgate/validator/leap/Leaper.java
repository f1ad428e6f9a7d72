package tollgate.validator.leap;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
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

/**
 * Decides when to leap, within one epoch. On a long way it fetches ahead of what it makes.
 *
 * <p>While a ledger is being opened, nothing is known of the network. So it <i>scouts</i>: it asks
 * for a leap all the same, and fetches that only if it passes over much.
 */
public final class Leaper {
  private static final System.Logger LOG = System.getLogger(Leaper.class.getName());

  /** A snapshot is put off for as long as leaps take an eighth off the gap in this time. */
  private static final long GAIN_MICROS = 10_000_000;

  /** A snapshot would leave about this gap, so one who leaps within it wants none. */
  private static final long SNAPSHOT_GAP_HEIGHTS = 200;

  /** Each from a server of its own, and beginning where the last lands. */
  private static final int FETCHES_MAX = 2;

  /** A server is quick if its leap lands so many times faster than the network went that way. */
  private static final int QUICK_TIMES = 2;

  /** A process that has just started runs about so many in the time that a leap takes. */
  private static final long SCOUTED_RECEIPTS_MIN = 1_000;

  private static final long LOG_GAP_MICROS = 10_000_000;

  /** The validator, as its leaps see it. */
  public interface Patient {
    /** Whether it has a ledger that may skip cuts, and is fetching no other. */
    boolean mayLeap();

    /** The height of a ledger that is being opened, if it will then be one that may leap. */
    OptionalLong openingHeight();

    /** Whether it would fetch a snapshot, if it could not leap. */
    boolean isFarBehind();

    long executedHeight();

    /** How many bytes of changes there is room for, in memory and on the disk. */
    int changesBytesMax();

    /** Whether a leap to a height may be made just now. If not, it is asked again at each tick. */
    boolean mayLandAt(long height);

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
  private final Deque<LeapFetch> fetches = new ArrayDeque<>();
  private @Nullable LeapFetch making;

  /** The fetch that was asked for unwanted, until its route comes. */
  private @Nullable LeapFetch scout;

  /** Whether scouting has found too little to go on with. */
  private boolean isScoutedOut;

  private long nextLogMicros = Long.MIN_VALUE;
  private long gainedMicros;
  private long movedMicros;
  private long unbarredMicros;
  private long makingMicros;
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
    return (patient.mayLeap() && isNear) || mayYetGain();
  }

  /** Whether leaps have gained lately, or have yet to have their chance. */
  public boolean mayYetGain() {
    long patienceMicros = isLongLeapUnderWay() ? 2 * GAIN_MICROS : GAIN_MICROS;
    return patient.mayLeap()
        && !servers.haveFailed()
        && loop.nowMicros() - gainedMicros < patienceMicros;
  }

  /**
   * It is worth waiting for, since even to ask for a snapshot makes many peers copy their state.
   */
  private boolean isLongLeapUnderWay() {
    LeapFetch next = making != null ? making : fetches.peekFirst();
    long height = patient.executedHeight();
    return next != null
        && next.hasRoute()
        && next.route().toHeight() - height > (progress.networkHeight() - height) / 8;
  }

  public void tick() {
    for (LeapFetch fetch : List.copyOf(fetches)) {
      if (fetch.isLate(loop.nowMicros()) && fetches.contains(fetch)) {
        servers.onLate();
        giveUp(fetch);
      }
    }
    isScoutedOut &= isOpening();
    if (!fetches.isEmpty() && !patient.mayLeap() && !isOpening()) {
      giveUp(fetches.getFirst());
    }
    if (!progress.isTrailing() && !isOpening()) {
      servers.onKeepingUp();
    }
    if (!isWanted(patient.executedHeight())) {
      gainedMicros = loop.nowMicros();
      movedMicros = gainedMicros;
      gapToBeat = Long.MAX_VALUE;
      if (!isOpening()) {
        servers.forgetFailures();
      }
    }
    advance();
  }

  public void onRoute(int peer, Message.RouteReply reply) {
    LeapFetch fetch = fetchFrom(peer);
    if (fetch != null) {
      try {
        fetch.onRoute(reply, loop.nowMicros());
        if (fetch.equals(scout) && fetch.hasRoute()) {
          onScouted(fetch);
        }
      } catch (MalformedException lie) {
        onLie(peer, lie.getMessage());
        giveUp(fetch);
      }
      advance();
    }
  }

  private void onScouted(LeapFetch fetch) {
    scout = null;
    long height = patient.openingHeight().orElseGet(patient::executedHeight);
    if (fetch.route().receiptsAbove(height) < SCOUTED_RECEIPTS_MIN) {
      fetches.remove(fetch);
      isScoutedOut = true;
    }
  }

  private boolean isOpening() {
    return patient.openingHeight().isPresent();
  }

  public void onSlice(int peer, Message.ChangesSlice slice) {
    LeapFetch fetch = fetchFrom(peer);
    if (fetch != null) {
      fetch.onSlice(slice, loop.nowMicros());
      advance();
    }
  }

  private @Nullable LeapFetch fetchFrom(int peer) {
    return fetches.stream().filter(it -> it.server == peer).findFirst().orElse(null);
  }

  private boolean isWanted(long height) {
    return patient.mayLeap()
        && !progress.isBehindForItsSave(height)
        && (progress.isOverdue(height) || (!isBusy() && patient.isFarBehind()));
  }

  private boolean isBusy() {
    return making != null || !fetches.isEmpty();
  }

  private void advance() {
    fetches.stream().filter(LeapFetch::isLost).findFirst().ifPresent(this::giveUp);
    LeapFetch next = making == null && !isOpening() ? fetches.peekFirst() : null;
    if (next == null || !next.hasRoute() || patient.mayLandAt(next.route().toHeight())) {
      unbarredMicros = loop.nowMicros();
      if (next != null && next.state() == LeapFetch.State.WHOLE) {
        making = fetches.removeFirst();
        makingMicros = loop.nowMicros();
        check(making);
      }
    }
    askIfWanted();
    // If the quorum may be waiting for us, only leaps that land are a reason not to run cuts.
    boolean isHeldUp =
        (progress.isStalled() && loop.nowMicros() - movedMicros > LeapFetch.ANSWER_MICROS)
            || loop.nowMicros() - unbarredMicros > LeapFetch.ANSWER_MICROS;
    if (!isBusy() || (isHeldUp && making == null)) {
      patient.goOn();
    }
    patient.setResting(
        (patient.mayLeap() || isOpening())
            && !servers.haveFailed()
            && !isHeldUp
            && (making != null
                || fetches.stream().anyMatch(it -> !it.equals(scout))
                || progress.shouldRest(patient.executedHeight())));
  }

  private void askIfWanted() {
    LeapFetch last = fetches.isEmpty() ? making : fetches.getLast();
    if (fetches.size() >= (servers.seemSlow() ? 1 : FETCHES_MAX)
        || (last != null && !last.hasRoute())) {
      return;
    }
    long height = last == null ? patient.executedHeight() : last.route().toHeight();
    if (isWanted(height)) {
      nextServer()
          .ifPresent(
              server -> {
                progress.onAsked();
                ask(server, height, progress.networkHeight() - height);
              });
    } else if (isOpening() && !isScoutedOut) {
      long after = last == null ? patient.openingHeight().orElseThrow() : height;
      nextServer().ifPresent(server -> scout = ask(server, after, Long.MAX_VALUE));
    }
  }

  private Optional<Integer> nextServer() {
    return servers.next(peer -> fetchFrom(peer) != null);
  }

  private LeapFetch ask(int server, long afterHeight, long gapHeights) {
    var request = new Message.RouteRequest(afterHeight, patient.changesBytesMax());
    fetches.add(
        new LeapFetch(
            peers, server, request, gapHeights, servers.microsPerSlice(), loop.nowMicros()));
    return fetches.getLast();
  }

  /** Those after it go too, since nothing leads to where they begin. */
  private void giveUp(LeapFetch fetch) {
    while (!fetches.getLast().equals(fetch)) {
      dropLast();
    }
    fetches.removeLast();
    metrics.count(Count.LEAPS_LOST);
    servers.onFailure();
    if (!isBusy()) {
      patient.goOn();
    }
  }

  /** Its server is not at fault. Were its turn spent, liars could have all of the first places. */
  private void dropLast() {
    servers.giveTurnBack(fetches.removeLast().server);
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
    if (!fetches.isEmpty() && fetches.getFirst().afterHeight > patient.executedHeight()) {
      while (!fetches.isEmpty()) {
        dropLast();
      }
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
    metrics.count(Count.LEAP_FETCH_MILLIS, whole.tookMicros() / 1000);
    movedMicros = loop.nowMicros();
    // Changes that change nothing are true, and may come at once and yet take long to make.
    long tookMicros = whole.tookMicros() + loop.nowMicros() - makingMicros;
    servers.onLanded(whole.server, whole.route().spanMicros() >= QUICK_TIMES * tookMicros);
    long gap = progress.networkHeight() - height;
    if (gap < Math.max(gapToBeat, SNAPSHOT_GAP_HEIGHTS)) {
      // The first has no gap to beat, so it must make up for the time that it was awaited.
      boolean isFirst = gapToBeat == Long.MAX_VALUE && gap >= SNAPSHOT_GAP_HEIGHTS;
      if (!isFirst || whole.route().spanMicros() >= loop.nowMicros() - gainedMicros) {
        gainedMicros = loop.nowMicros();
      }
      gapToBeat = gap - gap / 8;
    }
  }

  private void onLie(int server, @Nullable String what) {
    LOG.log(WARNING, peers.nameOf(server) + " served false changes: " + what);
    metrics.count(Count.BAD_SERVERS);
    servers.onLie(server);
  }
}

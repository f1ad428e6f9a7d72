package tollgate.client;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import tollgate.client.http.Call;
import tollgate.crypto.Member;
import tollgate.crypto.PublicKey;
import tollgate.schema.BaseUrl;
import tollgate.schema.ErrorCode;
import tollgate.schema.NetworkFile;
import tollgate.schema.Problem;

/** One validator as a destination: whether it is worth trying, and what is about to go to it. */
final class Peer {
  /** Where it stands in the newest committee that the client knows. */
  enum Standing {
    MEMBER,
    /** A member, at an address that the committee no longer gives. That may still be the way. */
    MOVED,
    LEFT,
    /** It was never in any, and the options name it. */
    FOLLOWER
  }

  private static final long PROBE_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long PROBE_TIMEOUT_MS = 2_000;

  /** A liar may well pass a probe, so it gets none for a while. */
  private static final long LIAR_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final long IDLER_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A prompt receipt takes one off, so this grows if copies serve over one deployment in five. */
  private static final int IDLENESS_PER_COPY = 4;

  private static final int IDLENESS_MAX = 24;

  static final Set<ErrorCode> OWN_FAULTS =
      Set.of(
          ErrorCode.UNREACHABLE, ErrorCode.NOT_READY, ErrorCode.INTERNAL, ErrorCode.FALSE_ANSWER);

  private final int index;
  private final Member member;
  private final ValidatorApi api;
  private final Line line;
  private final Threads threads;
  private final Map<Attempt.Kind, Outbox> outboxes = new EnumMap<>(Attempt.Kind.class);
  private long nextWatchNanos;
  private boolean suspected;
  private boolean isArchive;
  private long nextProbeNanos;
  private long heardNanos;
  private boolean wasOvertaken;
  private long overtakenNanos;
  private boolean isIdler;
  private int idleness;
  private long nextHandoversNanos;
  private volatile Standing standing = Standing.MEMBER;

  Peer(int index, Member member, Line line, Threads threads) {
    this.index = index;
    this.member = member;
    this.api = new ValidatorApi(line, threads);
    this.line = line;
    this.threads = threads;
    this.nextWatchNanos = threads.clock().nanos();
    this.nextProbeNanos = nextWatchNanos;
    this.nextHandoversNanos = nextWatchNanos;
    this.heardNanos = nextWatchNanos - TimeUnit.DAYS.toNanos(1);
  }

  int index() {
    return index;
  }

  String region() {
    return member.region();
  }

  PublicKey identity() {
    return member.identity();
  }

  Line line() {
    return line;
  }

  ValidatorApi api() {
    return api;
  }

  Standing standing() {
    return standing;
  }

  /** Whether it is in the committee, at whichever address. */
  boolean hasSeat() {
    return standing == Standing.MEMBER || standing == Standing.MOVED;
  }

  boolean holds(NetworkFile.Seat seat) {
    return seat.member().identity().equals(identity()) && isAt(seat);
  }

  /** A committee's URLs have no passwords. */
  private boolean isAt(NetworkFile.Seat seat) {
    return BaseUrl.of(seat.api()).equals(BaseUrl.of(line.base()));
  }

  void markAsFollower() {
    standing = Standing.FOLLOWER;
  }

  /** An old address that is now another's must not let that one speak twice. */
  void standIn(List<NetworkFile.Seat> committee) {
    if (committee.stream().anyMatch(this::holds)) {
      standing = Standing.MEMBER;
    } else {
      boolean hasMoved =
          committee.stream().anyMatch(seat -> seat.member().identity().equals(identity()))
              && committee.stream().noneMatch(this::isAt);
      standing = hasMoved ? Standing.MOVED : Standing.LEFT;
    }
  }

  /** Whatever it shows reaches the roster by way of {@link Epochs}. */
  void askForHandovers() {
    if (threads.clock().nanos() - nextHandoversNanos >= 0) {
      nextHandoversNanos = threads.clock().nanos() + PROBE_GAP_NANOS;
      var _ = threads.epochs().ask(line);
    }
  }

  /** Whether it is in good standing. If not, it is probed, so that no deployment has to be. */
  boolean isTrusted() {
    if (suspected && threads.clock().nanos() - nextProbeNanos >= 0) {
      probe();
    }
    return !suspected;
  }

  /**
   * Whether it has lately admitted deployments and left the work to others. No probe shows that.
   */
  boolean idles() {
    return isIdler && threads.clock().nanos() - overtakenNanos < IDLER_NANOS;
  }

  /**
   * A copy elsewhere did what the attempt sent then did not. One stall of the network does that to
   * all that are under way, so it takes another that was sent afterwards.
   */
  void onOvertaken(long sentNanos) {
    if (idleness == 0 || sentNanos - overtakenNanos > 0) {
      isIdler = wasOvertaken || idleness >= IDLENESS_MAX - IDLENESS_PER_COPY;
      overtakenNanos = threads.clock().nanos();
    }
    wasOvertaken = true;
    idleness = Math.min(idleness + IDLENESS_PER_COPY, IDLENESS_MAX);
  }

  /** One that serves every other deployment does not clear its name by that. */
  void onPromptReceipt() {
    wasOvertaken = false;
    idleness = Math.max(0, idleness - 1);
    isIdler &= idleness >= IDLENESS_MAX / 2;
  }

  void onHeard() {
    heardNanos = threads.clock().nanos();
  }

  /** A validator that is answering other requests is slow, and not dead. */
  boolean wasHeardWithin(long ms) {
    return threads.clock().nanos() - heardNanos < TimeUnit.MILLISECONDS.toNanos(ms);
  }

  /** Whether it has answered for a time that another had pruned. */
  boolean isArchive() {
    return isArchive;
  }

  void markAsArchive() {
    isArchive = true;
  }

  void suspect() {
    suspected = true;
  }

  /** Suspects the validator if the problem is its own, and says whether it is. */
  boolean judgeBy(Problem problem) {
    boolean isAtFault = OWN_FAULTS.contains(problem.code());
    suspected |= isAtFault;
    if (problem.code() == ErrorCode.FALSE_ANSWER) {
      nextProbeNanos = threads.clock().nanos() + LIAR_NANOS;
    }
    if (problem.code() == ErrorCode.NOT_READY) {
      // That is what one says whose epoch has ended.
      askForHandovers();
    }
    return isAtFault;
  }

  void send(Attempt attempt) {
    outboxes
        .computeIfAbsent(attempt.kind(), _ -> new Outbox(line.submissions(), threads))
        .add(attempt);
  }

  boolean mayWatch() {
    return threads.clock().nanos() - nextWatchNanos >= 0;
  }

  /** One of release 0.5.0 has no such route. A failed watch says nothing of its door. */
  void onWatchFailed() {
    nextWatchNanos = threads.clock().nanos() + IDLER_NANOS;
  }

  private void probe() {
    long dueNanos = threads.clock().nanos() + PROBE_GAP_NANOS;
    nextProbeNanos = dueNanos;
    line.submissions()
        .fetch(Call.get("/v1/ready"), PROBE_TIMEOUT_MS)
        .thenAccept(response -> suspected &= !(response.isOk() && nextProbeNanos == dueNanos));
  }
}

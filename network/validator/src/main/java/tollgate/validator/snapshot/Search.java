package tollgate.validator.snapshot;

import java.util.List;
import tollgate.host.Host;
import tollgate.validator.peers.Peers;

/**
 * Asks peers for snapshots, and picks one. Each is certified, so a false offer costs only time. A
 * failure makes it choosier, and a long wait less so. A height of 0 means that none will do.
 */
final class Search {
  private static final long ASK_MICROS = 1_000_000;

  /** How many times to ask for a live snapshot, before one from a peer's disk will do. */
  private static final int ASKS_FOR_LIVE = 4;

  /** How many times to ask, before a snapshot that only one peer offers is worth a try. */
  private static final int ASKS_FOR_SHARED = 7;

  /** After this many failed fetches, a ledger is no longer dropped for a live snapshot. */
  private static final int FAILURES_MAX = 2;

  /** More than the network makes while a live snapshot is on offer. */
  private static final long PRESENT_HEIGHTS = 200;

  private static final int STRETCH_MAX = 27;

  private final Host host;
  private final Peers peers;
  private final Snapshots snapshots;
  private long nextAskMicros = Long.MIN_VALUE;
  private int round;

  /** The rounds in which more were linked than can lie. Only their silence says anything. */
  private int asks;

  private int failures;
  private int stretch = 1;

  Search(Host host, Peers peers, Snapshots snapshots) {
    this.host = host;
    this.peers = peers;
    this.snapshots = snapshots;
  }

  void askIfDue() {
    long now = host.loop().nowMicros();
    if (now >= nextAskMicros && peers.linked().size() >= fewPeers()) {
      nextAskMicros = now + ASK_MICROS;
      snapshots.ask(round++);
      asks += peers.linked().size() >= manyPeers() ? 1 : 0;
    }
  }

  boolean hasWaitedForLive() {
    return asks > (peers.isMember() ? ASKS_FOR_LIVE : 1);
  }

  boolean hasWaitedForShared() {
    return asks > ASKS_FOR_SHARED;
  }

  /** The height to fetch. It may lie below {@code heightMin}, and is then of no use. */
  long best(long heightMin, long networkHeight, boolean hasLedger) {
    if (!peers.isMember()) {
      // Any of a follower's sources may lie, however many agree.
      return hasWaitedForLive() ? drawnFrom(snapshots.newestOfEach(heightMin)) : 0;
    }
    long onDisks = snapshots.newestOffered();
    if (onDisks == peers.committee().start().height()
        && onDisks >= heightMin
        && isPresent(onDisks, networkHeight)) {
      // Little has followed the handover. If that is for want of our vote, none will be live.
      return onDisks;
    }
    if (hasWaitedForLive() && onDisks >= heightMin) {
      // A live one that few offer may be a lie, but with this to fall back on it is worth one try.
      return failures == 0 ? Math.max(onDisks, snapshots.mostOfferedLive()) : onDisks;
    }
    if (hasLedger && failures >= FAILURES_MAX) {
      return 0;
    }
    // With an older one, a few liars could leave us as long a replay as they liked.
    long byFew = snapshots.newestOfferedLive(fewPeers());
    return failures == 0 && isPresent(byFew, networkHeight)
        ? byFew
        : snapshots.newestOfferedLive(manyPeers());
  }

  /**
   * A stalled network makes no new snapshot, and its peers may each hold a different one. The draw
   * gives a liar only its share of our time.
   */
  long lastResort(long heightMin) {
    return hasWaitedForShared() ? drawnFrom(snapshots.newestOfEach(heightMin)) : 0;
  }

  private static boolean isPresent(long height, long networkHeight) {
    return networkHeight > 0 && height >= networkHeight - PRESENT_HEIGHTS;
  }

  private long drawnFrom(List<Long> heights) {
    return heights.isEmpty() ? 0 : heights.get(host.random().nextInt(heights.size()));
  }

  /** The next search starts afresh. */
  void end() {
    round = 0;
    asks = 0;
  }

  /** What is on disks then goes first: it stays for as long as it is being read. */
  void onFailure(boolean wasTooHasty) {
    stretch = wasTooHasty ? Math.min(STRETCH_MAX, 3 * stretch) : stretch;
    round = 0;
    asks = peers.isMember() ? ASKS_FOR_LIVE + 1 : 1;
    failures++;
  }

  void forgetFailures() {
    failures = 0;
    stretch = 1;
  }

  int failures() {
    return failures;
  }

  /** The factor on the next fetch's timeouts. */
  int stretch() {
    return stretch;
  }

  private int fewPeers() {
    return Math.min(PieceWindow.SERVERS_ENOUGH, manyPeers());
  }

  private int manyPeers() {
    return peers.census().faultsMax() + 1;
  }
}

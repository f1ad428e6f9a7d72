package tollgate.consensus;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Tells a long path from a queue, for all that slows down under load: see journal/one-brake.md.
 *
 * <p>The <b>round</b> is the time from a cut's proposal to its finalization. It holds every delay
 * of links, disks and the slowest voter that is needed, and no wait for execution. Certifying a cut
 * takes one vote where that takes two. So what it takes beyond a round is a queue of cuts that a
 * quorum has yet to run. Doors allow for the round, and the {@link Pace} slows only for the queue.
 *
 * <p>No clock may end a final cut, so whatever makes cuts dear must at last stop ordering. For that
 * a cut counts as run once we or a quorum have run it. The quorum's word keeps fewer than a third
 * from holding anyone up. Our own keeps this from deadlocking: it ends when we have run what is
 * final, whether or not that is ever certified. It only puts votes off, so safety is untouched.
 */
final class Brake {
  /** Longer than any queue that the doors allow. */
  private static final long OVERDUE_MICROS = 2_000_000;

  /** With fewer left to run, the next are ordered, so that execution never waits for them. */
  private static final int UNRUN_CUTS_MAX = 4;

  /** A round of votes over the widest distances, with every vote needed, and some. */
  private static final long EASY_CERTIFY_MICROS = 400_000;

  private static final int SMOOTHING_CUTS = 4;
  private static final int KEPT_CUTS = 256;

  private final Context context;
  private final Order order;
  private final Application application;
  private final NavigableMap<Long, Long> proposedMicrosByView = new TreeMap<>();

  /** When the tip first stood at each height. All below it were final by then. */
  private final NavigableMap<Long, Long> finalMicrosByHeight = new TreeMap<>();

  private long roundMicros;

  Brake(Context context, Order order, Application application) {
    this.context = context;
    this.order = order;
    this.application = application;
  }

  void onProposal(Cut cut) {
    note(proposedMicrosByView, cut.view());
  }

  /** The few cuts that span a stall say little of the next, so none counts for much more. */
  void onFinalized(long view) {
    onTick();
    Long proposedMicros = proposedMicrosByView.remove(view);
    if (proposedMicros != null) {
      long latest = Math.min(context.microsSince(proposedMicros), 2 * easyMicros());
      roundMicros += roundMicros == 0 ? latest : (latest - roundMicros) / SMOOTHING_CUTS;
      // A slower pace holds a block in its lane, in its bundle and at the leader. None is a queue.
      application.onRound(roundMicros + 3 * context.pace().addedMicros() / 2);
    }
  }

  void onCertified(long height) {
    Map.Entry<Long, Long> since = finalMicrosByHeight.ceilingEntry(height);
    if (since != null) {
      context.pace().onQuorumWait((double) context.microsSince(since.getValue()) / easyMicros());
    }
  }

  void onTick() {
    note(finalMicrosByHeight, order.chain().tip().height());
  }

  /** Whether to propose no cut, vote for none, and stop the {@link LeadersTime leader's clock}. */
  boolean isOn() {
    // Any other stops by not listening to its peers.
    if (context.committee().size() == 1 && !application.hasRoom()) {
      return true;
    }
    long run = Math.max(application.executedHeight(), order.certificates().certifiedHeight());
    Map.Entry<Long, Long> oldest = finalMicrosByHeight.higherEntry(run);
    return oldest != null
        && context.microsSince(oldest.getValue()) > OVERDUE_MICROS
        && order.chain().tip().height() - run >= UNRUN_CUTS_MAX;
  }

  private long easyMicros() {
    return Math.max(EASY_CERTIFY_MICROS, roundMicros);
  }

  private void note(NavigableMap<Long, Long> times, long key) {
    times.putIfAbsent(key, context.nowMicros());
    if (times.size() > KEPT_CUTS) {
      times.pollFirstEntry();
    }
  }
}

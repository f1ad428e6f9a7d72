package tollgate.consensus;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Keeps ordering from running away from execution. No clock may end a final cut, so whatever makes
 * cuts dear must slow the network instead: see journal/backpressure.md.
 *
 * <p>A cut counts as run once we or a quorum have run it. The quorum's word keeps fewer than a
 * third from holding anyone up. Our own keeps this from deadlocking: it ends when we have run what
 * is final, whether or not that is ever certified. It only puts votes off, so safety is untouched.
 */
final class Backpressure {
  /** Longer than any queue that the doors allow. */
  private static final long OVERDUE_MICROS = 2_000_000;

  /** With fewer left to run, the next are ordered, so that execution never waits for them. */
  private static final int UNRUN_CUTS_MAX = 4;

  private record Final(long height, long atMicros) {}

  private final Context context;
  private final Order order;
  private final Application application;
  private final Queue<Final> recent = new ArrayDeque<>();
  private long overdueHeight;

  Backpressure(Context context, Order order, Application application) {
    this.context = context;
    this.order = order;
    this.application = application;
  }

  void onTick() {
    recent.add(new Final(order.chain().tip().height(), context.nowMicros()));
    while (!recent.isEmpty() && context.microsSince(recent.element().atMicros) > OVERDUE_MICROS) {
      overdueHeight = recent.remove().height;
    }
  }

  /** Whether to propose no cut, vote for none, and blame no leader. */
  boolean isOn() {
    // Any other stops by not listening to its peers.
    if (context.committee().size() == 1 && !application.hasRoom()) {
      return true;
    }
    long run = Math.max(application.executedHeight(), order.certificates().certifiedHeight());
    return run < overdueHeight && order.chain().tip().height() - run >= UNRUN_CUTS_MAX;
  }
}

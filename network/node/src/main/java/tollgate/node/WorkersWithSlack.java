package tollgate.node;

import java.util.List;
import tollgate.host.Loop;
import tollgate.host.Loop.Worker;

/**
 * Makes the workers that no receipt is waiting for give way to votes and to running cuts. A block
 * is checked while it is being ordered, and history is written after the answer. A leap that a full
 * machine is slow to merge comes from another. See journal/the-wait-on-real-machines.md.
 */
final class WorkersWithSlack {
  private WorkersWithSlack() {}

  /** The gain was measured where the loop and execution can each have a core. */
  static void lower(Loop loop, int cores) {
    if (cores > 1) {
      for (Worker worker : List.of(Worker.CHECK, Worker.BULK, Worker.SERVE)) {
        loop.work(worker, BackgroundPriority::lowerOwn, () -> {});
      }
    }
  }
}

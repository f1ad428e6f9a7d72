package tollgate.validator.door;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import tollgate.host.Loop;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.pace.Allowance;
import tollgate.validator.pace.FairQueue;

/** Submissions that wait to be checked: fair among sources, bounded, and within a share of time. */
final class Line {
  private static final long BATCH_COST = 4_000;

  /**
   * All in {@link Cost}'s units, which are about twice what a check takes.
   *
   * @param batchesMax how many batches may be with the workers at once
   */
  record Limits(long costPerSecond, long queuedCostMax, int batchesMax) {}

  private record Waiting(Submission submission, long cost) {}

  private final Loop loop;
  private final Limits limits;
  private final BiConsumer<List<Submission>, Runnable> check;
  private final FairQueue<Long, Waiting> queue;
  private final Allowance time;
  private int batches;
  private boolean isBatchDue;

  /** {@code check} answers a batch, and then runs its second argument. */
  Line(Loop loop, Limits limits, BiConsumer<List<Submission>, Runnable> check) {
    this.loop = loop;
    this.limits = limits;
    this.check = check;
    this.queue = new FairQueue<>(limits.queuedCostMax());
    this.time =
        new Allowance(
            (double) limits.costPerSecond(), limits.costPerSecond() / 10.0, loop.nowMicros());
  }

  void add(Submission submission, long cost) {
    queue.add(submission.source(), cost, new Waiting(submission, cost));
    while (queue.isOverfull()) {
      queue.evict().submission().turnAway(Unavailable.BUSY);
    }
    scheduleBatch();
  }

  /** Waits for the end of the loop's turn at least, so that a client's batch stays one batch. */
  private void scheduleBatch() {
    if (!isBatchDue && !queue.isEmpty() && batches < limits.batchesMax()) {
      isBatchDue = true;
      loop.after(time.waitMicros(0, loop.nowMicros()), this::checkBatch);
    }
  }

  private void checkBatch() {
    isBatchDue = false;
    List<Submission> batch = new ArrayList<>();
    long cost = 0;
    while (!queue.isEmpty() && cost < BATCH_COST) {
      Waiting next = queue.take();
      batch.add(next.submission());
      cost += next.cost();
    }
    time.spend(cost, loop.nowMicros());
    batches++;
    check.accept(
        batch,
        () -> {
          batches--;
          scheduleBatch();
        });
    scheduleBatch();
  }
}

package tollgate.validator.door;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import tollgate.crypto.Signatures;
import tollgate.host.Loop;
import tollgate.validator.pace.FairQueue;
import tollgate.validator.pace.TokenBucket;

/**
 * Submissions that wait to be checked, in an order that is fair among connections. Checks that come
 * to nothing have a budget. The rest are free, since the {@link Gate} bounds them.
 */
final class CheckQueue {
  /**
   * All in {@link Cost}'s units, which are about twice what a check takes.
   *
   * @param batchesMax how many batches may be with the workers at once
   */
  record Limits(long wastePerSecond, long queuedCostMax, long batchCost, int batchesMax) {}

  /** Checks and answers a batch, and then tells the cost of those that were admitted. */
  interface Checker {
    void check(List<Submission> batch, LongConsumer done);
  }

  /**
   * A batch passes through three threads, and its signatures share vectors. So a few submissions
   * wait until this long after the batch before them, and at a quiet door not at all.
   */
  private static final long GAP_MICROS = 4_000;

  private static final int FEW = 2 * Signatures.GROUP;

  private final Loop loop;
  private final Limits limits;
  private final Checker checker;
  private final Consumer<Submission> evict;
  private final FairQueue<Long, Submission> queue;
  private final TokenBucket waste;
  private long nextMicros;
  private int batches;
  private boolean isBatchDue;

  CheckQueue(Loop loop, Limits limits, Checker checker, Consumer<Submission> evict) {
    this.loop = loop;
    this.limits = limits;
    this.checker = checker;
    this.evict = evict;
    this.queue = new FairQueue<>(limits.queuedCostMax());
    this.waste =
        new TokenBucket(
            (double) limits.wastePerSecond(), limits.wastePerSecond() / 10.0, loop.nowMicros());
  }

  void add(Submission submission) {
    queue.add(submission.source(), submission.checkCost(), submission);
    while (queue.isOverfull()) {
      evict.accept(queue.evict());
    }
    scheduleBatch();
  }

  /** Waits for the end of the loop's turn at least, so that a client's batch stays one batch. */
  private void scheduleBatch() {
    if (!isBatchDue && !queue.isEmpty() && batches < limits.batchesMax()) {
      isBatchDue = true;
      loop.after(waste.waitMicros(0, loop.nowMicros()), this::gather);
    }
  }

  private void gather() {
    long leftMicros = nextMicros - loop.nowMicros();
    if (queue.size() < FEW && leftMicros > 0) {
      loop.after(leftMicros, this::checkBatch);
    } else {
      checkBatch();
    }
  }

  private void checkBatch() {
    isBatchDue = false;
    nextMicros = loop.nowMicros() + GAP_MICROS;
    List<Submission> batch = new ArrayList<>();
    long cost = 0;
    while (!queue.isEmpty() && cost < limits.batchCost()) {
      batch.add(queue.take());
      cost += batch.getLast().checkCost();
    }
    long batchCost = cost;
    batches++;
    checker.check(
        batch,
        admittedCost -> {
          waste.spend(batchCost - admittedCost, loop.nowMicros());
          batches--;
          scheduleBatch();
        });
    scheduleBatch();
  }
}

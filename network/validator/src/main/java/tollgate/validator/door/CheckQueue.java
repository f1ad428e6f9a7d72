package tollgate.validator.door;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import tollgate.crypto.Signatures;
import tollgate.host.Loop;
import tollgate.validator.pace.FairQueue;
import tollgate.validator.pace.TokenBucket;

/**
 * Submissions that wait to be checked, in an order that is fair among connections. Checks that come
 * to nothing have a budget. The rest are free, since the {@link Gate} bounds them, and each pays
 * for a wasted one beside it, so that a fast network has room for its clients' copies.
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

  /** Nor need they be checked long before the lane's next block. A few take about this long. */
  private static final long LEAD_MICROS = 2_000;

  /** However slow the lane, their senders are waiting for an answer. */
  private static final long WAIT_MICROS_MAX = 20_000;

  private static final int FEW = 2 * Signatures.GROUP;

  private final Loop loop;
  private final Limits limits;
  private final Checker checker;
  private final Consumer<Submission> evict;
  private final LongSupplier microsUntilBlock;
  private final FairQueue<Long, Submission> queue;
  private final TokenBucket waste;
  private long nextMicros;
  private int batches;
  private boolean isBatchDue;
  private boolean isGathering;
  private long batchNumber;

  CheckQueue(
      Loop loop,
      Limits limits,
      Checker checker,
      Consumer<Submission> evict,
      LongSupplier microsUntilBlock) {
    this.loop = loop;
    this.limits = limits;
    this.checker = checker;
    this.evict = evict;
    this.microsUntilBlock = microsUntilBlock;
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
    if (isGathering && isWorthABatch()) {
      isGathering = false;
      checkAfter(nextMicros - loop.nowMicros());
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
    long spareMicros =
        isWorthABatch() ? 0 : Math.min(WAIT_MICROS_MAX, microsUntilBlock.getAsLong() - LEAD_MICROS);
    long leftMicros = Math.max(nextMicros - loop.nowMicros(), spareMicros);
    if (queue.size() < FEW && leftMicros > 0) {
      isGathering = true;
      checkAfter(leftMicros);
    } else {
      checkBatch();
    }
  }

  private boolean isWorthABatch() {
    return queue.size() >= FEW || queue.cost() >= limits.batchCost();
  }

  /** Of two timers for one batch, the later does nothing. */
  private void checkAfter(long delayMicros) {
    long number = batchNumber;
    loop.after(
        Math.max(0, delayMicros),
        () -> {
          if (number == batchNumber) {
            checkBatch();
          }
        });
  }

  private void checkBatch() {
    batchNumber++;
    isGathering = false;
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
          waste.spend(Math.max(0, batchCost - 2 * admittedCost), loop.nowMicros());
          batches--;
          scheduleBatch();
        });
    scheduleBatch();
  }
}

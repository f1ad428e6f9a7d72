package tollgate.validator.door;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tollgate.host.Loop;
import tollgate.validator.pace.Allowance;
import tollgate.validator.pace.FairQueue;

/** Submissions that wait to be checked: fair among sources, bounded, and within a share of time. */
final class Line {
  /**
   * All in {@link Cost}'s units, which are about twice what a check takes.
   *
   * @param batchesMax how many batches may be with the workers at once
   * @param isForLight if so, only what is not admitted counts, since the {@link Backlog} limits the
   *     rest. Otherwise all counts, and at its real time if that is longer
   */
  record Limits(
      long costPerSecond, long queuedCostMax, long batchCost, int batchesMax, boolean isForLight) {}

  /**
   * How a batch went.
   *
   * @param admitted how many of it entered our lane
   */
  record Outcome(int admitted, long tookMicros) {}

  /** Checks and answers a batch, and then says how it went. */
  interface Checker {
    void check(List<Submission> batch, Consumer<Outcome> done);
  }

  private record Waiting(Submission submission, long cost) {}

  private final Loop loop;
  private final Limits limits;
  private final Checker checker;
  private final Consumer<Submission> evict;
  private final FairQueue<Long, Waiting> queue;
  private final Allowance time;
  private int batches;
  private boolean isBatchDue;

  Line(Loop loop, Limits limits, Checker checker, Consumer<Submission> evict) {
    this.loop = loop;
    this.limits = limits;
    this.checker = checker;
    this.evict = evict;
    this.queue = new FairQueue<>(limits.queuedCostMax());
    this.time =
        new Allowance(
            (double) limits.costPerSecond(), limits.costPerSecond() / 10.0, loop.nowMicros());
  }

  void add(Submission submission, long cost) {
    queue.add(submission.source(), cost, new Waiting(submission, cost));
    while (queue.isOverfull()) {
      evict.accept(queue.evict().submission());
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
    while (!queue.isEmpty() && cost < limits.batchCost()) {
      Waiting next = queue.take();
      batch.add(next.submission());
      cost += next.cost();
    }
    time.spend(cost, loop.nowMicros());
    batches++;
    long modelled = cost;
    checker.check(
        batch,
        outcome -> {
          time.spend(correction(outcome, modelled, batch.size()), loop.nowMicros());
          batches--;
          scheduleBatch();
        });
    scheduleBatch();
  }

  /** Code that has yet to be compiled takes many times as long as the model says. */
  private long correction(Outcome outcome, long modelled, int size) {
    return limits.isForLight()
        ? -modelled * outcome.admitted() / size
        : Math.max(0, outcome.tookMicros() - modelled);
  }
}

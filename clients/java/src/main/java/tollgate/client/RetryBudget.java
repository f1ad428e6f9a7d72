package tollgate.client;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Paces the retries of deployments that were turned away for want of room. Receipts pay for them,
 * so they take up what the network has to spare, and cannot keep an overload going after its cause
 * has gone. Those that have been turned away least go first, and of those the newest, so that
 * neither a backlog nor deployments that are always turned away can starve the rest.
 */
final class RetryBudget {
  static final double SAVED_MAX = 500;
  static final long TICK_MS = 100;

  /** Enough to find out that the network is back. */
  static final double PER_TICK = 50;

  private static final double PER_RECEIPT = 2;

  /** {@code attempt} says whether it was still wanted, and so was sent. */
  private record Retry(int setbacks, long order, BooleanSupplier attempt) {}

  private final Queue<Retry> waiting =
      new PriorityQueue<>(
          Comparator.comparingInt(Retry::setbacks).thenComparingLong(retry -> -retry.order()));
  private final Timer timer;
  private double saved = SAVED_MAX;
  private long asked;
  private boolean isTicking;

  interface Timer {
    void after(long delayMs, Runnable task);
  }

  RetryBudget(Timer timer) {
    this.timer = timer;
  }

  void retry(int setbacks, BooleanSupplier attempt) {
    waiting.add(new Retry(setbacks, asked++, attempt));
    earn(0);
  }

  void onReceipt() {
    earn(PER_RECEIPT);
  }

  private void earn(double retries) {
    saved = Math.min(SAVED_MAX, saved + retries);
    while (saved >= 1 && !waiting.isEmpty()) {
      if (waiting.remove().attempt().getAsBoolean()) {
        saved--;
      }
    }
    if (saved < SAVED_MAX && !isTicking) {
      isTicking = true;
      timer.after(TICK_MS, this::tick);
    }
  }

  private void tick() {
    isTicking = false;
    earn(PER_TICK);
  }
}

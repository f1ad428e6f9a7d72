package tollgate.client;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/**
 * Paces the retries of deployments that were turned away for want of room. Receipts pay for them,
 * so they take up what the network has to spare, and cannot keep an overload going after its cause
 * has gone. The newest go first, since the oldest are the likeliest to expire anyway.
 */
final class RetryBudget {
  static final double SAVED_MAX = 500;
  static final long TICK_MS = 100;

  /** Enough to find out that the network is back. */
  static final double PER_TICK = 10;

  private static final double PER_PROMPT_RECEIPT = 2;
  private static final double PER_SLOW_RECEIPT = 0.5;

  /** Each says whether it was still wanted, and so was sent. */
  private final Deque<BooleanSupplier> waiting = new ArrayDeque<>();

  private final Timer timer;
  private double saved = SAVED_MAX;
  private boolean isTicking;

  interface Timer {
    void after(long delayMs, Runnable task);
  }

  RetryBudget(Timer timer) {
    this.timer = timer;
  }

  void retry(BooleanSupplier attempt) {
    waiting.addLast(attempt);
    earn(0);
  }

  void onReceipt(boolean isPrompt) {
    earn(isPrompt ? PER_PROMPT_RECEIPT : PER_SLOW_RECEIPT);
  }

  private void earn(double retries) {
    saved = Math.min(SAVED_MAX, saved + retries);
    while (saved >= 1 && !waiting.isEmpty()) {
      if (waiting.removeLast().getAsBoolean()) {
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

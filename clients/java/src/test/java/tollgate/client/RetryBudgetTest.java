package tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RetryBudgetTest {
  private final Queue<Runnable> timers = new ArrayDeque<>();
  private final RetryBudget budget = new RetryBudget((_, task) -> timers.add(task));
  private final List<Integer> sent = new ArrayList<>();

  @BeforeEach
  void turnAwayAThousand() {
    for (int i = 0; i < 1_000; i++) {
      int number = i;
      budget.retry(1, () -> sent.add(number));
    }
    assertThat(sent).hasSize((int) RetryBudget.SAVED_MAX);
    sent.clear();
  }

  @Test
  void aReceiptPaysForTwoWhichAreTheNewestOfThoseTurnedAwayLeast() {
    budget.retry(2, () -> sent.add(-1));
    budget.onReceipt();
    assertThat(sent).containsExactly(999, 998);
  }

  @Test
  void oneThatHasEndedCostsNothing() {
    budget.retry(1, () -> false);
    budget.onReceipt();
    assertThat(sent).hasSize(2);
  }

  @Test
  void withNoReceiptsAllStillGoInTimeAndThenTheTimerStops() {
    timers.remove().run();
    assertThat(sent).hasSize((int) RetryBudget.PER_TICK);
    while (!timers.isEmpty()) {
      timers.remove().run();
    }
    assertThat(sent).hasSize(500);
  }
}

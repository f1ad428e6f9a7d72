package tollgate.node.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkerPoolTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 8})
  void everyJobRunsOnceAndIsSeenByTheCaller(int threads) {
    try (WorkerPool pool = new WorkerPool(threads)) {
      for (int count = 1; count < 300; count++) {
        int[] runs = new int[count];
        pool.forEachSmall(count, i -> runs[i]++);
        assertThat(runs).containsOnly(1);
      }
    }
  }

  @Test
  void aHelperThatStartsLateIsNotMissedAndRepeatsNothing() {
    List<Runnable> late = new ArrayList<>();
    int[] runs = new int[10];
    SharedJobs.run(runs.length, i -> runs[i]++, late::add, 3);
    late.forEach(Runnable::run);
    assertThat(runs).containsOnly(1);
  }

  @Test
  void aFailureReachesTheCallerAsItIs() {
    RuntimeException failure = new IllegalStateException("damaged");
    try (WorkerPool pool = new WorkerPool(4)) {
      assertThatThrownBy(
              () ->
                  pool.forEach(
                      100,
                      _ -> {
                        throw failure;
                      }))
          .isSameAs(failure);
    }
  }
}

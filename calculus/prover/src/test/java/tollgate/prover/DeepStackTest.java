package tollgate.prover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DeepStackTest {
  @Test
  void aThreadServesMoreThanOneCall() {
    Set<Thread> seen = new HashSet<>();
    Stream<Thread> used = Stream.generate(() -> DeepStack.call(Thread::currentThread)).limit(1_000);

    assertThat(used.anyMatch(thread -> !seen.add(thread))).isTrue();
  }
}

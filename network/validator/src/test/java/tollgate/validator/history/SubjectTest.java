package tollgate.validator.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;

class SubjectTest {
  /** It takes a fraction of a second with an order, and many minutes without. */
  @Test
  void topicsWithOneHashCodeDoNotMakeATableAList() {
    Set<Subject> table = new HashSet<>();
    Assertions.assertTimeoutPreemptively(
        Duration.ofSeconds(60),
        () -> {
          for (long i = 0; i < 400_000; i++) {
            table.add(Subject.topic(new Hash(i << Integer.SIZE | i, 0, 0, 0)));
          }
        });
    assertThat(table.stream().map(Subject::hashCode).distinct()).hasSize(1);
    assertThat(table.size()).isEqualTo(400_000);
  }
}

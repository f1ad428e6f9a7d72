package tollgate.launch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoopbackPortsTest {
  @Test
  void networksThatHaveYetToStartShareNoPort() {
    assertThat(
            IntStream.range(0, 400)
                .parallel()
                .map(_ -> new LoopbackPorts().take(2))
                .flatMap(first -> IntStream.of(first, first + 1)))
        .doesNotHaveDuplicates();
  }
}

package tollgate.launch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class MemorySharesTest {
  /** As measured on a follower whose API, with TLS, was full. */
  private static final int OUTSIDE_THE_HEAP_MIB = 325;

  @Test
  @ExpectedToFail(
      value = "journal/bugs/full-api-passes-one-gib.md",
      withExceptions = AssertionError.class)
  void theHeapLeavesRoomForTheRestInOneGibibyte() throws IOException {
    try (var options = getClass().getResourceAsStream("validator.options")) {
      String percent =
          Pattern.compile("MaxRAMPercentage=(\\d+)")
              .matcher(new String(options.readAllBytes(), UTF_8))
              .results()
              .findFirst()
              .orElseThrow()
              .group(1);
      assertThat(1024 * Integer.parseInt(percent) / 100 + OUTSIDE_THE_HEAP_MIB).isLessThan(1024);
    }
  }
}

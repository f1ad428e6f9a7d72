package tollgate.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class BackgroundPriorityTest {
  private static final int NICENESS_FIELD = 16;

  @Test
  void theCompilerGivesWayAndOtherThreadsDoNot() throws IOException {
    // Further compiler threads come and go in a test's JVM. The first stays.
    Path compiler =
        Path.of(
            "/proc/self/task/"
                + BackgroundPriority.threads(BackgroundPriority.COMPILER).getFirst());
    int own = nicenessOf(Path.of("/proc/thread-self"));

    BackgroundPriority.lower();

    assertThat(nicenessOf(compiler)).isGreaterThanOrEqualTo(BackgroundPriority.COMPILERS_NICENESS);
    assertThat(nicenessOf(Path.of("/proc/thread-self"))).isEqualTo(own);
  }

  /** Only root could raise it. */
  @Test
  void aThreadThatIsAlreadyLowerStaysSo() throws Exception {
    var niceness =
        new FutureTask<>(
            () -> {
              BackgroundPriority.lower(() -> List.of(0), 19);
              BackgroundPriority.lowerOwn();
              return nicenessOf(Path.of("/proc/thread-self"));
            });
    Thread.ofPlatform().start(niceness);

    assertThat(niceness.get()).isEqualTo(19);
  }

  static int nicenessOf(Path thread) throws IOException {
    String stat = Files.readString(thread.resolve("stat"));
    return Integer.parseInt(
        stat.substring(stat.lastIndexOf(") ") + 2).split(" ", -1)[NICENESS_FIELD]);
  }
}

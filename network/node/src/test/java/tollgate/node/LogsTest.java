package tollgate.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

final class LogsTest {
  private static final int EXIT_DONE = 42;

  /** Logs far more than a pipe holds, and exits as a validator does. */
  public static void main(String[] args) {
    Logs.install();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> Logs.lastWords("INFO", "stopped")));
    for (int i = 0; i < Integer.parseInt(args[0]); i++) {
      System.getLogger("test").log(System.Logger.Level.INFO, "line " + i + " ".repeat(100));
    }
    System.exit(EXIT_DONE);
  }

  @Test
  void aProcessWhoseLogIsNotReadGoesOnAndExits() throws Exception {
    Process process = logging(50_000);
    try {
      assertThat(process.waitFor(1, TimeUnit.MINUTES)).isTrue();
      assertThat(process.exitValue()).isEqualTo(EXIT_DONE);
    } finally {
      process.destroyForcibly();
    }
  }

  /** Collections stand in for the JVM's warnings, which no program can cause at will. */
  @Test
  void norDoesItWaitForTheJvmsOwnLines() throws IOException {
    String launcher = Files.readString(Path.of(System.getProperty("tollgate.root"), "tollgate"));
    Matcher options = Pattern.compile("options\\+=\\((-Xlog:.*)\\)").matcher(launcher);
    assertThat(options.find()).isTrue();
    List<String> words = new ArrayList<>(List.of(options.group(1).split(" ", -1)));
    words.addAll(List.of("-XX:+UseSerialGC", "-Xlog:gc*=debug:stderr", Collecting.class.getName()));
    Process process = java(words);
    try {
      assertThat(CompletableFuture.supplyAsync(() -> process.inputReader().lines().findFirst()))
          .succeedsWithin(Duration.ofMinutes(1))
          .isEqualTo(Optional.of("done"));
    } finally {
      process.destroyForcibly();
    }
  }

  static final class Collecting {
    private Collecting() {}

    public static void main(String[] args) {
      for (int i = 0; i < 200; i++) {
        System.gc();
      }
      System.out.println("done");
    }
  }

  @Test
  void aLogThatIsReadHasEveryLineToTheLast() throws IOException {
    String log = new String(logging(200).getErrorStream().readAllBytes(), UTF_8);

    assertThat(log.lines().filter(line -> line.contains("INFO line "))).hasSize(200);
    assertThat(log).endsWith("INFO stopped\n");
  }

  @Test
  void aReaderThatComesBackGetsTheNewestLinesAndTheNumberOfTheRest() {
    CompletableFuture<Void> stalled = new CompletableFuture<>();
    CompletableFuture<Void> back = new CompletableFuture<>();
    List<String> read = new CopyOnWriteArrayList<>();
    LogQueue queue =
        LogQueue.start(
            line -> {
              stalled.complete(null);
              back.join();
              read.add(line.strip());
            },
            count -> count + " dropped before ");
    queue.add("first");
    stalled.join();
    List.of("a", "b", "c", "d", "e")
        .forEach(line -> queue.add(line + " ".repeat(LogQueue.CHARS_MAX / 2 - 1)));
    assertThat(queue.awaitWritten(Duration.ZERO)).isFalse();
    back.complete(null);

    assertThat(queue.awaitWritten(Duration.ofMinutes(1))).isTrue();
    assertThat(read).containsExactly("first", "3 dropped before d", "e");
  }

  private static Process logging(int lines) throws IOException {
    return java(List.of(LogsTest.class.getName(), "" + lines));
  }

  private static Process java(List<String> words) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    List<String> all = new ArrayList<>(List.of(java, "-cp", System.getProperty("java.class.path")));
    all.addAll(words);
    return new ProcessBuilder(all).start();
  }
}

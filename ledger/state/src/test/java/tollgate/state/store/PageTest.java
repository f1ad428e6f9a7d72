package tollgate.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;

class PageTest {
  private static final int PAGES = 300_000;
  private static final Part PART = new Part(RecordKind.SERVICES, Hash.ZERO, 0);

  private static volatile Page growing = new Page(Section.RECORDS, 0);

  /** A compiler merges two reads of one field, so this needs a JVM that interprets them. */
  @Test
  void itIsTouchedWithNoLockWhileItsArraysAreReplaced() throws IOException, InterruptedException {
    Process race =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:CompileCommand=exclude,%s::touch*".formatted(Page.class.getName()),
                "-cp",
                System.getProperty("java.class.path"),
                PageTest.class.getName())
            .redirectErrorStream(true)
            .start();

    String said = new String(race.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(race.waitFor()).as(said).isZero();
  }

  /**
   * One thread adds records as a seal does, and the other touches them as a {@link Glance} does.
   */
  static void main() {
    Hash key = PART.treeKey();
    Entry entry = PART.entry(key, new byte[20]);
    CompletableFuture<Void> seal =
        CompletableFuture.runAsync(
            () -> {
              for (int i = 0; i < PAGES; i++) {
                growing = new Page(Section.RECORDS, 0);
                growing.show((page, _) -> page.set(key, entry), 0);
              }
            });
    while (!seal.isDone()) {
      growing.touchHeads();
      growing.touchToRead(key);
    }
    seal.join();
  }
}

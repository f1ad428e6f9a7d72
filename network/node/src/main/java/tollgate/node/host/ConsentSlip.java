package tollgate.node.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * How an operator's consent reaches a running validator. While it waits, it keeps an empty file
 * with a random name in its data folder, and the two answer each other by renaming that. Only the
 * process that chose the name heeds it, so a slip that a backup brings back says nothing.
 */
public final class ConsentSlip {
  /** What came of an operator's consent. */
  public enum Outcome {
    RESUMED,
    NOT_WAITING,
    IS_A_COPY
  }

  private static final String PREFIX = "consent-";
  private static final String ASKED = ".asked";
  private static final String GIVEN = ".given";
  private static final String HEARD = ".heard";
  private static final String TAKEN = ".taken";
  private static final String REFUSED = ".refused";
  private static final Duration ANSWER_TIME_MAX = Duration.ofSeconds(10);

  private final Path folder;
  private final String stem = PREFIX + UUID.randomUUID();
  private boolean hasSwept;

  public ConsentSlip(Path dataFolder) {
    folder = dataFolder;
  }

  /** The operator's side. It leaves no consent behind, whatever comes of it. */
  public static Outcome give(Path folder) throws IOException, InterruptedException {
    String stem = awaitSlip(folder).orElse(null);
    if (stem == null || !rename(folder, stem, ASKED, GIVEN)) {
      return Outcome.NOT_WAITING;
    }
    try {
      long deadline = System.nanoTime() + ANSWER_TIME_MAX.toNanos();
      while (System.nanoTime() - deadline < 0) {
        if (Files.deleteIfExists(folder.resolve(stem + TAKEN))) {
          return Outcome.RESUMED;
        }
        if (Files.deleteIfExists(folder.resolve(stem + REFUSED))) {
          return Outcome.IS_A_COPY;
        }
        Thread.sleep(20);
      }
      return Outcome.NOT_WAITING;
    } finally {
      Files.deleteIfExists(folder.resolve(stem + GIVEN));
    }
  }

  /** Puts the slip out or takes it in. Returns whether consent was given, and wants an answer. */
  public boolean poll(boolean isWaiting) throws IOException {
    for (String stale : hasSwept ? List.<String>of() : slipsIn(folder)) {
      Files.deleteIfExists(folder.resolve(stale));
    }
    hasSwept = true;
    Path asked = folder.resolve(stem + ASKED);
    if (!isWaiting) {
      Files.deleteIfExists(asked);
    } else if (!Files.exists(asked)) {
      if (rename(folder, stem, GIVEN, HEARD)) {
        return true;
      }
      Files.createFile(asked);
    }
    return false;
  }

  public void answer(boolean isTaken) throws IOException {
    rename(folder, stem, HEARD, isTaken ? TAKEN : REFUSED);
  }

  /** The status shows a wait a moment before the slip is out. */
  private static Optional<String> awaitSlip(Path folder) throws InterruptedException {
    if (askedIn(folder).isEmpty()) {
      Thread.sleep(Duration.ofSeconds(1));
    }
    return askedIn(folder).map(name -> name.replace(ASKED, ""));
  }

  private static Optional<String> askedIn(Path folder) {
    return slipsIn(folder).stream().filter(name -> name.endsWith(ASKED)).findAny();
  }

  private static List<String> slipsIn(Path folder) {
    return Stream.ofNullable(folder.toFile().list())
        .flatMap(Stream::of)
        .filter(name -> name.startsWith(PREFIX))
        .toList();
  }

  private static boolean rename(Path folder, String stem, String from, String to)
      throws IOException {
    try {
      Files.move(
          folder.resolve(stem + from), folder.resolve(stem + to), StandardCopyOption.ATOMIC_MOVE);
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }
}

package tollgate.cli.user;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import tollgate.cli.Failure;

/**
 * The sole right to change a file that several people sign, perhaps on a shared disk.
 *
 * @param file the real one, since replacing a link would leave that as it was
 */
record Turn(Path file, Path lock) implements AutoCloseable {
  private static final int TRIES = 100;
  private static final long PAUSE_MS = 50;

  static Turn at(Path given) throws IOException, InterruptedException {
    Path file = given.toRealPath();
    Path lock = file.resolveSibling(file.getFileName() + ".lock");
    for (int i = 0; i < TRIES; i++) {
      try {
        return new Turn(file, Files.createFile(lock));
      } catch (FileAlreadyExistsException _) {
        Thread.sleep(PAUSE_MS);
      }
    }
    throw Failure.of("busy", "another command is changing " + given + ", so it was not signed")
        .explained("Try again. If no such command runs, remove " + lock);
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(lock);
  }
}

package tollgate.node.host;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import tollgate.schema.TextFile;

/**
 * Notices a store that was copied file by file, as a backup is restored. No tool sets the time at
 * which a file was <i>born</i>, and no change of owner or mode alters it. So each run leaves an
 * empty file that is named after its own birth, in place of the last run's. A copy of one has the
 * wrong name, even if it is laid over the original store.
 */
public final class CopyWatch {
  private static final System.Logger LOG = System.getLogger(CopyWatch.class.getName());
  private static final String BORN = "born-";
  private static final String DRAFT = "being-born";

  /** Copying a segment of a log takes less, and writing one takes more. */
  private static final Duration COPYING_TIME_MAX = Duration.ofMillis(250);

  /** A vote log of no more than this has only been formatted. */
  private static final int FORMATTED_BYTES_MAX = 64;

  private final Path store;
  private final FileDisk disk;
  private final FileDisk folder;
  private final Path verdict;

  CopyWatch(Path folder) {
    this.store = folder.resolve("store");
    this.disk = new FileDisk(store);
    this.folder = new FileDisk(folder);
    this.verdict = folder.resolve("copied");
  }

  /** Call it before the store is written. The answer stands until {@link #onTrusted}. */
  public boolean isCopy() throws IOException {
    if (doubt().isEmpty()) {
      return false;
    }
    LOG.log(
        Level.WARNING,
        "the data folder is a copy, and may be old. In a stall this validator votes only once all"
            + " others have answered. If nothing was lost in copying, delete {0} and restart it",
        verdict);
    return true;
  }

  /** As {@link #isCopy}, with no warning: the file that an operator deletes to vouch for a copy. */
  public Optional<Path> doubt() throws IOException {
    List<String> births = births();
    if (births.isEmpty()
        ? hasCopiedLogs()
        : births.stream().anyMatch(name -> !name.equals(nameFor(name)))) {
      TextFile.replace(verdict, "This folder was copied, and may lack its key's last votes.\n");
      noteBirth();
    }
    return Optional.of(verdict).filter(Files::exists);
  }

  /** For a store that has just been formatted, or from which this run has come to vote. */
  public void onTrusted() {
    noteBirth();
    try {
      if (Files.deleteIfExists(verdict)) {
        folder.syncNames();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void noteBirth() {
    List<String> earlier = births();
    disk.delete(DRAFT);
    disk.open(DRAFT).close();
    String name = nameFor(DRAFT);
    disk.rename(DRAFT, name);
    earlier.stream().filter(it -> !it.equals(name)).forEach(disk::delete);
    disk.syncNames();
  }

  private List<String> births() {
    return disk.names().stream().filter(name -> name.startsWith(BORN)).toList();
  }

  /**
   * Releases before 0.5.0 noted no birth. But a copy's logs were all last written as they were
   * born.
   */
  private boolean hasCopiedLogs() {
    List<BasicFileAttributes> logs =
        disk.names().stream()
            .filter(name -> name.matches("(.*-)?(votes|cuts)-v1-[0-9]+"))
            .map(this::attributesOf)
            .filter(log -> log.size() > FORMATTED_BYTES_MAX)
            .toList();
    return !logs.isEmpty()
        && logs.stream()
            .allMatch(
                log ->
                    log.lastModifiedTime()
                        .toInstant()
                        .isBefore(log.creationTime().toInstant().plus(COPYING_TIME_MAX)));
  }

  private String nameFor(String file) {
    return BORN + attributesOf(file).creationTime().to(TimeUnit.MICROSECONDS);
  }

  private BasicFileAttributes attributesOf(String file) {
    try {
      return Files.readAttributes(store.resolve(file), BasicFileAttributes.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

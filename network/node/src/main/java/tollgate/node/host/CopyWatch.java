package tollgate.node.host;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tollgate.host.Disk;
import tollgate.schema.TextFile;

/**
 * Notices a store that was copied file by file, as a backup is restored. No tool sets the time at
 * which a file was <i>born</i>, and no change of owner or mode alters it. So each run leaves an
 * empty file that is named after its own birth, in place of the last run's. A copy of one has the
 * wrong name, even if it is laid over the original store.
 *
 * <p>Where the file system keeps no births, the last change of a file that we never touch stands
 * in. No tool sets that either, but a change of owner or mode then looks like a copy.
 */
public final class CopyWatch {
  private static final System.Logger LOG = System.getLogger(CopyWatch.class.getName());
  private static final String BORN = "born-";
  private static final String DRAFT = "being-born";
  private static final String UNTOUCHED = "untouched";
  private static final String WRITTEN = "lastModifiedTime";
  private static final String CHANGED = "unix:ctime";

  /** A vote log of no more than this has only been formatted. */
  private static final int FORMATTED_BYTES_MAX = 64;

  private final String birth;
  private final Path store;
  private final FileDisk disk;
  private final FileDisk folder;
  private final Path verdict;

  CopyWatch(Path folder) {
    this(folder, "creationTime");
  }

  /** {@code birth} names the attribute that the JDK gives as a file's birth. */
  CopyWatch(Path folder, String birth) {
    this.birth = birth;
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
  public synchronized Optional<Path> doubt() throws IOException {
    List<String> births = births();
    if (births.stream().anyMatch(name -> !name.equals(nameFor(name))) || hasBackdatedLog(births)) {
      presumeCopy();
    }
    return Optional.of(verdict).filter(Files::exists);
  }

  /** Whether a copy would show. Releases before 0.5.0 noted no birth, and times prove nothing. */
  public boolean canTell() {
    return !births().isEmpty();
  }

  /** Treats the folder as a copy from now on, and returns the file that says so. */
  public Path presumeCopy() throws IOException {
    TextFile.replace(verdict, "This folder may be a copy that lacks its key's last votes.\n");
    noteBirth();
    return verdict;
  }

  /** For a store that has just been formatted, or from which this run has come to vote. */
  public synchronized void onTrusted() {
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
    if (!keepsBirthOf(DRAFT) && !hasUntouched()) {
      try (Disk.File file = disk.open(UNTOUCHED)) {
        file.sync();
      }
    }
    String name = nameFor(DRAFT);
    disk.rename(DRAFT, name);
    earlier.stream().filter(it -> !it.equals(name)).forEach(disk::delete);
    disk.syncNames();
  }

  /** Where there is none, the JDK gives the time of the last write, which any tool can set. */
  private boolean keepsBirthOf(String file) {
    Instant born = timeOf(file, birth);
    return store.resolve(file).toFile().setLastModified(born.toEpochMilli() / 2)
        && timeOf(file, birth).equals(born)
        && born.isAfter(Instant.EPOCH);
  }

  private boolean hasUntouched() {
    return Files.exists(store.resolve(UNTOUCHED));
  }

  private List<String> births() {
    return disk.names().stream().filter(name -> name.startsWith(BORN)).toList();
  }

  /**
   * Whether the newest vote log came after the last birth was noted, with the times of another
   * file. A tool that copies only what differs leaves that note alone. A clock that is set back
   * would backdate the log's last change too.
   */
  private boolean hasBackdatedLog(List<String> births) {
    return voteLogs()
        .max(Comparator.comparing(log -> timeOf(log, WRITTEN)))
        .filter(log -> timeOf(log, WRITTEN).isBefore(timeOf(log, birth)))
        .filter(log -> !timeOf(log, CHANGED).isBefore(timeOf(log, birth)))
        .filter(log -> births.stream().allMatch(it -> isBornAfter(log, timeOf(it, birth))))
        .isPresent();
  }

  private Stream<String> voteLogs() {
    return disk.names().stream()
        .filter(name -> name.matches("(.*-)?votes-v1-[0-9]+"))
        .filter(log -> store.resolve(log).toFile().length() > FORMATTED_BYTES_MAX);
  }

  private boolean isBornAfter(String file, Instant time) {
    return timeOf(file, birth).isAfter(time);
  }

  private String nameFor(String file) {
    Instant born = hasUntouched() ? timeOf(UNTOUCHED, CHANGED) : timeOf(file, birth);
    return BORN + ChronoUnit.MICROS.between(Instant.EPOCH, born);
  }

  private Instant timeOf(String file, String attribute) {
    try {
      return ((FileTime) Files.getAttribute(store.resolve(file), attribute)).toInstant();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

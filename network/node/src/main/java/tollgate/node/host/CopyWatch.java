package tollgate.node.host;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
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
  private static final String BIRTH = "creationTime";
  private static final String WRITTEN = "lastModifiedTime";
  private static final String CHANGED = "unix:ctime";

  /** Copying a segment of a log mostly takes less, and writing one takes more. */
  private static final Duration COPYING_TIME_MAX = Duration.ofMillis(250);

  /** A vote log of no more than this has only been formatted. */
  private static final int FORMATTED_BYTES_MAX = 64;

  private final Path store;
  private final FileDisk disk;
  private final FileDisk folder;
  private final Path verdict;
  private final Supplier<OptionalLong> lastVotedCutMs;

  CopyWatch(Path folder, Supplier<OptionalLong> lastVotedCutMs) {
    this.lastVotedCutMs = lastVotedCutMs;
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
    if (births.stream().anyMatch(name -> !name.equals(nameFor(name)))
        || hasBackdatedLog(births)
        || (births.isEmpty() && isUnmarkedCopy())) {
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
   * Whether the newest vote log came after the last birth was noted, with the times of another
   * file. A tool that copies only what differs leaves that note alone. A clock that is set back
   * would backdate the log's last change too.
   */
  private boolean hasBackdatedLog(List<String> births) {
    return logs("votes")
        .max(Comparator.comparing(log -> timeOf(log, WRITTEN)))
        .filter(log -> timeOf(log, WRITTEN).isBefore(timeOf(log, BIRTH)))
        .filter(log -> !timeOf(log, CHANGED).isBefore(timeOf(log, BIRTH)))
        .filter(log -> births.stream().allMatch(it -> isBornAfter(log, timeOf(it, BIRTH))))
        .isPresent();
  }

  /**
   * Releases before 0.5.0 noted no birth. But a store is older than the last cut that it voted for,
   * and a copy is younger, however long it took to make. If the original voted meanwhile, the copy
   * shows only in logs that were written at once.
   */
  private boolean isUnmarkedCopy() {
    // First, since reading the vote log dates it anew.
    boolean isWrittenAtOnce =
        logs("votes|cuts")
            .allMatch(log -> isBornAfter(log, timeOf(log, WRITTEN).minus(COPYING_TIME_MAX)));
    OptionalLong votedMs = lastVotedCutMs.get();
    if (votedMs.isEmpty()) {
      return false;
    }
    Instant voted = Instant.ofEpochMilli(votedMs.getAsLong());
    return isWrittenAtOnce || disk.names().stream().allMatch(name -> isBornAfter(name, voted));
  }

  private Stream<String> logs(String kinds) {
    return disk.names().stream()
        .filter(name -> name.matches("(.*-)?(" + kinds + ")-v1-[0-9]+"))
        .filter(log -> store.resolve(log).toFile().length() > FORMATTED_BYTES_MAX);
  }

  private boolean isBornAfter(String file, Instant time) {
    return timeOf(file, BIRTH).isAfter(time);
  }

  private String nameFor(String file) {
    return BORN + ChronoUnit.MICROS.between(Instant.EPOCH, timeOf(file, BIRTH));
  }

  private Instant timeOf(String file, String attribute) {
    try {
      return ((FileTime) Files.getAttribute(store.resolve(file), attribute)).toInstant();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

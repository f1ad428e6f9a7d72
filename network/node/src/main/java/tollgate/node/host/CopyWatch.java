package tollgate.node.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import tollgate.schema.TextFile;

/**
 * Notices a data folder that was copied file by file, as a backup is restored. No tool can set the
 * time of a file's last <i>change</i>. So a copy has a stamp of another such time than was noted,
 * or, if it was laid over the original, votes that changed later than they were written.
 */
public final class CopyWatch {
  private static final System.Logger LOG = System.getLogger(CopyWatch.class.getName());

  /** A write sets both of a file's times, which some file systems round differently. */
  private static final Duration SLACK = Duration.ofMillis(20);

  private final Path store;
  private final Path stamp;
  private final Path note;
  private final Path verdict;

  CopyWatch(Path folder, Path stamp) {
    this.store = folder.resolve("store");
    this.stamp = stamp;
    this.note = folder.resolve("stamped-at");
    this.verdict = folder.resolve("copied");
  }

  /** Call it before the store is written. The answer stands until {@link #clear}. */
  public boolean isCopy() throws IOException {
    String stamped = changedAt(stamp) + "\n";
    boolean isNoted = Files.exists(note);
    boolean isFound =
        (isNoted && !new String(Files.readAllBytes(note), UTF_8).equals(stamped))
            || hasRestoredVotes(isNoted ? changedAt(note) : Instant.MIN);
    if (isFound) {
      TextFile.replace(
          verdict, "This folder was copied, and may lack votes that its key has cast.\n");
    }
    if (isFound || !isNoted) {
      TextFile.replace(note, stamped);
    }
    if (!Files.exists(verdict)) {
      return false;
    }
    LOG.log(
        Level.WARNING,
        "the data folder is a copy, and may be old. In a stall this validator votes only once all"
            + " others have answered. If nothing was lost in copying, delete {0} and restart it",
        verdict);
    return true;
  }

  /** For a validator that has caught up past all that it may have forgotten. */
  public void clear() {
    try {
      Files.deleteIfExists(verdict);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean hasRestoredVotes(Instant since) throws IOException {
    List<String> names = new FileDisk(store).names();
    for (String name : names.stream().filter(it -> it.contains("votes-v")).toList()) {
      Instant changed = changedAt(store.resolve(name));
      Instant written = Files.getLastModifiedTime(store.resolve(name)).toInstant();
      if (changed.isAfter(since) && changed.isAfter(written.plus(SLACK))) {
        return true;
      }
    }
    return false;
  }

  private static Instant changedAt(Path file) throws IOException {
    return ((FileTime) Files.getAttribute(file, "unix:ctime")).toInstant();
  }
}

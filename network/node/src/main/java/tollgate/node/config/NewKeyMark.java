package tollgate.node.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import tollgate.node.host.FileDisk;
import tollgate.schema.TextFile;

/**
 * A file beside a key that says that the key has never run. It names the key file's inode and
 * birth, and its own birth. No tool restores those, so a backup's mark counts for nothing, even
 * beside the original key.
 *
 * <p>Where the file system keeps no births, the key's last change stands in for the mark's birth,
 * and spending the mark changes that.
 */
public final class NewKeyMark {
  private static final String BIRTH = "creationTime";

  private NewKeyMark() {}

  /** For a key that has just been made. */
  public static void issue(Path key) throws IOException {
    issue(key, BIRTH);
  }

  /** {@code birth} names the attribute that the JDK gives as a file's birth. */
  static void issue(Path key, String birth) throws IOException {
    Path mark = beside(key);
    TextFile.replace(mark, "");
    backdate(mark);
    Files.writeString(mark, stampOf(key, birth), StandardOpenOption.SYNC);
    backdate(mark);
  }

  /** Whether no node has started with the key here. It may still be a copy. */
  public static boolean isUnspent(Path key) {
    return Files.exists(beside(key));
  }

  /** Whether the key was new. A mark counts only once it is durably gone, so at most once. */
  static boolean spend(Path key) {
    return spend(key, BIRTH);
  }

  static boolean spend(Path key, String birth) {
    Path mark = beside(key);
    try {
      boolean isNew = Files.readString(mark).equals(stampOf(key, birth));
      boolean hasBirth = birthOf(mark, birth).isPresent();
      try {
        // A backup may hold a hard link to it.
        Files.writeString(
            mark, "spent\n", StandardOpenOption.TRUNCATE_EXISTING, StandardOpenOption.SYNC);
      } finally {
        Files.delete(mark);
      }
      new FileDisk(mark.toAbsolutePath().resolveSibling(".")).syncNames();
      if (!hasBirth) {
        Files.setLastModifiedTime(key, Files.getLastModifiedTime(key));
      }
      return isNew;
    } catch (IOException | UncheckedIOException absentOrReadOnly) {
      return false;
    }
  }

  private static Path beside(Path key) {
    return key.resolveSibling(key.getFileName() + ".unused");
  }

  private static String stampOf(Path key, String birth) throws IOException {
    return "inode %s born %s marked %s\n"
        .formatted(
            Files.getAttribute(key, "unix:ino"),
            Files.getAttribute(key, birth),
            birthOf(beside(key), birth).orElse(Files.getAttribute(key, "unix:ctime")));
  }

  /** Where there is none, the JDK gives zero, or the time of the last write. */
  private static Optional<Object> birthOf(Path backdated, String birth) throws IOException {
    List<Object> none = List.of(FileTime.fromMillis(0), Files.getLastModifiedTime(backdated));
    return Optional.of(Files.getAttribute(backdated, birth)).filter(it -> !none.contains(it));
  }

  private static void backdate(Path file) throws IOException {
    Instant written = Files.getLastModifiedTime(file).toInstant();
    Files.setLastModifiedTime(file, FileTime.from(written.minusSeconds(10)));
  }
}

package tollgate.node.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import tollgate.node.host.FileDisk;
import tollgate.schema.TextFile;

/**
 * A file beside a key that says that the key has never run. It names the key file's inode and
 * birth, which no tool restores, so a backup's mark counts for nothing.
 */
public final class NewKeyMark {
  private NewKeyMark() {}

  /** For a key that has just been made. */
  public static void issue(Path key) throws IOException {
    TextFile.replace(beside(key), stampOf(key));
  }

  /** Whether no node has started with the key here. It may still be a copy. */
  public static boolean isUnspent(Path key) {
    return Files.exists(beside(key));
  }

  /** Whether the key was new. A mark counts only once it is durably gone, so at most once. */
  static boolean spend(Path key) {
    Path mark = beside(key);
    try {
      String stamp = Files.readString(mark);
      Files.delete(mark);
      new FileDisk(mark.toAbsolutePath().resolveSibling(".")).syncNames();
      return stamp.equals(stampOf(key));
    } catch (IOException | UncheckedIOException absentOrReadOnly) {
      return false;
    }
  }

  private static Path beside(Path key) {
    return key.resolveSibling(key.getFileName() + ".unused");
  }

  private static String stampOf(Path key) throws IOException {
    return "inode %s born %s\n"
        .formatted(
            Files.getAttribute(key, "unix:ino"),
            Files.readAttributes(key, BasicFileAttributes.class).creationTime());
  }
}

package tollgate.launch;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Whole-folder operations. */
final class Folders {
  private Folders() {}

  static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      for (Path path : tree(folder).reversed()) {
        Files.delete(path);
      }
    }
  }

  /** Copies a folder that may be in use, as a careless backup would. */
  static void copy(Path from, Path to) throws IOException {
    Files.createDirectory(to);
    for (Path entry : entries(from)) {
      Path copy = to.resolve(from.relativize(entry));
      try {
        if (Files.isDirectory(entry)) {
          copy(entry, copy);
        } else {
          Files.copy(entry, copy);
        }
      } catch (NoSuchFileException _) {
        // It was pruned after the listing.
      }
    }
  }

  static List<Path> entries(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.sorted().toList();
    }
  }

  private static List<Path> tree(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.toList();
    }
  }
}

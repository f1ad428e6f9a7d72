package tollgate.node.host;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import tollgate.codec.Hash;
import tollgate.crypto.PublicKey;

/** A validator's file in the machine's shared memory, which no backup holds and a reboot clears. */
public record SharedName(Path path) {
  private static final Path FOLDER = Path.of("/dev/shm");

  SharedName(String kind, Hash network, PublicKey identity) {
    this(FOLDER.resolve("tollgate-" + kind + "-" + network + "-" + identity));
  }

  /** For a network that is being destroyed. */
  public static void deleteAllOf(Hash network) throws IOException {
    try (var paths = Files.newDirectoryStream(FOLDER, "tollgate-*-" + network + "-*")) {
      paths.forEach(it -> new SharedName(it).delete());
    } catch (NoSuchFileException _) {
      // This machine has no shared memory.
    }
  }

  /** Anyone may make a name there, so only this user's counts. */
  boolean exists() {
    try {
      return Files.getOwner(path, NOFOLLOW_LINKS).equals(Files.getOwner(Path.of("/proc/self")));
    } catch (IOException absent) {
      return false;
    }
  }

  void delete() {
    try {
      if (exists()) {
        Files.deleteIfExists(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

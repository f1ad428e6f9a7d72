package tollgate.node.host;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import tollgate.codec.Hash;
import tollgate.crypto.PublicKey;

/** A validator's file in a folder of the machine's that no backup holds, and a reboot clears. */
public record SharedName(Path path) {
  /**
   * The quickest. But systemd clears a user's files there at a logout, or by a unit's RemoveIPC.
   */
  static final Path MEMORY = Path.of("/dev/shm");

  /** Outlasts those. A unit's /tmp may be private, so it names a folder that it preserves. */
  static final Path RUNTIME =
      Path.of(System.getenv().getOrDefault("RUNTIME_DIRECTORY", "/tmp").split(":", -1)[0]);

  SharedName(Path folder, String kind, Hash network, PublicKey identity) {
    this(folder.resolve("tollgate-" + kind + "-" + network + "-" + identity));
  }

  /** For a network that is being destroyed. */
  public static void deleteAllOf(Hash network) throws IOException {
    for (Path folder : List.of(MEMORY, RUNTIME)) {
      try (var paths = Files.newDirectoryStream(folder, "tollgate-*-" + network + "-*")) {
        paths.forEach(it -> new SharedName(it).delete());
      } catch (NoSuchFileException _) {
        // This machine has no such folder.
      }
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

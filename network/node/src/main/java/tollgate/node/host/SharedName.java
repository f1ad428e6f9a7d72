package tollgate.node.host;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import tollgate.codec.Hash;
import tollgate.crypto.PublicKey;

/** A validator's file in the machine's shared memory, which no backup holds and a reboot clears. */
record SharedName(Path path) {
  SharedName(String kind, Hash network, PublicKey identity) {
    this(Path.of("/dev/shm", "tollgate-" + kind + "-" + network + "-" + identity));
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

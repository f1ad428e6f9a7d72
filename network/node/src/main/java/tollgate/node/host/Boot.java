package tollgate.node.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** One run of one machine's kernel. */
public record Boot(String id) {
  /** A hardened service unit can hide it. */
  interface Source {
    Boot find() throws IOException;
  }

  public static Boot present() throws IOException {
    return new Boot(Files.readString(Path.of("/proc/sys/kernel/random/boot_id")));
  }

  /** Tells a folder from its copies, even from an image of its disk, until this boot ends. */
  public String placeOf(Path folder) throws IOException {
    return "%s %s %s %s"
        .formatted(
            id,
            folder.toRealPath(),
            Files.getAttribute(folder, "unix:dev"),
            Files.getAttribute(folder, "unix:ino"));
  }
}

package tollgate.node;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.System.Logger.Level;
import java.lang.management.ManagementFactory;
import tollgate.api.http.Limits;
import tollgate.node.link.Mesh;

/**
 * Shares out the process's file descriptors. Were clients to take the last of them, the validator
 * could not open its next file, and would halt.
 */
final class OpenFiles {
  private static final System.Logger LOG = System.getLogger("tollgate.node");
  private static final int CONNECTIONS_MIN = 16;
  private static final int SPARE_MAX = 2048;

  private OpenFiles() {}

  /** The hard limit, to which the JVM raises the soft one as it starts. */
  static long limit() {
    return ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
        .getMaxFileDescriptorCount();
  }

  /** Files and closing connections get half of what the links leave, up to a ceiling. */
  static long forFiles(long limit, int members) {
    return Math.min((limit - Mesh.socketsMax(members)) / 2, SPARE_MAX);
  }

  /** Clients get the rest. Of a short supply, streams get three quarters. */
  static Limits fit(Limits wanted, long limit, int members) {
    int forLinks = Mesh.socketsMax(members);
    int all = wanted.connectionsMax() + wanted.streamsMax();
    long left = limit - forLinks;
    int count = Math.clamp(left - forFiles(limit, members), CONNECTIONS_MIN, all);
    int streams =
        Math.min(wanted.streamsMax(), Math.max(count * 3 / 4, count - wanted.connectionsMax()));
    if (count < all) {
      LOG.log(
          Level.WARNING,
          "with a limit of %d open files, the API takes only %d connections and %d streams. Raise it to %d"
              .formatted(limit, count - streams, streams, forLinks + SPARE_MAX + all));
    }
    return wanted.withConnectionsMax(count - streams, streams);
  }
}

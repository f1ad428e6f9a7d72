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

  private OpenFiles() {}

  /** The hard limit, to which the JVM raises the soft one as it starts. */
  static long limit() {
    return ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
        .getMaxFileDescriptorCount();
  }

  /** Clients get half of what the links leave. Files and closing connections have the rest. */
  static Limits fit(Limits wanted, long limit, int members) {
    int forLinks = Mesh.socketsMax(members);
    int count = Math.clamp((limit - forLinks) / 2, CONNECTIONS_MIN, wanted.connectionsMax());
    if (count < wanted.connectionsMax()) {
      LOG.log(
          Level.WARNING,
          "with a limit of %d open files, the API takes only %d connections. Raise it to %d"
              .formatted(limit, count, forLinks + 2 * wanted.connectionsMax()));
    }
    return wanted.withConnectionsMax(count);
  }
}

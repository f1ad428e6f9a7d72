package tollgate.launch;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The part of a machine that one validator can count on. Its JVM sizes all else by it. */
record Share(int cores, long memoryBytes) {
  /** The variable that says how much memory each validator may use, such as {@code 8g}. */
  private static final String MEMORY_VARIABLE = "TOLLGATE_NODE_MEMORY";

  private static final long BYTES_PER_CORE_MAX = 4L << 30;

  /** A validator's bounds add up to this. It uses far less unless it must. */
  private static final long BYTES_MIN = 1L << 30;

  /** The `tollgate` script has the same number, for a validator that it starts itself. */
  private static final int MANY_CORES = 4;

  /** All that this process may use, which in a container is the container's. */
  static Share ofThisMachine() {
    return new Share(
        Runtime.getRuntime().availableProcessors(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
  }

  /** The part of one of so many validators, which may have cores of its own. */
  Share among(int validators, Cores own) {
    int coresEach = own.count() > 0 ? own.count() : Math.max(1, cores / validators);
    return new Share(
        coresEach, Math.clamp(memoryBytes / validators, BYTES_MIN, coresEach * BYTES_PER_CORE_MAX));
  }

  List<String> jvmOptions(boolean hasTls) throws IOException {
    String stated = System.getenv().getOrDefault(MEMORY_VARIABLE, "");
    List<String> options = new ArrayList<>(optionsIn("validator.options"));
    if (cores >= MANY_CORES) {
      options.addAll(optionsIn("many-cores.options"));
    }
    if (hasTls) {
      options.addAll(optionsIn("tls.options"));
    }
    options.add("-XX:ActiveProcessorCount=" + cores);
    options.add("-XX:MaxRAM=" + (stated.isEmpty() ? (memoryBytes >> 20) + "m" : stated));
    return options;
  }

  private static List<String> optionsIn(String resource) throws IOException {
    try (InputStream in = Objects.requireNonNull(Share.class.getResourceAsStream(resource))) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> !line.isBlank() && !line.startsWith("#"))
          .toList();
    }
  }
}

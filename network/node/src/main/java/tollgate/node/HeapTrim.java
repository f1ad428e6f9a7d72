package tollgate.node;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * Gives back heap that a burst made the JVM take. G1 shrinks its heap only after marking it, and
 * left alone it marks only when the heap is nearly full, which is when there is nothing to give.
 */
final class HeapTrim {
  private static final Duration PERIOD = Duration.ofSeconds(20);

  /** With more collections than this in a period, the room is still being used. */
  private static final int QUIET_COLLECTIONS_MAX = 25;

  private HeapTrim() {}

  static void start() {
    Thread.ofPlatform().name("heap-trim").daemon().start(HeapTrim::watch);
  }

  private static void watch() {
    Runtime runtime = Runtime.getRuntime();
    long firstBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getInit();
    try {
      while (true) {
        long before = collections();
        Thread.sleep(PERIOD);
        long heapBytes = runtime.totalMemory();
        if (collections() - before <= QUIET_COLLECTIONS_MAX
            && heapBytes > firstBytes * 5 / 4
            && runtime.freeMemory() > heapBytes / 3) {
          // The validator's JVM options make this a concurrent marking, not a pause.
          System.gc();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static long collections() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionCount)
        .sum();
  }
}

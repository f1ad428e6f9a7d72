package tollgate.node;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * Gives back heap that a burst made the JVM take. G1 shrinks its heap only after marking it, and
 * left alone it marks only when the heap is nearly full, which is when there is nothing to give.
 */
final class HeapTrim {
  private static final Duration PERIOD = Duration.ofSeconds(10);

  /** With a greater share of the time spent collecting, the room is still being used. */
  static final int COLLECTING_PERCENT_MAX = 4;

  /** Marking shrinks the heap until it is 70% full, so a fuller one has too little to give. */
  static final int OLD_PERCENT_MAX = 65;

  /** What the heap was like over one period. */
  record Reading(long firstBytes, long heapBytes, long oldBytes, long collectingPercent) {
    boolean isWorthTrimming() {
      return heapBytes > firstBytes
          && oldBytes * 100 <= heapBytes * OLD_PERCENT_MAX
          && collectingPercent <= COLLECTING_PERCENT_MAX;
    }
  }

  private HeapTrim() {}

  static void start() {
    Thread.ofPlatform().name("heap-trim").daemon().start(HeapTrim::watch);
  }

  private static void watch() {
    long firstBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getInit();
    try {
      while (true) {
        long beforeMs = collectingMs();
        Thread.sleep(PERIOD);
        long percent = 100 * (collectingMs() - beforeMs) / PERIOD.toMillis();
        long heapBytes = Runtime.getRuntime().totalMemory();
        if (new Reading(firstBytes, heapBytes, oldBytes(), percent).isWorthTrimming()) {
          // The validator's JVM options make this a concurrent marking, not a pause.
          System.gc();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Under another collector nothing is known to be worth trimming. */
  private static long oldBytes() {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getName().equals("G1 Old Gen"))
        .mapToLong(pool -> pool.getUsage().getUsed())
        .findAny()
        .orElseGet(Runtime.getRuntime()::totalMemory);
  }

  private static long collectingMs() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
        .sum();
  }
}

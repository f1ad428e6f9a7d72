package tollgate.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;

/**
 * Keeps the heap small, and so its pauses short, while collecting is cheap. When it is dear the
 * heap grows in one step, until the load has passed. G1's own rule depends on the heap's limit, and
 * never gives back. See journal/sizing.md.
 */
final class HeapSizer {
  private static final long TICK_MS = 1_000;
  private static final long PERIOD_MS = 10_000;

  /** The share of the time that collecting may take in a small heap. */
  private static final double COLLECTING_MAX = 0.04;

  /**
   * Marking shrinks the heap until it is 55% full, the young included. A fuller one gives nothing.
   */
  private static final double OLD_SHARE_MAX = 0.45;

  private static final int GROWTH = 10;

  /** What the heap was like over one period, and the share of it that went to collecting. */
  record Reading(long heapBytes, long oldBytes, double collecting) {}

  /** G1 resizes the heap only when it has marked it. */
  interface Heap {
    /** Marks, and grows until so much is free. Later markings keep that room. */
    void grow(long freePercent);

    /** Lets markings shrink the heap again. */
    void release();

    void mark();
  }

  private final Heap heap;
  private final long firstBytes;

  /** The last third is for live data alone, so that speed never takes what buffers may need. */
  private final long grownBytesMax;

  /** What was old before the heap grew, or 0 while it is small. A large one gathers garbage. */
  private long oldBytesBefore;

  HeapSizer(Heap heap, long firstBytes, long limitBytes) {
    this.heap = heap;
    this.firstBytes = firstBytes;
    this.grownBytesMax = limitBytes / 3 * 2;
  }

  void onPeriod(Reading now) {
    if (now.collecting() > COLLECTING_MAX) {
      grow(now);
    } else if (!isRoomInUse(now)) {
      heap.release();
      if (oldBytesBefore > 0 || now.heapBytes() > smallBytes(now.oldBytes())) {
        heap.mark();
      }
      oldBytesBefore = 0;
    }
  }

  private void grow(Reading now) {
    long usedBytes = now.oldBytes() + now.heapBytes() / 5;
    long wantedBytes = Math.min(GROWTH * usedBytes, grownBytesMax);
    // A smaller step is not worth a marking.
    if (wantedBytes > now.heapBytes() * 3 / 2) {
      oldBytesBefore = oldBytesBefore == 0 ? now.oldBytes() : oldBytesBefore;
      heap.grow(100 - 100 * usedBytes / wantedBytes);
    }
  }

  private boolean isRoomInUse(Reading now) {
    return oldBytesBefore > 0
        && now.collecting() * now.heapBytes() > COLLECTING_MAX * smallBytes(oldBytesBefore);
  }

  private long smallBytes(long oldBytes) {
    return Math.max(firstBytes, (long) (oldBytes / OLD_SHARE_MAX));
  }

  /** Any other collector is left to size its own heap. */
  static void start() {
    ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getName().equals("G1 Old Gen"))
        .forEach(old -> Thread.ofPlatform().name("heap-sizer").daemon().start(() -> watch(old)));
  }

  private static void watch(MemoryPoolMXBean old) {
    long firstBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getInit();
    HeapSizer sizer = new HeapSizer(new G1(), firstBytes, Runtime.getRuntime().maxMemory());
    try {
      while (true) {
        double collecting = awaitPeriod();
        long heapBytes = Runtime.getRuntime().totalMemory();
        sizer.onPeriod(new Reading(heapBytes, old.getUsage().getUsed(), collecting));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** The share of a period that went to collecting. It returns as soon as that is too much. */
  private static double awaitPeriod() throws InterruptedException {
    long beforeMs = collectingMs();
    double share = 0;
    for (long ms = 0; ms < PERIOD_MS && share <= COLLECTING_MAX; ms += TICK_MS) {
      Thread.sleep(TICK_MS);
      share = (double) (collectingMs() - beforeMs) / PERIOD_MS;
    }
    return share;
  }

  private static long collectingMs() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
        .sum();
  }

  private static final class G1 implements Heap {
    private static final String FREE_MIN = "MinHeapFreeRatio";
    private static final String FREE_MAX = "MaxHeapFreeRatio";

    private final HotSpotDiagnosticMXBean jvm =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    private final String usualFreeMin = jvm.getVMOption(FREE_MIN).getValue();
    private final String usualFreeMax = jvm.getVMOption(FREE_MAX).getValue();

    @Override
    public void grow(long freePercent) {
      jvm.setVMOption(FREE_MAX, "100");
      jvm.setVMOption(FREE_MIN, Long.toString(freePercent));
      mark();
      jvm.setVMOption(FREE_MIN, usualFreeMin);
    }

    @Override
    public void release() {
      jvm.setVMOption(FREE_MAX, usualFreeMax);
    }

    /** The validator's JVM options make this a concurrent marking, for which only we wait. */
    @Override
    public void mark() {
      System.gc();
    }
  }
}

package tollgate.runtime;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.runtime.storage.Family;
import tollgate.runtime.storage.OrderedMap;
import tollgate.runtime.storage.Records;

/**
 * The times of the cuts that left calls waiting. A timer that waited for such a call is given the
 * time of the cut in which it would have fired.
 */
final class CutTimes {
  /** Timers may still be catching up for so long after the last call before them has run. */
  private static final long KEPT_MS = 60_000;

  private static final int FORGOTTEN_MAX = 4;
  private static final Hash CROWDED = Family.CUT_TIMES.key(1);

  private final Records records;
  private final OrderedMap times;

  CutTimes(Records records) {
    this.records = records;
    this.times = new OrderedMap(records, Family.CUT_TIMES.key());
  }

  /**
   * Call it first in a cut, with the time of the oldest call that waits, or never.
   *
   * @param isCatchingUp whether the cut before has left turns that may have waited for calls
   */
  void begin(long previousMs, long awaitedMs, boolean isCatchingUp) {
    if (awaitedMs <= previousMs || isCatchingUp) {
      times.put(keyOf(previousMs), new byte[0]);
    }
    for (int count = 0; count < FORGOTTEN_MAX; count++) {
      OrderedMap.Entry oldest = times.first();
      if (oldest == null || timeOf(oldest) >= Math.min(previousMs, awaitedMs) - KEPT_MS) {
        return;
      }
      times.remove(oldest.key());
    }
  }

  /** The first at or after a time, or else the present cut's. */
  long firstFrom(long timeMs, long cutMs) {
    OrderedMap.Entry found = times.ceiling(keyOf(timeMs));
    return found == null ? cutMs : timeOf(found);
  }

  /** The last time at which something may have passed a turn that was due. */
  long crowdedMs() {
    byte[] record = records.get(CROWDED);
    return record == null ? 0 : new Decoder(record).nat();
  }

  void setCrowdedMs(long timeMs) {
    records.put(CROWDED, new Encoder().nat(timeMs).toArray());
  }

  private static byte[] keyOf(long timeMs) {
    return new Encoder(Long.BYTES).fixed64(timeMs).toArray();
  }

  private static long timeOf(OrderedMap.Entry entry) {
    return new Decoder(entry.key()).fixed64();
  }
}

package tollgate.state;

import java.util.Map;
import java.util.Set;
import tollgate.codec.Hash;

/**
 * What waits in the {@link FinalQueue} after a cut. Voters, leaders and doors all read this.
 *
 * @param bytesByLane of the lanes that have any
 * @param putOff those that this cut brought, and queued only for lack of time
 * @param ticks the work that all of them declare. It is 0 before rules 9
 * @param ticksByLine the same for each line that has at least {@link #LONG_LINE_TICKS}. A service's
 *     is known by its id, and that of plain contracts by {@link
 *     tollgate.runtime.Services#PLAIN_LINE}
 */
public record QueueLoad(
    Map<Integer, Long> bytesByLane, Set<Hash> putOff, long ticks, Map<Hash, Long> ticksByLine) {
  public static final QueueLoad NONE = new QueueLoad(Map.of(), Set.of(), 0, Map.of());

  /** About a cut's work. */
  public static final long LONG_LINE_TICKS = 8_000_000;

  public long bytes() {
    return bytesByLane.values().stream().mapToLong(it -> it).sum();
  }
}

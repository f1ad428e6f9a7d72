package tollgate.state;

import java.util.Map;
import java.util.Set;
import tollgate.codec.Hash;

/**
 * What waits in the {@link FinalQueue} after a cut. Voters, leaders and doors all read this.
 *
 * @param bytesByLane of the lanes that have any
 * @param putOff those that this cut brought, and queued only for lack of time
 */
public record QueueLoad(Map<Integer, Long> bytesByLane, Set<Hash> putOff) {
  public static final QueueLoad NONE = new QueueLoad(Map.of(), Set.of());
}

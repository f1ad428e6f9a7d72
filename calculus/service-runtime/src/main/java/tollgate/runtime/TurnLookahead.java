package tollgate.runtime;

import java.util.ArrayList;
import java.util.List;
import tollgate.codec.Hash;
import tollgate.runtime.asset.AssetRecords;

/**
 * Overlaps the reads of a cut's first turns, and decides nothing. A service that leaves asks for
 * seven records, most of them absent, and would wait for each in turn.
 */
final class TurnLookahead {
  /** The meter does not see these reads, so they are few. */
  private static final int TURNS_MAX = 128;

  private TurnLookahead() {}

  static void read(Services services, long timeMs, World world) {
    List<Hash> due = new ArrayList<>();
    services.agenda.visitDueAt(timeMs, id -> due.add(id) && due.size() < TURNS_MAX);
    if (due.isEmpty()) {
      return;
    }
    services.catalog.prefetch(List.of(), due);
    List<Hash> keys = new ArrayList<>();
    List<Hash> addresses = new ArrayList<>();
    List<Hash> heirs = new ArrayList<>();
    for (Hash id : due) {
      Charter ended = services.catalog.endedBy(id, timeMs);
      if (ended != null) {
        keys.add(AssetRecords.listKey(ended.address()));
        keys.add(Holdings.rootOf(ended.address()));
        keys.add(Estate.keyOf(ended.heir()));
        addresses.add(ended.address());
        heirs.add(ended.heir());
      }
    }
    if (!keys.isEmpty()) {
      services.records.prefetch(keys);
      world.prefetch(addresses, heirs);
    }
  }
}

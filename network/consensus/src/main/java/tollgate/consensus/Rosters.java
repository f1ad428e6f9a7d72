package tollgate.consensus;

import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tollgate.crypto.Ballot;

/** The rosters of recent cuts: by view for votes on cuts, and by height for checkpoints. */
final class Rosters {
  private static final int KEPT = 256;

  private final Groups groups;
  private final NavigableMap<Long, Roster> byView = new TreeMap<>();
  private final NavigableMap<Long, Roster> byHeight = new TreeMap<>();
  private Roster afterBreak;

  Rosters(Groups groups, Cut first) {
    this.groups = groups;
    afterBreak = onCut(first);
  }

  Roster onCut(Cut cut) {
    Roster roster =
        byView.computeIfAbsent(
            cut.view(), view -> new Roster(view, cut.sizeBytes(), cut.content().present(), groups));
    trim(byView);
    return roster;
  }

  /**
   * From a skip or a handover until the next cut, blocks go through those who are known to be up.
   */
  void onBreak(long nextView, long waitingBytes, BitSet up) {
    afterBreak = new Roster(nextView, waitingBytes, up, groups);
  }

  @Nullable Roster ofFinal(long height) {
    return byHeight.get(height);
  }

  void onFinal(Cut cut) {
    byHeight.put(cut.height(), onCut(cut));
    trim(byHeight);
  }

  @Nullable Roster of(Ballot ballot) {
    return switch (ballot.kind()) {
      case NOTARIZE, FINALIZE -> byView.get(ballot.number());
      case CHECKPOINT -> byHeight.get(ballot.number());
      case SKIP -> null;
    };
  }

  /** The newest roster up to a view. Later ones may come from a leader whose turn never comes. */
  Roster newest(long viewMax) {
    var newest = byView.floorEntry(viewMax);
    return newest == null || newest.getKey() < afterBreak.view() ? afterBreak : newest.getValue();
  }

  private static void trim(NavigableMap<Long, Roster> rosters) {
    if (rosters.size() > KEPT) {
      rosters.pollFirstEntry();
    }
  }
}

package tollgate.consensus;

import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;

/**
 * An experiment: hands a cut to the application as we vote to finalize it, and signs its result
 * once that vote is synced. No leader has to carry such a cut, and no run can be undone, so a
 * validator halts if another cut becomes final in its place.
 */
final class EarlyRuns {
  /** It saves a round of votes. Use it only to measure: see journal/running-early.md. */
  static final boolean IS_ON = Boolean.getBoolean("tollgate.early");

  private final Order order;
  private final BiConsumer<Long, Hash> sign;
  private final NavigableMap<Long, Hash> cutsByHeight = new TreeMap<>();
  private final NavigableMap<Long, Hash> resultsByHeight = new TreeMap<>();
  private long syncedHeight;

  EarlyRuns(Order order, BiConsumer<Long, Hash> sign) {
    this.order = order;
    this.sign = sign;
  }

  void onFinalizeVote(Cut voted, Consumer<FinalCut> receiver) {
    Chain chain = order.chain();
    if (!IS_ON || chain.backlogCuts() > 0) {
      return;
    }
    Anchor anchor = chain.tip();
    for (Cut cut : chain.pathTo(voted).orElse(List.of())) {
      Optional<List<Block>> blocks = order.blocks().getAll(cut.blocks());
      if (blocks.isEmpty()) {
        return;
      }
      anchor = anchor.then(cut);
      Hash earlier = cutsByHeight.putIfAbsent(cut.height(), cut.hash());
      checkSame(cut, Optional.ofNullable(earlier));
      if (earlier == null) {
        receiver.accept(new FinalCut(anchor, blocks.get()));
      }
    }
  }

  void onSynced(Cut voted) {
    syncedHeight = Math.max(syncedHeight, voted.height());
    signWhatIsDue();
  }

  /** Says whether the application has had it already. */
  boolean onFinal(Cut cut) {
    Hash earlier = cutsByHeight.remove(cut.height());
    checkSame(cut, Optional.ofNullable(earlier));
    return earlier != null;
  }

  void onResult(long height, Hash digest) {
    resultsByHeight.put(height, digest);
    signWhatIsDue();
  }

  private void signWhatIsDue() {
    long dueHeight = Math.max(syncedHeight, order.chain().delivered().height());
    while (!resultsByHeight.isEmpty() && resultsByHeight.firstKey() <= dueHeight) {
      var result = resultsByHeight.pollFirstEntry();
      sign.accept(result.getKey(), result.getValue());
    }
  }

  private static void checkSame(Cut cut, Optional<Hash> earlier) {
    Invariant.check(earlier.orElse(cut.hash()).equals(cut.hash()), "a cut that has run is kept");
  }
}

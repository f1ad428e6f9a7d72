package tollgate.consensus;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tollgate.consensus.Message.Cuts;
import tollgate.consensus.Message.WantBlocks;
import tollgate.consensus.Message.WantCuts;
import tollgate.consensus.Message.Wanted;

/** Asks peers, one at a time, for the cuts and blocks that we lack. */
final class Fetcher {
  /** A cut can overtake its blocks, and a certificate its cut, so the first request waits. */
  private static final long GRACE_MICROS = 40_000;

  private static final long NEARBY_RETRY_MICROS = 100_000;
  private static final long RETRY_MICROS = 300_000;
  private static final int BLOCKS_WANTED_MAX = 2048;
  private static final int GONE_WITNESSES = 3;
  private static final int RECENT_VIEWS = 16;

  private static final class Want {
    long dueMicros;
    int attempts;

    Want(long dueMicros) {
      this.dueMicros = dueMicros;
    }
  }

  private final Context context;
  private final Chain chain;
  private final BlockStore blocks;
  private final Delivery delivery;
  private final BitSet sayHistoryIsGone = new BitSet();
  private Map<Cut.Link, Want> wants = new HashMap<>();
  private Map<Cut.Link, Want> cutWants = new HashMap<>();
  private Set<Block.Id> wantedBlocks = new HashSet<>();
  private long deliveredHeight;

  Fetcher(Context context, Chain chain, BlockStore blocks, Delivery delivery) {
    this.context = context;
    this.chain = chain;
    this.blocks = blocks;
    this.delivery = delivery;
  }

  boolean wants(Block.Id block) {
    return wantedBlocks.contains(block);
  }

  /** A false claim costs only a snapshot, so a few peers' word is enough. */
  boolean isHistoryGone() {
    int witnessesNeeded = Math.min(GONE_WITNESSES, context.committee().faultsMax() + 1);
    return chain.isTooFarBehind() || sayHistoryIsGone.cardinality() >= witnessesNeeded;
  }

  void onCuts(int sender, Cuts message) {
    boolean isAwaited = !cutWants.isEmpty() || !wants.isEmpty();
    if (isAwaited && message.lowestHeight() > chain.delivered().height() + 1) {
      sayHistoryIsGone.set(sender);
    }
    Cut.Link expected = null;
    for (Cut cut : message.cuts()) {
      if (cutWants.remove(cut.link()) == null && !cut.link().equals(expected)) {
        break;
      }
      chain.add(cut);
      expected = cut.parent();
    }
  }

  void onTick(long currentView) {
    if (deliveredHeight != chain.delivered().height()) {
      deliveredHeight = chain.delivered().height();
      sayHistoryIsGone.clear();
    }
    askForCuts(currentView);
    askForBlocks(currentView);
  }

  private void askForCuts(long currentView) {
    Map<Cut.Link, Want> earlier = cutWants;
    cutWants = new HashMap<>();
    for (Cut.Link link : chain.missingCuts()) {
      Want want = renew(earlier, cutWants, link);
      if (context.nowMicros() >= want.dueMicros) {
        context.counters().count("cut_fetches");
        int far = farSource(want, link.view(), currentView, context.peers().pickAny());
        int source = isNearbyTurn(want) ? context.peers().pickNearby() : far;
        context.peers().send(source, new WantCuts(link, chain.tip().height()));
      }
    }
  }

  private void askForBlocks(long currentView) {
    Map<Cut.Link, Want> earlier = wants;
    wants = new HashMap<>();
    wantedBlocks = new HashSet<>();
    Map<Integer, List<Wanted>> requests = new TreeMap<>();
    int nearby = context.peers().pickNearby();
    int any = context.peers().pickAny();
    for (Cut cut : chain.upcoming().limit(2 * Chain.LOOKAHEAD_CUTS).toList()) {
      List<Block.Id> missing = cut.blocks().stream().filter(id -> blocks.get(id) == null).toList();
      boolean isOutOfReach =
          cut.view() > context.terms().reachOf(currentView)
              || (cut.view() > chain.tip().cut().view() && !blocks.hasRoomForProposals());
      if (missing.isEmpty() || isOutOfReach || delivery.isArchived(cut.height())) {
        continue;
      }
      wantedBlocks.addAll(missing);
      Want want = renew(earlier, wants, cut.link());
      if (context.nowMicros() >= want.dueMicros) {
        int far = farSource(want, cut.view(), currentView, any);
        requests
            .computeIfAbsent(isNearbyTurn(want) ? nearby : far, _ -> new ArrayList<>())
            .add(new Wanted(cut.height(), missing));
      }
      if (wantedBlocks.size() >= BLOCKS_WANTED_MAX) {
        break;
      }
    }
    requests.forEach(
        (source, wanted) -> {
          context.counters().count("block_fetches");
          context.peers().send(source, new WantBlocks(wanted));
        });
  }

  /**
   * Until a cut is notarized, only its leader is sure to hold its blocks. For a little longer it is
   * still the best guess, since a third of the others may just have gone silent.
   */
  private int farSource(Want want, long view, long currentView, int any) {
    int leader = context.terms().leaderOf(view);
    boolean isBestGuess =
        want.attempts == 1
            && currentView - view <= RECENT_VIEWS
            && context.peers().isLinked(leader);
    return view >= currentView || isBestGuess ? leader : any;
  }

  /** Counts an attempt. Attempts alternate between a neighbour, who is quick, and anyone. */
  private boolean isNearbyTurn(Want want) {
    boolean isNearby = want.attempts++ % 2 == 0;
    long waitMicros =
        want.attempts == 1 ? GRACE_MICROS : isNearby ? NEARBY_RETRY_MICROS : RETRY_MICROS;
    want.dueMicros = context.nowMicros() + waitMicros;
    return isNearby;
  }

  private Want renew(Map<Cut.Link, Want> earlier, Map<Cut.Link, Want> renewed, Cut.Link link) {
    boolean isCatchingUp = chain.backlogCuts() > Chain.LOOKAHEAD_CUTS;
    Want want =
        earlier.getOrDefault(
            link, new Want(context.nowMicros() + (isCatchingUp ? 0 : GRACE_MICROS)));
    renewed.put(link, want);
    return want;
  }
}

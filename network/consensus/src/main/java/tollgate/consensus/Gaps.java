package tollgate.consensus;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.consensus.Message.Cuts;
import tollgate.consensus.Message.WantBlocks;
import tollgate.consensus.Message.WantCuts;
import tollgate.consensus.Message.Wanted;
import tollgate.host.Fetcher;

/** Finds the cuts and blocks that we lack, and says whom to ask for them. */
final class Gaps {
  /** A cut can overtake its blocks, and a certificate its cut, so the first request waits. */
  private static final long GRACE_MICROS = 40_000;

  private static final long NEARBY_RETRY_MICROS = 100_000;
  private static final long RETRY_MICROS = 300_000;
  private static final long MICROS_PER_BYTE = 2;
  private static final long MICROS_PER_BYTE_MAX = 8;
  private static final int BLOCKS_WANTED_MAX = 2048;

  /** Three seconds of asking. They are counted in ticks, so that a pause adds nothing. */
  private static final int STUCK_TICKS = 150;

  private static final int RECENT_VIEWS = 16;

  /** With a third silent, all three are so once in 27 times. */
  private static final int SERVERS_IN_A_STALL = 3;

  /** A cut that we lack, or whose blocks we lack. */
  private record Gap(Cut.Link link, boolean isOfBlocks) {}

  private final Context context;
  private final Chain chain;
  private final BlockStore blocks;
  private final Delivery delivery;
  private final Bypass bypass;
  private final BitSet sayHistoryIsGone = new BitSet();
  private final Requests requests = new Requests();
  private final Fetcher<Gap> fetcher;
  private final Map<Gap, Wanted> missingBlocks = new HashMap<>();
  private Map<Gap, Long> dueMicros = new LinkedHashMap<>();
  private Set<Block.Id> wantedBlocks = new HashSet<>();
  private long deliveredHeight;
  private long stuckTicks;
  private long currentView;
  private long finalView;
  private long finalMicros;
  private long askedLeaderMicros = Peers.LONG_AGO;
  private long askedSeveralMicros = Peers.LONG_AGO;
  private int groupTurn;
  private @Nullable Roster roster;

  /** Drawn once a tick, so that its requests for blocks share frames. Cuts spread their luck. */
  private int nearby;

  private int any;

  Gaps(Context context, Chain chain, BlockStore blocks, Delivery delivery, Bypass bypass) {
    this.bypass = bypass;
    this.context = context;
    this.chain = chain;
    this.blocks = blocks;
    this.delivery = delivery;
    this.fetcher = new Fetcher<>(context.loop(), context.committee().size(), requests);
  }

  boolean wants(Block.Id block) {
    return !wantedBlocks.isEmpty() && wantedBlocks.contains(block);
  }

  /**
   * Whether more say so than can lie; or some do, and since then no one has served us the next cut,
   * though it is final. A single peer may have come far enough to know.
   */
  boolean isHistoryGone() {
    return chain.isTooFarBehind()
        || sayHistoryIsGone.cardinality() > context.committee().faultsMax()
        || stuckTicks >= STUCK_TICKS;
  }

  void onCuts(int sender, Cuts message) {
    if (!dueMicros.isEmpty() && message.lowestHeight() > chain.delivered().height() + 1) {
      sayHistoryIsGone.set(sender);
    }
    Cut.Link expected = null;
    for (Cut cut : message.cuts()) {
      if (dueMicros.remove(new Gap(cut.link(), false)) == null && !cut.link().equals(expected)) {
        break;
      }
      chain.add(cut);
      // Its blocks have had their time to come, and in a stall need wait for no other turn.
      dueMicros.putIfAbsent(new Gap(cut.link(), true), context.nowMicros());
      askedSeveralMicros = Peers.LONG_AGO;
      expected = cut.parent();
    }
  }

  void onTick(long view, Roster roster) {
    if (deliveredHeight != chain.delivered().height()) {
      deliveredHeight = chain.delivered().height();
      sayHistoryIsGone.clear();
    }
    boolean lacksFinalCut = !chain.isLinkedUp() || chain.backlogCuts() > 0;
    stuckTicks = lacksFinalCut && !sayHistoryIsGone.isEmpty() ? stuckTicks + 1 : 0;
    currentView = view;
    finalMicros = finalView == chain.finalizedView() ? finalMicros : context.nowMicros();
    finalView = chain.finalizedView();
    this.roster = roster;
    nearby = pickIn(context.ownGroup());
    any = pickIn(context.groups().of(context.peers().pickAny()));
    List<Gap> gaps = find();
    if (gaps.isEmpty() && dueMicros.isEmpty() && fetcher.owedCount() == 0) {
      return;
    }
    long now = context.nowMicros();
    long graceMicros = chain.backlogCuts() > Chain.LOOKAHEAD_CUTS ? 0 : GRACE_MICROS;
    Map<Gap, Long> earlier = dueMicros;
    dueMicros = new LinkedHashMap<>();
    SequencedSet<Gap> due = new LinkedHashSet<>();
    for (Gap gap : gaps) {
      long dueAt = earlier.getOrDefault(gap, now + graceMicros);
      dueMicros.put(gap, dueAt);
      if (dueAt <= now) {
        due.add(gap);
      }
    }
    fetcher.wantOnly(due);
    fetcher.advance(Integer.MAX_VALUE, Integer.MAX_VALUE);
    long quietMicros = context.microsSince(Math.max(finalMicros, askedSeveralMicros));
    if (quietMicros >= context.pace().stretch(NEARBY_RETRY_MICROS)) {
      askSeveral(due.stream().filter(this::isWorthCopies).toList());
    }
  }

  /**
   * In a stall a third may just have gone silent, and then all wait for our vote. Our own group may
   * have missed the cut altogether.
   */
  private void askSeveral(List<Gap> gaps) {
    int groups = context.groups().count();
    for (int i = 0; i < SERVERS_IN_A_STALL && !gaps.isEmpty(); i++) {
      askedSeveralMicros = context.nowMicros();
      groupTurn = (groupTurn + 1) % Math.max(1, groups - 1);
      requests.ask(pickIn((context.ownGroup() + 1 + groupTurn) % groups), gaps);
    }
  }

  /** Whether a quorum has voted past it, and it is small and next in line. */
  private boolean isWorthCopies(Gap gap) {
    long view = gap.link().view();
    return view < currentView
        && Math.abs(view - chain.tip().cut().view()) <= RECENT_VIEWS
        && bytesOf(gap) < Peers.BULKY_BYTES;
  }

  private long bytesOf(Gap gap) {
    Wanted wanted = missingBlocks.get(gap);
    return wanted == null ? 0 : wanted.blocks().stream().mapToLong(Block.Id::payloadBytes).sum();
  }

  /**
   * Asks the leader for a cut that we would vote for now, if only later ones have come. Its relays
   * may be silent, and the leader sends it again only once notarizations have long stopped.
   */
  void askForProposal(long view) {
    if (chain.proposal(view) != null || context.microsSince(askedLeaderMicros) < RETRY_MICROS) {
      return;
    }
    for (long later = view + 1; later <= context.terms().reachOf(view); later++) {
      Cut held = chain.proposal(later);
      if (held != null) {
        askedLeaderMicros = context.nowMicros();
        long aboveHeight = Math.max(0, held.height() - (later - view) - 1);
        context
            .peers()
            .send(context.terms().leaderOf(view), new WantCuts(held.parent(), aboveHeight));
        return;
      }
    }
  }

  private List<Gap> find() {
    List<Gap> gaps = new ArrayList<>();
    for (Cut.Link link : chain.missingCuts()) {
      gaps.add(new Gap(link, false));
    }
    if (!missingBlocks.isEmpty()) {
      missingBlocks.clear();
      wantedBlocks = new HashSet<>();
    }
    for (Cut cut : chain.upcoming()) {
      if (blocks.isPromised(cut) || delivery.isArchived(cut.height())) {
        continue;
      }
      List<Block.Id> missing = new ArrayList<>(0);
      for (Block.Id id : cut.blocks()) {
        if (blocks.get(id) == null) {
          missing.add(id);
        }
      }
      if (missing.isEmpty() && cut.view() <= chain.tip().cut().view()) {
        // A replay would otherwise look up each waiting block at every tick.
        blocks.promise(cut);
      }
      boolean isOutOfReach =
          cut.view() > context.terms().reachOf(currentView)
              || (cut.view() > chain.tip().cut().view() && !blocks.hasRoomForProposals());
      if (missing.isEmpty() || isOutOfReach) {
        continue;
      }
      gaps.add(new Gap(cut.link(), true));
      missingBlocks.put(gaps.getLast(), new Wanted(cut.height(), missing));
      wantedBlocks.addAll(missing);
      if (wantedBlocks.size() >= BLOCKS_WANTED_MAX) {
        break;
      }
    }
    return gaps;
  }

  /** A member of a group who is believed to be up and fit, or else anyone. */
  private int pickIn(int group) {
    int peer = roster == null ? context.self() : context.peers().pick(roster.present(group));
    return peer != context.self() && context.peers().isLinked(peer)
        ? peer
        : context.peers().pickAny();
  }

  /** Attempts alternate between a neighbour, who is quick, and anyone. */
  private final class Requests implements Fetcher.Kind<Gap> {
    /**
     * Until a cut is notarized, only its leader is sure to hold its blocks. For a little longer the
     * present leader is the best guess, since a third of the others may just have gone silent.
     */
    @Override
    public List<Integer> servers(Gap gap, int attempt) {
      long view = gap.link().view();
      int leader = context.terms().leaderOf(Math.max(view, currentView));
      boolean isRecent =
          currentView - view <= RECENT_VIEWS
              || (chain.isLinkedUp() && view > chain.tip().cut().view());
      boolean isBestGuess = attempt == 1 && isRecent && leader != context.self();
      List<Integer> sponsors = bypass.sponsors();
      if (attempt > 0 && attempt <= sponsors.size() && view < currentView) {
        return List.of(sponsors.get(attempt - 1));
      } else if (attempt % 2 == 0) {
        return List.of(gap.isOfBlocks() ? nearby : pickIn(context.ownGroup()));
      } else if ((view >= currentView || isBestGuess) && context.peers().isLinked(leader)) {
        return List.of(leader);
      }
      // The roster is a leader's word, and may be a lie.
      return List.of(attempt % 4 == 1 ? any : context.peers().pickAny());
    }

    @Override
    public long timeoutMicros(Gap gap, int attempt) {
      long micros = attempt % 2 == 0 ? NEARBY_RETRY_MICROS : RETRY_MICROS;
      return attempt == 0
          ? GRACE_MICROS
          : micros + openBytes(gap) * Math.min(attempt * MICROS_PER_BYTE, MICROS_PER_BYTE_MAX);
    }

    /** The blocks of a cut that is not final are likely on their way already, over a thin link. */
    private long openBytes(Gap gap) {
      long bytes = bytesOf(gap);
      return bytes >= Peers.BULKY_BYTES && gap.link().view() > chain.tip().cut().view() ? bytes : 0;
    }

    @Override
    public void ask(int server, List<Gap> gaps) {
      List<Wanted> wanted = new ArrayList<>();
      for (Gap gap : gaps) {
        if (gap.isOfBlocks()) {
          wanted.add(missingBlocks.get(gap));
        } else {
          context.counters().count("cut_fetches");
          bypass.onMissed();
          context.peers().send(server, new WantCuts(gap.link(), chain.tip().height()));
        }
      }
      if (!wanted.isEmpty()) {
        context.counters().count("block_fetches");
        context.peers().send(server, new WantBlocks(wanted));
      }
    }
  }
}

package tollgate.consensus;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;

/**
 * The cuts that we know, without their blocks.
 *
 * <p>From oldest to newest, a cut is <i>delivered</i> to the application, <i>decided</i> (final,
 * and linked by hashes to the delivered ones) or <i>open</i>. To decide, we walk from a finalized
 * cut down its parents, so one certificate vouches for any length of history.
 */
final class Chain {
  /** How many decided cuts to fetch blocks for at once. */
  static final int LOOKAHEAD_CUTS = 64;

  /** A longer way to go is quicker by snapshot, and would take too much memory. */
  private static final int BACKLOG_CUTS_MAX = 12_000;

  private final Certificates certificates;
  private final NavigableMap<Long, Cut> decidedByView = new TreeMap<>();
  private final Deque<Cut> walk = new ArrayDeque<>();
  private final Map<Cut.Link, Cut> open = new LinkedHashMap<>();
  private final NavigableMap<Long, Cut> proposalsByView = new TreeMap<>();
  private Anchor delivered;
  private Anchor tip;

  /** Where the next walk starts. A newer finalization waits, or a slow fetch would never end. */
  private Cut.@Nullable Link goal;

  Chain(Certificates certificates, Anchor start) {
    this.certificates = certificates;
    delivered = start;
    tip = start;
  }

  Anchor delivered() {
    return delivered;
  }

  /** The newest decided cut. */
  Anchor tip() {
    return tip;
  }

  /** The view of the newest finalization. The tip may be short of it, or beyond. */
  long finalizedView() {
    return certificates.finalView();
  }

  int backlogCuts() {
    return decidedByView.size();
  }

  /** The undelivered decided cuts at or above a height, newest first. */
  List<Cut> decidedFrom(long height) {
    if (decidedByView.isEmpty()) {
      return List.of();
    }
    return decidedByView.descendingMap().values().stream()
        .takeWhile(cut -> cut.height() >= height)
        .toList();
  }

  /** Whether we know every cut up to the newest finalization. */
  boolean isLinkedUp() {
    return tip.cut().view() >= certificates.finalView();
  }

  boolean isTooFarBehind() {
    return !walk.isEmpty() && walk.getLast().height() - delivered.height() > BACKLOG_CUTS_MAX;
  }

  /** The first proposal that we saw for a view. */
  @Nullable Cut proposal(long view) {
    return proposalsByView.get(view);
  }

  /** An open cut, or the tip. */
  @Nullable Cut get(Cut.Link link) {
    return link.equals(tip.cut().link()) ? tip.cut() : open.get(link);
  }

  /** Any cut that has not been delivered. */
  @Nullable Cut find(Cut.Link link) {
    Cut decided = decidedByView.get(link.view());
    return decided != null && decided.link().equals(link) ? decided : get(link);
  }

  /** Whether a cut lies between the delivered one and the tip, and yet is not one of ours. */
  boolean excludes(Cut.Link cut) {
    return delivered.cut().view() <= cut.view()
        && cut.view() <= tip.cut().view()
        && !cut.equals(delivered.cut().link())
        && find(cut) == null;
  }

  /** Forgets the proposals from one view up to another, none of which can be notarized. */
  void dropProposals(long fromView, long untilView) {
    if (fromView < untilView) {
      Map<Long, Cut> dropped = proposalsByView.subMap(fromView, untilView);
      dropped.values().forEach(cut -> open.remove(cut.link()));
      dropped.clear();
    }
  }

  void addProposal(Cut cut) {
    if (cut.view() > tip.cut().view()) {
      proposalsByView.putIfAbsent(cut.view(), cut);
      add(cut);
    }
  }

  /** Keeps a cut that a certificate or another cut names. */
  void add(Cut cut) {
    if (cut.view() > tip.cut().view()) {
      open.putIfAbsent(cut.link(), cut);
    }
  }

  /** The open cuts from the tip up to one, oldest first, if we hold them all. */
  Optional<List<Cut>> pathTo(Cut newest) {
    List<Cut> path = new ArrayList<>();
    Cut cut = newest;
    while (cut != null && cut.view() > tip.cut().view()) {
      path.add(cut);
      cut = get(cut.parent());
    }
    Collections.reverse(path);
    return cut == null ? Optional.empty() : Optional.of(path);
  }

  /** Each lane's last sequence number at a cut, if we hold the way to it and the way is valid. */
  Optional<Sequences> sequencesAt(Cut cut) {
    Optional<List<Cut>> path = pathTo(cut);
    if (path.isEmpty()) {
      return Optional.empty();
    }
    List<Block.Id> blocks = new ArrayList<>();
    for (Cut each : path.get()) {
      blocks.addAll(each.blocks());
    }
    return tip.sequences().after(blocks);
  }

  /**
   * Decides as many cuts as the newest finalization and the cuts that we hold allow.
   *
   * @return false if that finalization does not descend from our tip
   */
  boolean decide() {
    for (Cut.Link next = nextOnWalk(); next != null; next = nextOnWalk()) {
      if (next.view() <= tip.cut().view()) {
        if (!next.equals(tip.cut().link())) {
          return false;
        }
        while (!walk.isEmpty()) {
          append(walk.removeFirst());
        }
      } else if (open.containsKey(next)) {
        if (open.get(next).height() <= tip.height()) {
          return false;
        }
        walk.addFirst(open.get(next));
      } else {
        break;
      }
    }
    return true;
  }

  /** Decides up to a cut that something else proves final, if we hold the whole way to it. */
  void decideUpTo(Hash finalCut) {
    Cut found = null;
    for (Cut cut : open.values()) {
      found = cut.hash().equals(finalCut) ? cut : found;
    }
    List<Cut> path = found == null ? List.of() : pathTo(found).orElse(List.of());
    if (!path.isEmpty() && path.getFirst().parent().equals(tip.cut().link())) {
      walk.clear();
      path.forEach(this::append);
    }
  }

  /** Decides a cut that follows the tip and is known to be final. */
  void append(Cut cut) {
    Invariant.check(cut.parent().equals(tip.cut().link()), "a final cut follows the one before");
    decidedByView.put(cut.view(), cut);
    moveTip(tip.then(cut));
  }

  @Nullable Cut nextToDeliver() {
    return decidedByView.isEmpty() ? null : decidedByView.firstEntry().getValue();
  }

  Anchor markDelivered() {
    delivered = delivered.then(decidedByView.pollFirstEntry().getValue());
    return delivered;
  }

  /** Carries on from a snapshot, which is older than the delivered cut after a repair of drift. */
  void restartFrom(Anchor anchor) {
    if (anchor.height() < delivered.height() || anchor.height() >= tip.height()) {
      decidedByView.clear();
      moveTip(anchor);
    }
    decidedByView.headMap(anchor.cut().view(), true).clear();
    walk.clear();
    delivered = anchor;
  }

  /** The cuts that we lack: first on the way to finality, then below what we might vote on. */
  List<Cut.Link> missingCuts() {
    Cut.Link next = nextOnWalk();
    if (next != null) {
      return isTooFarBehind() ? List.of() : List.of(next);
    }
    List<Cut.Link> missing = new ArrayList<>(0);
    Cut.Link notarized = certificates.newestNotarized();
    if (notarized != null) {
      addFirstMissing(notarized, missing);
    }
    Cut proposed = proposal(certificates.currentView());
    if (proposed != null
        && !proposed.parent().equals(notarized)
        && certificates.isNotarized(proposed.parent())) {
      addFirstMissing(proposed.parent(), missing);
    }
    return missing;
  }

  private void addFirstMissing(Cut.Link head, List<Cut.Link> missing) {
    Cut.Link link = head;
    for (Cut cut = open.get(link); cut != null; cut = open.get(link)) {
      link = cut.parent();
    }
    if (link.view() > tip.cut().view() && !missing.contains(link)) {
      missing.add(link);
    }
  }

  /** The cuts whose blocks are worth fetching now, oldest first. */
  List<Cut> upcoming() {
    List<Cut> cuts = new ArrayList<>();
    addUpTo(LOOKAHEAD_CUTS, decidedByView.values(), cuts);
    if (isLinkedUp() && cuts.size() < LOOKAHEAD_CUTS) {
      addUpTo(2 * LOOKAHEAD_CUTS, open.values(), cuts);
    }
    return cuts;
  }

  /** The cuts whose blocks we keep: the next decided ones, and all that are open. */
  List<Cut> undelivered() {
    List<Cut> cuts = new ArrayList<>();
    addUpTo(4 * LOOKAHEAD_CUTS, decidedByView.values(), cuts);
    cuts.addAll(open.values());
    return cuts;
  }

  private static void addUpTo(int size, Collection<Cut> from, List<Cut> to) {
    for (Iterator<Cut> rest = from.iterator(); rest.hasNext() && to.size() < size; ) {
      to.add(rest.next());
    }
  }

  private Cut.@Nullable Link nextOnWalk() {
    if (!walk.isEmpty()) {
      return walk.getFirst().parent();
    }
    if (goal == null || goal.view() <= tip.cut().view()) {
      goal = isLinkedUp() ? null : certificates.finalized();
    }
    return goal;
  }

  private void moveTip(Anchor anchor) {
    tip = anchor;
    open.remove(anchor.cut().link());
    proposalsByView.headMap(anchor.cut().view(), true).clear();
    if (walk.isEmpty()) {
      open.keySet().removeIf(link -> link.view() <= anchor.cut().view());
    }
  }
}

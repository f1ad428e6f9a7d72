package tollgate.consensus;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tollgate.consensus.Message.Nomination;
import tollgate.crypto.Ballot;
import tollgate.crypto.Committee;

/**
 * The arithmetic of views: a term is a run of views with one leader: the one whose turn it is, or a
 * stand-in that an {@link Election} has found.
 */
public final class Terms {
  /** How far past our own view we keep what peers say. */
  static final int NEAR_VIEWS = 64;

  /** How many terms ahead a leader gets ready, or says that it will not lead. */
  static final int NOTICE_TERMS = 2;

  private final int termViews;
  private final int aheadViews;
  private final int[] leaders;
  private final BitSet inOrder = new BitSet();
  private final NavigableMap<Long, Nomination> mandatesByTerm = new TreeMap<>();

  public Terms(Committee committee, Tuning tuning) {
    termViews = tuning.termViews();
    aheadViews = tuning.aheadViews();
    List<List<Integer>> regions =
        Groups.byRegion(committee).stream()
            .filter(
                region ->
                    !tuning
                        .remoteRegions()
                        .contains(committee.members().get(region.getFirst()).region()))
            .toList();
    leaders = LeaderOrder.spread(regions);
    Arrays.stream(leaders).forEach(inOrder::set);
  }

  public long termOf(long view) {
    return view / termViews;
  }

  public int leaderOf(long view) {
    Nomination mandate = mandateAt(view);
    return mandate == null ? scheduledFor(termOf(view)) : mandate.member();
  }

  @Nullable Nomination mandateAt(long view) {
    Nomination mandate = mandateFor(termOf(view));
    return mandate != null && mandate.view() <= view ? mandate : null;
  }

  /** Who leads a term to its end. */
  int leaderOfTerm(long term) {
    Nomination mandate = mandateFor(term);
    return mandate == null ? scheduledFor(term) : mandate.member();
  }

  int scheduledFor(long term) {
    return leaders[(int) (term % leaders.length)];
  }

  boolean mayLead(int member) {
    return inOrder.get(member);
  }

  @Nullable Nomination mandateFor(long term) {
    return mandatesByTerm.isEmpty() ? null : mandatesByTerm.get(term);
  }

  /** Takes a verified mandate. */
  void appoint(Nomination mandate) {
    mandatesByTerm.put(termOf(mandate.view()), mandate);
  }

  void forgetMandatesBelow(long term) {
    mandatesByTerm.headMap(term).clear();
  }

  /** Whether a member leads the term of a view, or one of those just ahead. */
  boolean leadsSoon(int member, long view) {
    long current = termOf(view);
    for (long term = current; term <= current + NOTICE_TERMS; term++) {
      if (leaderOfTerm(term) == member) {
        return true;
      }
    }
    return false;
  }

  /** How many terms it takes until a leader leads again. */
  int roundTerms() {
    return leaders.length;
  }

  long firstViewOf(long term) {
    return term * termViews;
  }

  boolean opensTerm(long view) {
    return view % termViews == 0;
  }

  /** The view that a certificate for this ballot leads to. A skip covers the rest of its term. */
  long viewAfter(Ballot ballot) {
    return ballot.kind() == Ballot.Kind.SKIP
        ? firstViewOf(termOf(ballot.number()) + 1)
        : ballot.number() + 1;
  }

  /** The last view in which a validator in the current view may vote. */
  long reachOf(long currentView) {
    return currentView + aheadViews;
  }

  /** Whether a view is behind the current one, a little ahead, or early in the next term. */
  boolean isNear(long view, long currentView) {
    return view <= currentView + NEAR_VIEWS
        || (termOf(view) == termOf(currentView) + 1 && view % termViews <= NEAR_VIEWS);
  }

  /** The fence, given the highest current view that a quorum has reported. */
  long fenceAfter(long currentView) {
    return currentView + 2L * aheadViews + 1;
  }

  /**
   * Whether a finalization passes a fence. Votes can run ahead from the start of a term that a skip
   * has opened, so the first views of a term do not count.
   */
  boolean passes(long finalView, long fence) {
    return finalView >= fence && finalView % termViews >= aheadViews;
  }
}

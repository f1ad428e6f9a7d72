package tollgate.consensus;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;

/**
 * Visits every state of four validators that run a cut once it is notarized, with their steps in
 * every order. The numbered rules are those of journal/running-early.md. Validators do not follow
 * them: this shows what they would keep, and what they would not.
 *
 * <p>Whatever has been sent can reach anyone at any later time, or never. A view has at most two
 * cuts, numbered {@code 2 * view} and one more, and cut 0 is the genesis. A set of cuts is a mask.
 * Leaders are apart from the voters. Time, blocks and progress are left out.
 */
final class EarlyRunModel {
  private static final int QUORUM = 3;
  private static final int NO_FENCE = -1;

  /** What may happen, and then what may be wrong with the rules. */
  enum Twist {
    /** One of the four signs every vote and report. */
    LYING_VOTER,
    /** So does an honest one that restarts, without the mark of rule 6. */
    LEADER_SIGNS_TWICE,
    LOST_DISK,
    /** Odd cuts are a stand-in's, and outrank the leader's in reports. */
    STAND_IN,
    FIRST_CUT_ENDS_EPOCH,

    RUNS_WHEN_PROPOSED,
    RESULT_LEAVES_BEFORE_SYNC,
    READS_SEE_EARLY_RUNS,
    REPORT_DOES_NOT_BIND,
    NOTHING_IS_CARRIED,
    TOO_FEW_REPORTS,
    VOID_REPORTS_COUNT,
    ENDING_RUNS_EARLY,
    NO_FENCE,
    FENCE_ONE_SHORT,
    NOMINATION_DOES_NOT_BIND
  }

  enum Finding {
    /** These two show that the model does not stand still. */
    RUN_IS_CARRIED,
    VOTE_PAST_FENCE,

    RUN_IS_DISCARDED,
    ENDING_IS_DISCARDED,
    /** History leaves out a cut that is final, has a receipt, or was read. */
    ANSWER_IS_UNDONE
  }

  /** Votes. A skip goes with its report: four bits a view hold the reported cut, plus one. */
  private record Said(int notarize, int finals, int reports, int nominations) {
    static final Said NOTHING = new Said(0, 0, 0, 0);

    Said and(Said more) {
      return new Said(
          notarize | more.notarize,
          finals | more.finals,
          reports | more.reports,
          nominations | more.nominations);
    }

    int reportAt(int view) {
      return (reports >> (4 * view) & 15) - 1;
    }
  }

  /**
   * @param forgotten what it sent before it lost its disk
   * @param results the cuts whose checkpoint it has signed early
   * @param unsynced the cut of a finalize vote that a restart would lose, or 0
   */
  private record Voter(Said log, Said forgotten, int view, int results, int unsynced, int fence) {
    Voter says(int inView, Said more) {
      return new Voter(log.and(more), forgotten, inView, results, 0, NO_FENCE);
    }

    Voter with(int moreResults, int nowUnsynced) {
      return new Voter(log, forgotten, view, results | moreResults, nowUnsynced, fence);
    }
  }

  /** Four bits of {@code parents} hold each signed cut's parent. */
  private record State(List<Voter> voters, int signed, long parents, int run, boolean hasLostDisk) {
    int parentOf(int cut) {
      return (int) (parents >> (4 * cut) & 15);
    }

    boolean descends(int cut, int from) {
      return cut == from || (cut > from && descends(parentOf(cut), from));
    }

    State with(int index, Voter voter, int moreRun) {
      List<Voter> changed = new ArrayList<>(voters);
      changed.set(index, voter);
      // Voters are alike, so their order makes no other state.
      changed.sort(Comparator.comparingInt(Voter::hashCode));
      return new State(
          changed, signed, parents, run | moreRun, hasLostDisk || voter.fence != NO_FENCE);
    }
  }

  private final int views;
  private final int termViews;
  private final Set<Twist> twists = EnumSet.noneOf(Twist.class);
  private final int liars;
  private final Set<State> seen = new HashSet<>();
  private final Set<Finding> findings = EnumSet.noneOf(Finding.class);

  /** Votes may run ahead by a view less than a term. One more term opens after these views. */
  EarlyRunModel(int views, int termViews, List<Twist> twists) {
    this.views = views;
    this.termViews = termViews;
    this.twists.addAll(twists);
    liars = has(Twist.LYING_VOTER) ? 1 : 0;
  }

  /** Visits every state, unless it meets one of these first. */
  Set<Finding> explore(Finding... enough) {
    Voter fresh = new Voter(Said.NOTHING, Said.NOTHING, 1, 0, 0, NO_FENCE);
    Deque<State> open = new ArrayDeque<>();
    open.add(new State(Collections.nCopies(4 - liars, fresh), 1, 0, 0, false));
    while (!open.isEmpty() && Collections.disjoint(findings, List.of(enough))) {
      Consumer<State> visit =
          next -> {
            if (seen.add(next)) {
              open.add(next);
            }
          };
      new Moment(open.remove(), visit).step();
    }
    return findings;
  }

  int states() {
    return seen.size();
  }

  private boolean has(Twist twist) {
    return twists.contains(twist);
  }

  private int firstViewOfTerm(int view) {
    return view - (view - 1) % termViews;
  }

  private int rankOf(int cut) {
    return has(Twist.STAND_IN) && cut > 0
        ? 16 * (2 * firstViewOfTerm(cut / 2) + cut % 2) + cut
        : cut;
  }

  private static boolean holds(int set, int member) {
    return (set >> member & 1) != 0;
  }

  private static int cutsOf(int view) {
    return 3 << (2 * view);
  }

  /** A state, the certificates that can be made in it, and the steps that lead on. */
  private final class Moment {
    final State state;
    final Consumer<State> next;
    final int notarized;
    final int finalized;

    Moment(State state, Consumer<State> next) {
      this.state = state;
      this.next = next;
      notarized = 1 | cuts(cut -> hasQuorum(it -> it.log.notarize | it.forgotten.notarize, cut));
      finalized =
          1
              | cuts(
                  cut ->
                      hasQuorum(it -> it.log.finals | it.forgotten.finals, cut)
                          || hasQuorum(Voter::results, cut));
    }

    void step() {
      judge();
      for (int view = 1; view <= views; view++) {
        propose(view);
      }
      for (int i = 0; i < state.voters.size(); i++) {
        Voter voter = state.voters.get(i);
        if (voter.unsynced != 0) {
          syncOrRestart(i, voter);
          continue;
        }
        for (int view = voter.view; view <= views; view++) {
          if (canReach(view) && isPastFence(voter, view)) {
            act(i, voter, view);
          }
        }
        if (has(Twist.LOST_DISK) && !state.hasLostDisk) {
          loseDisk(i, voter);
        }
      }
    }

    void judge() {
      int bases = basesAfterSkip(views + 1);
      int abandoned =
          cuts(
              cut ->
                  cuts(
                          later ->
                              !state.descends(later, cut)
                                  && (holds(bases, later)
                                      || (holds(notarized, later) && later / 2 >= cut / 2)))
                      != 0);
      int answered = finalized | (has(Twist.READS_SEE_EARLY_RUNS) ? state.run : 0);
      int endings = has(Twist.FIRST_CUT_ENDS_EPOCH) ? cutsOf(1) : 0;
      note(Finding.ANSWER_IS_UNDONE, abandoned & answered);
      note(Finding.RUN_IS_DISCARDED, abandoned & state.run);
      note(Finding.ENDING_IS_DISCARDED, abandoned & state.run & endings);
      note(
          Finding.RUN_IS_CARRIED,
          bases == 0 ? 0 : state.run & ~abandoned & cuts(cut -> cut > 0 && isSkipped(cut / 2)));
    }

    void note(Finding finding, int cuts) {
      if (cuts != 0) {
        findings.add(finding);
      }
    }

    void propose(int view) {
      int first = firstViewOfTerm(view);
      boolean hasMandate = has(Twist.STAND_IN) && hasQuorum(it -> it.log.nominations, first);
      int sides = has(Twist.LEADER_SIGNS_TWICE) || hasMandate ? 2 : 1;
      int parents = (termViews > 1 ? state.signed : notarized) & cutsOf(view - 1);
      parents |= view == first ? basesAfterSkip(view) : 0;
      for (int cut = 2 * view; cut < 2 * view + sides; cut++) {
        for (int parent = 0; parent < cut && !holds(state.signed, cut); parent++) {
          boolean isOwn = view == first || parent == cut - 2 || has(Twist.LEADER_SIGNS_TWICE);
          if (holds(parents, parent) && isOwn) {
            long links = state.parents | (long) parent << (4 * cut);
            next.accept(
                new State(
                    state.voters, state.signed | 1 << cut, links, state.run, state.hasLostDisk));
          }
        }
      }
    }

    void act(int i, Voter voter, int view) {
      for (int cut = 2 * view; cut < 2 * (view + termViews); cut++) {
        if (mayNotarize(voter, view, cut)) {
          Voter voted = voter.says(view, new Said(1 << cut, 0, 0, 0));
          next.accept(state.with(i, voted, has(Twist.RUNS_WHEN_PROPOSED) ? 1 << cut : 0));
          note(Finding.VOTE_PAST_FENCE, voter.fence == NO_FENCE ? 0 : 1 << cut);
        }
      }
      for (int cut = 2 * view; cut < 2 * view + 2; cut++) {
        if (holds(notarized, cut) && !isBoundBySkip(voter, view)) {
          int run = mayRun(cut) ? 1 << cut : 0;
          next.accept(
              state.with(i, voter.with(has(Twist.RESULT_LEAVES_BEFORE_SYNC) ? run : 0, cut), run));
        }
      }
      if (voter.log.reportAt(view) < 0) {
        // The least that rule 4 allows: it may know of no final cut.
        int highest = 31 - Integer.numberOfLeadingZeros(voter.log.notarize | 1);
        next.accept(
            state.with(i, voter.says(view, new Said(0, 0, (highest + 1) << (4 * view), 0)), 0));
      }
      boolean isFree =
          (voter.log.notarize & cutsOf(view)) == 0 || has(Twist.NOMINATION_DOES_NOT_BIND);
      if (has(Twist.STAND_IN) && view == firstViewOfTerm(view) && isFree) {
        next.accept(state.with(i, voter.says(view, new Said(0, 0, 0, 1 << view)), 0));
      }
    }

    /** Rule 2. Any other vote has no effect before its sync, so a restart only leaves it uncast. */
    void syncOrRestart(int i, Voter voter) {
      int cut = voter.unsynced;
      Voter synced = voter.says(cut / 2 + 1, new Said(0, 1 << cut, 0, 0));
      next.accept(state.with(i, synced.with(mayRun(cut) ? 1 << cut : 0, 0), 0));
      next.accept(state.with(i, voter.with(0, 0), 0));
    }

    /** Its peers answer at once, which gives the lowest fence. */
    void loseDisk(int i, Voter voter) {
      List<Voter> peers = new ArrayList<>(state.voters);
      peers.remove(i);
      int current = peers.stream().mapToInt(Voter::view).max().orElseThrow();
      int fence = current + 2 * (termViews - 1) + (has(Twist.FENCE_ONE_SHORT) ? 0 : 1);
      next.accept(
          state.with(i, new Voter(Said.NOTHING, voter.log, current, voter.results, 0, fence), 0));
    }

    boolean isPastFence(Voter voter, int view) {
      return voter.fence == NO_FENCE || has(Twist.NO_FENCE) || isAnyFinal(voter.fence, view);
    }

    boolean mayNotarize(Voter voter, int view, int cut) {
      boolean hasNominated = holds(voter.log.nominations, firstViewOfTerm(cut / 2));
      int parent = state.parentOf(cut);
      boolean followsOwnVote = parent / 2 == cut / 2 - 1 && holds(voter.log.notarize, parent);
      return holds(state.signed, cut)
          && (voter.log.notarize & cutsOf(cut / 2)) == 0
          && (!isBoundBySkip(voter, cut / 2) || has(Twist.REPORT_DOES_NOT_BIND))
          && (!hasNominated || cut % 2 == 1 || has(Twist.NOMINATION_DOES_NOT_BIND))
          && (followsOwnVote || (cut / 2 == view && holds(basesOf(view), parent)));
    }

    /** Rule 7. */
    boolean mayRun(int cut) {
      return !has(Twist.FIRST_CUT_ENDS_EPOCH)
          || has(Twist.ENDING_RUNS_EARLY)
          || (cuts(it -> state.descends(cut, it)) & cutsOf(1) & ~finalized) == 0;
    }

    int basesOf(int view) {
      return (notarized & cutsOf(view - 1))
          | (view == firstViewOfTerm(view) ? basesAfterSkip(view) : 0);
    }

    /** Rule 5: the cuts on which a term may begin after a skip. */
    int basesAfterSkip(int view) {
      int bases = 0;
      for (int skipped = Math.max(1, view - termViews); skipped < view; skipped++) {
        int from = has(Twist.VOID_REPORTS_COUNT) ? view - termViews : skipped;
        if (hasSkipCertificate(skipped)) {
          bases |=
              cuts(
                  cut ->
                      cut / 2 < view
                          && isAnchored(cut, view)
                          && (has(Twist.NOTHING_IS_CARRIED)
                              ? holds(notarized, cut)
                              : extendsReports(cut, from, view)));
        }
      }
      return bases;
    }

    /** Whether it extends the highest of some quorum of reports. A liar reports what suits. */
    boolean extendsReports(int cut, int fromView, int untilView) {
      int needed = QUORUM - liars - (has(Twist.TOO_FEW_REPORTS) ? 1 : 0);
      int[] reported =
          state.voters.stream().mapToInt(it -> reportsOf(it, fromView, untilView)).toArray();
      return 0
          != cuts(
              highest -> {
                int atMost = 0;
                boolean isNamed = liars > 0;
                for (int cuts : reported) {
                  atMost += (cuts & cuts(it -> rankOf(it) <= rankOf(highest))) == 0 ? 0 : 1;
                  isNamed |= holds(cuts, highest);
                }
                return atMost >= needed && isNamed && state.descends(cut, highest);
              });
    }

    int reportsOf(Voter voter, int fromView, int untilView) {
      int cuts = 0;
      for (int view = fromView; view < untilView; view++) {
        cuts |=
            (1 << (voter.log.reportAt(view) + 1) | 1 << (voter.forgotten.reportAt(view) + 1)) >> 1;
      }
      return cuts;
    }

    /** Whether it has a notarized ancestor, with skips from there to the view. */
    boolean isAnchored(int cut, int view) {
      if (!holds(notarized, cut)) {
        return isAnchored(state.parentOf(cut), view);
      }
      return cut / 2 + 1 == view || (isSkipped(view - 1) && isAnchored(cut, view - 1));
    }

    /** A finalization at or above a skipped view makes the skip, and its report, void. */
    boolean isBoundBySkip(Voter voter, int view) {
      for (int skipped = firstViewOfTerm(view); skipped <= view; skipped++) {
        if (voter.log.reportAt(skipped) >= 0 && !isAnyFinal(skipped, view)) {
          return true;
        }
      }
      return false;
    }

    boolean isAnyFinal(int fromView, int untilView) {
      return (finalized & ((1 << (2 * untilView)) - 1)) >> (2 * fromView) != 0;
    }

    boolean canReach(int view) {
      return (notarized & cutsOf(view - 1)) != 0
          || (view == firstViewOfTerm(view) && isSkipped(view - 1));
    }

    boolean isSkipped(int view) {
      return hasSkipCertificate(view) || (view > firstViewOfTerm(view) && isSkipped(view - 1));
    }

    boolean hasSkipCertificate(int view) {
      return hasQuorum(it -> reportsOf(it, view, view + 1) == 0 ? 0 : 1, 0);
    }

    boolean hasQuorum(ToIntFunction<Voter> setOf, int member) {
      int votes = liars;
      for (Voter voter : state.voters) {
        votes += holds(setOf.applyAsInt(voter), member) ? 1 : 0;
      }
      return votes >= QUORUM;
    }

    /** The signed cuts that pass a test. */
    int cuts(IntPredicate test) {
      int passed = 0;
      for (int cut = 0; cut < 2 * views + 2; cut++) {
        passed |= holds(state.signed, cut) && test.test(cut) ? 1 << cut : 0;
      }
      return passed;
    }
  }
}

package tollgate.consensus;

import java.util.Arrays;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tollgate.consensus.Message.Nomination;
import tollgate.crypto.Ballot;
import tollgate.crypto.Votes;

/**
 * Finds a <i>stand-in</i> for a term whose leader is away or has declined it, so that leaders who
 * are out together cost one timeout, and those who are known to be out cost none.
 *
 * <p>Each validator nominates one member for such a term: the first of its candidates that answers
 * the roll call. They are a few drawn for the term, and ahead of those the leaders before and after
 * it, if the one before ends well. A quorum of nominations is a <i>mandate</i>, which goes with
 * each of the stand-in's cuts. Once a term has begun, the leader whose turn it is may give a
 * mandate for the rest of it alone, which gains a liar nothing that it does not have.
 *
 * <p>This cannot bear on safety. It changes only whose signature a cut needs, and the voting rules
 * hold whoever proposes: a validator votes for one cut in a view, and views and skips advance as
 * ever. A nomination binds its signer to nothing, so it is not logged. Nor can it stop progress:
 * every quorum holds honest members, who nominate no one against a leader that answers in time, and
 * a term with no mandate, or with two, is skipped by the usual timeouts.
 */
final class Election {
  /** In {@link Patience delays}: for the slowest to nominate, and for the mandate to come back. */
  private static final double WAIT = 2;

  private record Choice(int member, long atMicros) {}

  private final Context context;
  private final Terms terms;
  private final Patience patience;
  private final RollCall rollCall;
  private final LongConsumer onElected;
  private final NavigableMap<Long, Choice> choicesByTerm = new TreeMap<>();
  private final NavigableMap<Long, Tally> ownTalliesByTerm = new TreeMap<>();
  private long term;

  Election(Context context, Patience patience, RollCall rollCall, LongConsumer onElected) {
    this.context = context;
    this.terms = context.terms();
    this.patience = patience;
    this.rollCall = rollCall;
    this.onElected = onElected;
  }

  /**
   * Nominations take as long as the skip votes beside them, so after a skip the wait starts anew.
   */
  void onTerm(long begun, boolean followsSkip) {
    term = begun;
    if (followsSkip) {
      choicesByTerm.computeIfPresent(term, (_, it) -> new Choice(it.member, context.nowMicros()));
    }
    choicesByTerm.headMap(term).clear();
    ownTalliesByTerm.headMap(term).clear();
    terms.forgetMandatesBelow(term - 1);
  }

  /** Who leads a term, or will if our nomination succeeds. */
  int favouriteFor(long any) {
    Choice choice = choicesByTerm.get(any);
    return choice != null && terms.mandateFor(any) == null
        ? choice.member
        : terms.leaderOfTerm(any);
  }

  /** Asks those who could stand in for a term whether they are up. */
  void callCandidates(long vacant) {
    if (isOpen(vacant)) {
      var _ = firstNotAway(drawnFor(vacant));
    }
  }

  /**
   * Nominates someone for a term that needs a stand-in, once it is known whom. An epoch's first
   * leader is often only a moment late, so its term gets none but by a {@link Legacy}.
   *
   * @param isPlanned whether the term before is ending, or has ended, with no fault
   * @return whether a mandate may still come
   */
  boolean fill(long vacant, boolean isPlanned, LongPredicate hasDeclined) {
    Choice choice = choicesByTerm.get(vacant);
    if ((vacant == 0 && choice == null) || !isOpen(vacant)) {
      return false;
    }
    if (choice != null) {
      return !patience.hasPassed(WAIT, choice.atMicros);
    }
    IntStream neighbours = isPlanned ? neighboursOf(vacant, hasDeclined) : IntStream.empty();
    OptionalInt first = firstNotAway(IntStream.concat(neighbours, drawnFor(vacant)));
    if (first.isPresent() && rollCall.hasAnswered(first.getAsInt())) {
      nominate(vacant, first.getAsInt());
    }
    return first.isPresent();
  }

  void nominate(long vacant, int member) {
    choicesByTerm.put(vacant, new Choice(member, context.nowMicros()));
    Nomination own = sign(terms.firstViewOf(vacant), member);
    context.peers().send(member, own);
    onNomination(context.self(), own);
  }

  /**
   * Gives the rest of our term to another, once it is known whom. Says whether that may work. A
   * stand-in has nothing to give, and serves on, since a skip would cost more.
   */
  boolean handOver(long fromView, IntPredicate isWellPlaced) {
    if (!isOpen(term)) {
      return terms.mandateFor(term) != null;
    }
    IntStream candidates =
        IntStream.concat(IntStream.of(terms.leaderOfTerm(term + 1)), drawnFor(term));
    OptionalInt first =
        firstNotAway(candidates.filter(it -> it != context.self()).filter(isWellPlaced));
    if (first.isPresent() && rollCall.hasAnswered(first.getAsInt())) {
      announce(sign(fromView, first.getAsInt()));
    }
    return first.isPresent();
  }

  /** Takes a member's nomination of us, or anyone's mandate. */
  void onNomination(int sender, Nomination nomination) {
    long vacant = terms.termOf(nomination.view());
    Votes votes = nomination.votes();
    if (vacant < term - 1 || terms.mandateFor(vacant) != null) {
      return;
    }
    boolean isNear = vacant <= term + Terms.NOTICE_TERMS;
    boolean isMandate =
        terms.opensTerm(nomination.view())
            ? votes.count() >= context.committee().quorum()
            : isNear && votes.voters().get(terms.scheduledFor(vacant));
    if (isMandate && terms.mayLead(nomination.member())) {
      if (context.committee().verifies(votes)) {
        appoint(nomination);
      } else {
        context.peers().blame(sender, "a mandate that does not verify");
      }
    } else if (isNear
        && terms.opensTerm(nomination.view())
        && nomination.member() == context.self()
        && votes.count() == 1
        && votes.voters().get(sender)) {
      Tally tally =
          ownTalliesByTerm.computeIfAbsent(
              vacant, _ -> new Tally(context, votes.ballot(), () -> {}));
      tally.add(sender, votes);
      tally
          .certificate()
          .ifPresent(
              all -> announce(Nomination.of(nomination.view(), context.self(), all.votes())));
    }
  }

  private void announce(Nomination mandate) {
    context.counters().count("mandates_sent");
    appoint(mandate);
    // In a later turn, so that our first cut leaves first.
    context.loop().after(0, () -> context.peers().sendToAll(mandate));
  }

  private void appoint(Nomination mandate) {
    terms.appoint(mandate);
    // A leader's own word must buy it no time, and undo no verdict on it.
    if (terms.opensTerm(mandate.view())) {
      onElected.accept(terms.termOf(mandate.view()));
    }
  }

  private Nomination sign(long view, int member) {
    Ballot ballot = Nomination.ballot(view, member);
    var signature = context.signer().vote(ballot.statement(context.committee().domain()));
    return Nomination.of(view, member, Votes.single(ballot, context.self(), signature));
  }

  /** A peer of release 0.5.0 could not follow a stand-in. */
  private boolean isOpen(long vacant) {
    return terms.mandateFor(vacant) == null && context.peers().canAllFollowStandIns();
  }

  /** Calls all at once: with one region out and another unwilling, most cannot stand in. */
  private OptionalInt firstNotAway(IntStream candidates) {
    int[] all = candidates.toArray();
    Arrays.stream(all).forEach(rollCall::call);
    return Arrays.stream(all).filter(rollCall::mayStandIn).findFirst();
  }

  /**
   * The leaders on either side, who are ready to lead. Neither may have been replaced, so that no
   * one gains more than two terms by its place in the order.
   */
  private IntStream neighboursOf(long vacant, LongPredicate hasDeclined) {
    return LongStream.of(vacant - 1, vacant + 1)
        .filter(it -> terms.mandateFor(it) == null && !hasDeclined.test(it))
        .mapToInt(terms::scheduledFor)
        .filter(it -> it != terms.scheduledFor(vacant));
  }

  /** Mostly the aggregators of the term before, who are the first to know that it is skipped. */
  private IntStream drawnFor(long vacant) {
    return Aggregators.drawn(vacant - 1, context.committee().size())
        .limit(8L * Aggregators.COUNT)
        .filter(terms::mayLead)
        .filter(
            it ->
                it != terms.leaderOfTerm(Math.max(0, vacant - 1))
                    && it != terms.scheduledFor(vacant))
        .distinct()
        .limit(2L * Aggregators.COUNT);
  }
}

package tollgate.consensus;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.LongStream;
import tollgate.consensus.Message.Presence;
import tollgate.crypto.Ballot;
import tollgate.crypto.Votes;

/**
 * Who is up, learned without heartbeats: every voter writes to its relays in every view, and they
 * tell the leader. Certificates would not do, as they hold only the fastest two-thirds. Nor would
 * other messages: a validator that is catching up sends many, and is no use as a relay.
 *
 * <p>One that is not {@link Fitness fit} tells the leader so, and is <i>excused</i>: it may vote,
 * but has a duty only if its group has too few others.
 */
final class Attendance {
  private static final long WAIT_MICROS = 40_000;
  private static final int REPORT_LIFE_VIEWS = 2;
  private static final int GROUP_LIFE_VIEWS = 12;

  private static final long EXCUSE_MICROS = 1_000_000;
  private static final long EXCUSE_AGAIN_MICROS = 300_000;

  /** Fewer would do each duty too often. */
  private static final int CANDIDATES_MIN = 2;

  private final Context context;
  private final Certificates certificates;
  private final long[] votedMicros;
  private final long[] heardViews;
  private final long[] reportViews;
  private final long[] excusedMicros;
  private long askedToBeExcusedMicros = Peers.LONG_AGO;

  Attendance(Context context, Certificates certificates) {
    this.context = context;
    this.certificates = certificates;
    votedMicros = new long[context.committee().size()];
    heardViews = new long[context.committee().size()];
    reportViews = new long[context.groups().count()];
    Arrays.fill(votedMicros, Peers.LONG_AGO);
    Arrays.fill(heardViews, Peers.LONG_AGO);
    Arrays.fill(reportViews, Peers.LONG_AGO);
    excusedMicros = votedMicros.clone();
  }

  void excuse(int member) {
    excusedMicros[member] = context.nowMicros();
  }

  void askToBeExcused() {
    if (context.microsSince(askedToBeExcusedMicros) > EXCUSE_AGAIN_MICROS) {
      askedToBeExcusedMicros = context.nowMicros();
      excuse(context.self());
      long term = context.terms().termOf(certificates.currentView());
      int[] leaders = {context.terms().leaderOfTerm(term), context.terms().leaderOfTerm(term + 1)};
      context.peers().send(leaders, new Message.Excuse());
    }
  }

  /** Notes a member that keeps up with the views. */
  void onVote(int sender, Votes votes) {
    if (votes.voters().get(sender)
        && votes.ballot().kind() != Ballot.Kind.CHECKPOINT
        && votes.ballot().number() >= certificates.currentView() - REPORT_LIFE_VIEWS) {
      votedMicros[sender] = context.nowMicros();
    }
  }

  /** Called on a voter that relays finalize votes, as those begin to arrive. */
  void reportSoon() {
    long sinceMicros = context.nowMicros() - WAIT_MICROS;
    context.loop().after(WAIT_MICROS, () -> report(nearbyVotersSince(sinceMicros)));
  }

  void onReport(int sender, BitSet heard) {
    int group = context.groups().of(sender);
    reportViews[group] = certificates.currentView();
    context.groups().within(group, heard).stream().forEach(i -> heardViews[i] = reportViews[group]);
  }

  /**
   * Takes the certificate that has moved the view on. A term often fails, or stalls, because many
   * have gone silent, whose links still look sound. Those who ended that are known to be up.
   */
  void onView(Votes votes, boolean wasStalled) {
    if (!wasStalled && votes.ballot().kind() != Ballot.Kind.SKIP) {
      return;
    }
    for (int group = 0; group < reportViews.length; group++) {
      BitSet voters = context.groups().within(group, votes.voters());
      if (voters.cardinality() >= CANDIDATES_MIN) {
        context.groups().members(group).stream().forEach(it -> heardViews[it] = Peers.LONG_AGO);
      }
    }
    onHeard(votes.voters());
  }

  /** Takes members of any group who are known to be up. */
  void onHeard(BitSet members) {
    for (int group = 0; group < reportViews.length; group++) {
      BitSet heard = context.groups().within(group, members);
      if (!heard.isEmpty()) {
        onReport(heard.nextSetBit(0), heard);
      }
    }
  }

  /** Without fresh word from a group, all of it that is linked counts. */
  BitSet present() {
    BitSet present = new BitSet();
    for (int member = 0; member < heardViews.length && context.usesRelays(); member++) {
      long reportView = reportViews[context.groups().of(member)];
      boolean isHeard =
          heardViews[member] >= reportView - REPORT_LIFE_VIEWS
              || certificates.currentView() - reportView > GROUP_LIFE_VIEWS;
      if (!context.peers().isLinked(member)) {
        // Once it is linked, it has time to say whether it is fit.
        excuse(member);
      } else if (isHeard) {
        present.set(member);
      }
    }
    for (int group = 0; group < reportViews.length; group++) {
      BitSet heard = context.groups().within(group, present);
      int[] excused = heard.stream().filter(this::isExcused).toArray();
      if (heard.cardinality() - excused.length >= CANDIDATES_MIN) {
        Arrays.stream(excused).forEach(present::clear);
      }
    }
    return present;
  }

  private boolean isExcused(int member) {
    return context.microsSince(excusedMicros[member]) < EXCUSE_MICROS;
  }

  private BitSet nearbyVotersSince(long momentMicros) {
    BitSet voters = new BitSet();
    context.groups().members(context.ownGroup()).stream()
        .filter(member -> member == context.self() || votedMicros[member] >= momentMicros)
        .forEach(voters::set);
    return voters;
  }

  /** Near the end of a term, its next leader is told too. */
  private void report(BitSet heard) {
    long view = certificates.currentView();
    int[] leaders =
        LongStream.of(view, view + GROUP_LIFE_VIEWS)
            .mapToInt(context.terms()::leaderOf)
            .distinct()
            .toArray();
    onReport(context.self(), heard);
    context.peers().send(leaders, new Presence(heard));
  }
}

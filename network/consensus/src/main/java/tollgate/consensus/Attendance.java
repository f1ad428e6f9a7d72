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
 */
final class Attendance {
  private static final long WAIT_MICROS = 40_000;
  private static final int REPORT_LIFE_VIEWS = 2;
  private static final int GROUP_LIFE_VIEWS = 12;

  private final Context context;
  private final Certificates certificates;
  private final long[] votedMicros;
  private final long[] heardViews;
  private final long[] reportViews;

  Attendance(Context context, Certificates certificates) {
    this.context = context;
    this.certificates = certificates;
    votedMicros = new long[context.committee().size()];
    heardViews = new long[context.committee().size()];
    reportViews = new long[context.groups().count()];
    Arrays.fill(votedMicros, Peers.LONG_AGO);
    Arrays.fill(heardViews, Peers.LONG_AGO);
    Arrays.fill(reportViews, Peers.LONG_AGO);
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
   * A term often fails because many have gone silent, whose links still look sound. Those who voted
   * to skip it are known to be up.
   */
  void onSkip(BitSet voters) {
    voters.stream()
        .forEach(
            voter -> {
              reportViews[context.groups().of(voter)] = certificates.currentView();
              heardViews[voter] = certificates.currentView();
            });
  }

  /** Without fresh word from a group, all of it that is linked counts. */
  BitSet present() {
    BitSet present = new BitSet();
    for (int member = 0; member < heardViews.length && context.usesRelays(); member++) {
      long reportView = reportViews[context.groups().of(member)];
      boolean isHeard =
          heardViews[member] >= reportView - REPORT_LIFE_VIEWS
              || certificates.currentView() - reportView > GROUP_LIFE_VIEWS;
      present.set(member, isHeard && context.peers().isLinked(member));
    }
    return present;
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

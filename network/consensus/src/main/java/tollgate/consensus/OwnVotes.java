package tollgate.consensus;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tollgate.consensus.Message.Appeal;
import tollgate.consensus.Message.Vote;
import tollgate.consensus.Roster.Duty;
import tollgate.crypto.Ballot;
import tollgate.crypto.Votes;

/**
 * Signs and sends our votes, and sees them through: first to our relays, then to the {@link
 * Stewards} if no certificate overtakes them in time, and at last to everyone.
 */
final class OwnVotes {
  private static final long PATIENCE_MICROS = 500_000;

  /** Appeals to everyone come seldom enough that each validator hears at most 100 a second. */
  private static final long WIDE_MICROS_PER_MEMBER = 10_000;

  private static final int APPEAL_VOTES_MAX = 32;

  private record Sent(Votes vote, long atMicros) {}

  private final Context context;
  private final Certificates certificates;
  private final Relay relay;
  private final Clocks clocks;
  private final Map<Ballot, Sent> open = new LinkedHashMap<>();
  private final Map<Ballot.Kind, Long> certifiedMicros = new EnumMap<>(Ballot.Kind.class);
  private long appealedMicros = Peers.LONG_AGO;
  private long appealedWidelyMicros = Peers.LONG_AGO;

  OwnVotes(Context context, Certificates certificates, Relay relay, Clocks clocks) {
    this.context = context;
    this.certificates = certificates;
    this.relay = relay;
    this.clocks = clocks;
  }

  Votes sign(Ballot ballot) {
    return Votes.single(
        ballot,
        context.self(),
        context.signer().vote(ballot.statement(context.committee().domain())));
  }

  /** Sends a vote that is on our disk, or that needs not be. */
  void send(Votes vote) {
    Ballot ballot = vote.ballot();
    if (!certificates.isOpen(ballot)) {
      return;
    }
    open.put(ballot, new Sent(vote, context.nowMicros()));
    Roster roster = relay.rosterOf(ballot);
    if (ballot.kind() == Ballot.Kind.SKIP) {
      appeal();
    } else if (roster != null) {
      Duty duty = Duty.toRelay(ballot.kind());
      context.peers().send(roster.onDuty(context.ownGroup(), duty), new Vote(vote));
    } else if (!context.usesRelays()) {
      context.peers().sendToAll(new Vote(vote));
    }
    relay.onVotes(context.self(), vote);
  }

  void onCertificate(Ballot certified) {
    certifiedMicros.put(certified.kind(), context.nowMicros());
    Sent sent = open.get(certified);
    if (sent != null) {
      context.counters().time(stageOf(certified), context.microsSince(sent.atMicros));
    }
    open.keySet().removeIf(ballot -> !certificates.isOpen(ballot));
  }

  void onTick() {
    long patienceMicros = context.forCommittee(context.pace().stretch(PATIENCE_MICROS));
    if (context.microsSince(appealedMicros) > patienceMicros && stuckMicros() > patienceMicros) {
      appeal();
    }
  }

  /**
   * While certificates keep coming, the network is only slow, and appeals would slow it further.
   */
  private long stuckMicros() {
    long longest = 0;
    for (Sent sent : open.values()) {
      long lastMicros = certifiedMicros.getOrDefault(sent.vote.ballot().kind(), Peers.LONG_AGO);
      longest = Math.max(longest, context.microsSince(Math.max(sent.atMicros, lastMicros)));
    }
    return longest;
  }

  /**
   * Sends the oldest and the newest, since validators that lag by different amounts share those.
   */
  private void appeal() {
    appealedMicros = context.nowMicros();
    List<Votes> votes = new ArrayList<>(open.values().stream().map(Sent::vote).toList());
    if (votes.size() > APPEAL_VOTES_MAX) {
      votes.subList(APPEAL_VOTES_MAX / 2, votes.size() - APPEAL_VOTES_MAX / 2).clear();
    }
    Appeal appeal = new Appeal(certificates.frontier(), votes, clocks.ownMs());
    if (context.usesRelays() && !haveStewardsFailed()) {
      context.counters().count("appeals");
      int size = context.committee().size();
      context.peers().send(Stewards.of(context.terms(), size, certificates.currentView()), appeal);
    } else {
      appealedWidelyMicros = appealedMicros;
      context.counters().count("appeals_to_all");
      context.peers().sendToAll(appeal);
    }
  }

  private boolean haveStewardsFailed() {
    long gapMicros = WIDE_MICROS_PER_MEMBER * context.committee().size();
    return stuckMicros() > gapMicros / 2 && context.microsSince(appealedWidelyMicros) > gapMicros;
  }

  private static String stageOf(Ballot ballot) {
    return switch (ballot.kind()) {
      case NOTARIZE -> "vote_to_notarization";
      case FINALIZE -> "vote_to_finalization";
      case SKIP -> "vote_to_skip";
      case CHECKPOINT -> "vote_to_checkpoint";
    };
  }
}

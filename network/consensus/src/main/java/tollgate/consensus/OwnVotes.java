package tollgate.consensus;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import tollgate.consensus.Message.Appeal;
import tollgate.consensus.Message.Vote;
import tollgate.consensus.Roster.Duty;
import tollgate.crypto.Ballot;
import tollgate.crypto.Votes;

/**
 * Signs and sends our votes, and sees them through: first to our relays, then to the {@link
 * Aggregators} if no certificate overtakes them in time, and at last to everyone in turn.
 */
final class OwnVotes {
  private static final long PATIENCE_MICROS = 500_000;
  private static final int OTHERS_PER_APPEAL = 50;
  private static final int APPEAL_VOTES_MAX = 32;

  private record Sent(Votes vote, long atMicros) {}

  private final Context context;
  private final Certificates certificates;
  private final Relay relay;
  private final Clocks clocks;
  private final Map<Ballot, Sent> open = new LinkedHashMap<>();
  private final Map<Ballot.Kind, Long> certifiedMicros = new EnumMap<>(Ballot.Kind.class);
  private final Map<Ballot.Kind, Hedge> hedges = new EnumMap<>(Ballot.Kind.class);
  private long appealedMicros = Peers.LONG_AGO;

  /** Rosters up to this view were drawn before our last appeal, so their relays may be out too. */
  private long doubtedView;

  private int nextInTurn;

  OwnVotes(Context context, Certificates certificates, Relay relay, Clocks clocks) {
    this.context = context;
    this.certificates = certificates;
    this.relay = relay;
    this.clocks = clocks;
    nextInTurn = context.self();
    for (Ballot.Kind kind : Ballot.Kind.values()) {
      hedges.put(kind, new Hedge(context, PATIENCE_MICROS));
    }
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
      context.peers().send(context.terms().leaderOf(ballot.number()), new Vote(vote));
    } else if (roster != null) {
      Duty duty = Duty.toRelay(ballot.kind());
      context.peers().send(roster.onDuty(context.ownGroup(), duty), new Vote(vote));
      if (roster.view() <= doubtedView) {
        context.peers().send(aggregators(), new Vote(vote));
      }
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
      // The gaps between checkpoints say little, since most are never verified.
      if (certified.kind() != Ballot.Kind.CHECKPOINT) {
        hedgeOf(certified.kind()).onRound(context.microsSince(sent.atMicros));
      }
    }
    open.keySet().removeIf(ballot -> !certificates.isOpen(ballot));
  }

  void onTick() {
    if (context.microsSince(appealedMicros) > hedgeOf(Ballot.Kind.SKIP).longestMicros()
        && isStuck(Hedge::micros)) {
      appeal();
    }
  }

  /**
   * While certificates keep coming, the network is only slow, and appeals would slow it further.
   */
  private boolean isStuck(ToLongFunction<Hedge> patienceMicros) {
    for (Sent sent : open.values()) {
      long lastMicros = certifiedMicros.getOrDefault(sent.vote.ballot().kind(), Peers.LONG_AGO);
      long stuckMicros = context.microsSince(Math.max(sent.atMicros, lastMicros));
      if (stuckMicros > patienceMicros.applyAsLong(hedgeOf(sent.vote.ballot().kind()))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Sends the oldest and the newest, since validators that lag by different amounts share those.
   */
  private void appeal() {
    appealedMicros = context.nowMicros();
    doubtedView = context.terms().reachOf(certificates.currentView());
    List<Votes> votes = new ArrayList<>(open.values().stream().map(Sent::vote).toList());
    if (votes.size() > APPEAL_VOTES_MAX) {
      votes.subList(APPEAL_VOTES_MAX / 2, votes.size() - APPEAL_VOTES_MAX / 2).clear();
    }
    context.counters().count("appeals");
    context.peers().send(audience(), new Appeal(certificates.frontier(), votes, clocks.ownMs()));
  }

  /**
   * The aggregators. While votes stay stuck, also the next few of everyone, in case those are down.
   */
  private int[] audience() {
    int size = context.committee().size();
    boolean isWidening = !context.usesRelays() || isStuck(Hedge::longestMicros);
    int first = nextInTurn;
    int count = isWidening ? Math.min(size, OTHERS_PER_APPEAL) : 0;
    nextInTurn = (first + count) % size;
    return IntStream.concat(
            Arrays.stream(aggregators()), IntStream.range(first, first + count).map(i -> i % size))
        .distinct()
        .toArray();
  }

  private int[] aggregators() {
    return Aggregators.of(context.terms(), context.committee().size(), certificates.currentView());
  }

  private Hedge hedgeOf(Ballot.Kind kind) {
    return Objects.requireNonNull(hedges.get(kind));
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

package tollgate.consensus;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Recent;
import tollgate.consensus.Message.Vote;
import tollgate.consensus.Roster.Duty;
import tollgate.crypto.Ballot;
import tollgate.crypto.Certificate;
import tollgate.crypto.Votes;

/**
 * Turns the votes that reach us into certificates.
 *
 * <p>When we are on duty for a ballot, we also send our group's sum to the other groups' relays,
 * and the certificate to our group. That gives the latency of votes to everyone, at a cost to each
 * validator that does not grow with the committee. Whoever uses a sum verifies it, so until we meet
 * a false vote we pass sums on unverified, which takes two pairings off each round's path.
 */
final class Relay {
  /** How long to wait for a group's stragglers before sending what we have. */
  private static final long LINGER_MICROS = 3_000;

  /** How long to wait when a third of the group is missing, which may be for good. */
  private static final long GIVE_UP_MICROS = 100_000;

  /**
   * Members end a large cut at very different times, and the first of a group can make a quorum.
   */
  private static final long RESULTS_MICROS = 10_000;

  private static final long CAREFUL_MICROS = 600_000_000;

  /** How many open ballots of one kind a sender may vote on, beside those that we vote on. */
  private static final int BALLOTS_EACH_MAX = 64;

  /** Well below what receivers forgive, so that no liar can have them ignore us. */
  private static final int UNCHECKED_SUMS_MAX = Peers.FALSE_SUMS_MAX / 2;

  private final class Count {
    final Tally tally;
    final ShortSums shortSums;
    final BitSet senders = new BitSet();
    int sharedVoters;

    boolean isSharedUnchecked;
    long waitMicros = Long.MAX_VALUE;
    boolean isHandedOn;

    Count(Ballot ballot) {
      tally = new Tally(context, ballot, this::onLie);
      shortSums = new ShortSums(context, tally, Relay.this::beCareful, Relay.this::checkLater);
    }

    /** No quorum will then come here to have it checked, though liars can claim one elsewhere. */
    boolean mayBeMadeUp() {
      return isSharedUnchecked && !isHandedOn && !senders.get(context.self());
    }

    /** What we have passed on may have been false, so it all goes again. */
    private void onLie() {
      beCareful();
      sharedVoters = 0;
      isHandedOn = false;
    }
  }

  private final Context context;
  private final Certificates certificates;
  private final Rosters rosters;
  private final Rider rider;
  private final Consumer<Certificate> onFormed;
  private final Runnable onShortSum;

  /** By kind, number and digest. */
  private final List<NavigableMap<Long, Map<Hash, Count>>> counts = new ArrayList<>();

  private final int[][] ballotsByKindAndSender;
  private final Recent<Hash, Boolean> askedForShort = new Recent<>(BALLOTS_EACH_MAX);
  private long liedMicros = Peers.LONG_AGO;
  private int uncheckedSums;

  Relay(
      Context context,
      Certificates certificates,
      Rosters rosters,
      Rider rider,
      Consumer<Certificate> onFormed,
      Runnable onShortSum) {
    this.context = context;
    this.certificates = certificates;
    this.rosters = rosters;
    this.rider = rider;
    this.onFormed = onFormed;
    this.onShortSum = onShortSum;
    for (Ballot.Kind _ : Ballot.Kind.values()) {
      counts.add(new TreeMap<>());
    }
    ballotsByKindAndSender = new int[Ballot.Kind.values().length][context.committee().size()];
  }

  /** Takes a single vote, a group's sum or a short sum, for a ballot that is open and near. */
  void onVotes(int sender, Votes votes) {
    Ballot ballot = votes.ballot();
    BitSet inGroup = context.groups().within(context.groups().of(sender), votes.voters());
    boolean isOfGroup = !inGroup.isEmpty() && inGroup.equals(votes.voters());
    if (!isOfGroup && !ShortSums.isShort(votes, context.committee())) {
      context.peers().blame(sender, "votes from outside its group");
      return;
    }
    Count count = countFor(sender, ballot);
    if (count == null) {
      return;
    }
    if (!isOfGroup) {
      count.shortSums.add(sender, votes);
      onShortSum.run();
      return;
    }
    count.tally.add(sender, votes);
    if (!count.isHandedOn) {
      advance(count);
      offerShortSum(count);
    }
  }

  /** See {@link Consensus#shortCertificate}. */
  Optional<Votes> shortCertificate(Ballot checkpoint) {
    Roster roster = rosterOf(checkpoint);
    int[] relays = roster == null ? new int[0] : roster.onDuty(context.ownGroup(), Duty.CHECKPOINT);
    Count count = find(checkpoint);
    Optional<Votes> sum = count == null ? Optional.empty() : count.shortSums.certificate(relays);
    if (sum.isEmpty()
        && roster != null
        && !roster.isOfSmallCut()
        && askedForShort.get(checkpoint.digest()) == null) {
      askedForShort.put(checkpoint.digest(), true);
      context.peers().send(relays, new Message.WantShort(checkpoint));
    }
    return sum;
  }

  /** Takes a request on a checkpoint that is open and near. It counts as a vote on it would. */
  void onWantShort(int sender, Ballot checkpoint) {
    Count count =
        context.groups().of(sender) == context.ownGroup() ? countFor(sender, checkpoint) : null;
    if (count != null) {
      count.shortSums.onWanted(sender);
      offerShortSum(count);
    }
  }

  private void offerShortSum(Count count) {
    Ballot ballot = count.tally.ballot();
    if (!count.isHandedOn && count.shortSums.isWithinReach() && certificates.isOpen(ballot)) {
      int place = placeFor(ballot);
      if (place >= 0) {
        count.shortSums.handOn(Objects.requireNonNull(rosterOf(ballot)), place, isCareful());
      }
      onShortSum.run();
    }
  }

  private void advance(Count count) {
    int place = isCareful() ? -1 : placeFor(count.tally.ballot());
    Optional<Votes> draft =
        place < 0 ? Optional.empty() : count.tally.draft(context.committee().quorum());
    if (draft.isPresent()) {
      count.isHandedOn = true;
      context.peers().sendToGroup(new Vote(draft.get()), place);
      checkLater(() -> checkSent(count, draft.get()));
    } else {
      settle(count);
    }
  }

  /** In a later turn, so that the frames leave first. */
  private void checkLater(Runnable check) {
    uncheckedSums++;
    context
        .loop()
        .after(
            0,
            () -> {
              uncheckedSums--;
              check.run();
            });
  }

  /** The very sum that was sent, since a liar may have taken its part out of the tally again. */
  private void checkSent(Count count, Votes sent) {
    Optional<Certificate> certificate = context.committee().certify(sent);
    if (certificate.isEmpty()) {
      count.onLie();
      settle(count);
    } else if (certificates.isOpen(sent.ballot())) {
      onQuorum(certificate.get());
    }
  }

  /** Someone sends false votes, so for a long while we verify before we pass anything on. */
  void beCareful() {
    liedMicros = context.nowMicros();
  }

  /** Votes can arrive before the cut that puts us on duty for them. */
  void onRoster(Ballot.Kind kind, long number) {
    countsOf(kind).getOrDefault(number, Map.of()).values().forEach(this::considerSharing);
  }

  /** Hands a new certificate to our group, if we are on duty, and forgets the ballots it closes. */
  void onCertificate(Certificate certificate) {
    int place = placeFor(certificate.ballot());
    Count own = find(certificate.ballot());
    if (place >= 0 && (own == null || !own.isHandedOn)) {
      context.peers().sendToGroup(new Vote(certificate.votes()), place);
    }
    for (Ballot.Kind kind : Ballot.Kind.values()) {
      var open = countsOf(kind);
      while (!open.isEmpty() && open.firstKey() < certificates.firstOpen(kind)) {
        for (Count count : open.pollFirstEntry().getValue().values()) {
          close(count, certificate.ballot());
        }
      }
    }
  }

  private void close(Count count, Ballot certified) {
    int[] ballots = ballotsByKindAndSender[count.tally.ballot().kind().ordinal()];
    BitSet senders = count.senders;
    for (int sender = senders.nextSetBit(0); sender >= 0; sender = senders.nextSetBit(sender + 1)) {
      ballots[sender]--;
    }
    if (count.mayBeMadeUp() && !count.tally.ballot().equals(certified)) {
      var _ = count.tally.nearbySum();
    }
  }

  /** Our place among our group's relays for a ballot, or -1. */
  int placeFor(Ballot ballot) {
    Roster roster = rosterOf(ballot);
    return roster == null
        ? -1
        : roster.placeOf(context.self(), context.ownGroup(), Duty.toRelay(ballot.kind()));
  }

  /** The roster for a ballot's votes, or null if they go to everyone. */
  @Nullable Roster rosterOf(Ballot ballot) {
    return context.usesRelays() ? rosters.of(ballot) : null;
  }

  /** Null if the sender has had its share, so that liars cannot fill our memory with tallies. */
  private @Nullable Count countFor(int sender, Ballot ballot) {
    Count count = find(ballot);
    if (count != null && count.senders.get(sender)) {
      return count;
    }
    int[] ballots = ballotsByKindAndSender[ballot.kind().ordinal()];
    boolean isOurs =
        sender == context.self() || (count != null && count.senders.get(context.self()));
    if (!isOurs && ballots[sender] >= BALLOTS_EACH_MAX) {
      return null;
    }
    if (count == null) {
      count = new Count(ballot);
      countsOf(ballot.kind())
          .computeIfAbsent(ballot.number(), _ -> new LinkedHashMap<>())
          .put(ballot.digest(), count);
    }
    count.senders.set(sender);
    ballots[sender]++;
    return count;
  }

  private @Nullable Count find(Ballot ballot) {
    Map<Hash, Count> rivals = countsOf(ballot.kind()).get(ballot.number());
    return rivals == null ? null : rivals.get(ballot.digest());
  }

  private NavigableMap<Long, Map<Hash, Count>> countsOf(Ballot.Kind kind) {
    return counts.get(kind.ordinal());
  }

  private int countMayBeMadeUp() {
    int found = 0;
    for (var byNumber : counts) {
      for (Map<Hash, Count> rivals : byNumber.values()) {
        for (Count count : rivals.values()) {
          found += count.mayBeMadeUp() ? 1 : 0;
        }
      }
    }
    return found;
  }

  private boolean isCareful() {
    return uncheckedSums >= UNCHECKED_SUMS_MAX || context.microsSince(liedMicros) < CAREFUL_MICROS;
  }

  private void settle(Count count) {
    boolean isAnotherComing =
        !countsOf(Ballot.Kind.NOTARIZE).isEmpty() || !countsOf(Ballot.Kind.CHECKPOINT).isEmpty();
    if (!certificates.isOpen(count.tally.ballot()) || rider.takes(count.tally, isAnotherComing)) {
      return;
    }
    List<Certificate> both = rider.certifyWith(count.tally);
    if (both.isEmpty()) {
      count.tally.certificate().ifPresentOrElse(this::onQuorum, () -> considerSharing(count));
    } else {
      both.forEach(this::onQuorum);
    }
  }

  void onTick() {
    Tally due = rider.takeIfDue();
    if (due != null && certificates.isOpen(due.ballot())) {
      due.certificate().ifPresent(this::onQuorum);
    }
  }

  private void onQuorum(Certificate certificate) {
    // Other groups' relays may have needed votes of ours that we had not yet sent them.
    if (placeFor(certificate.ballot()) >= 0) {
      sendToOtherRelays(certificate.votes());
    } else if (Aggregators.includeUs(context, certificates.currentView())) {
      context.peers().sendToAll(new Vote(certificate.votes()));
    }
    onFormed.accept(certificate);
  }

  private void considerSharing(Count count) {
    Ballot ballot = count.tally.ballot();
    Roster roster = rosterOf(ballot);
    if (roster == null || placeFor(ballot) < 0 || context.groups().count() == 1) {
      return;
    }
    BitSet voters = count.tally.nearbyVoters();
    if (voters.cardinality() <= count.sharedVoters) {
      return;
    }
    int[] expected = roster.present(context.ownGroup());
    if (count.sharedVoters < expected.length && holdsAll(voters, expected)) {
      share(count);
    } else if (3 * voters.cardinality() > 2 * expected.length) {
      shareWithin(count, LINGER_MICROS);
    } else if (ballot.kind() == Ballot.Kind.CHECKPOINT && !context.pace().isLight()) {
      shareWithin(count, RESULTS_MICROS);
    } else {
      shareWithin(count, context.pace().stretch(GIVE_UP_MICROS));
    }
  }

  private static boolean holdsAll(BitSet voters, int[] members) {
    for (int member : members) {
      if (!voters.get(member)) {
        return false;
      }
    }
    return true;
  }

  private void shareWithin(Count count, long waitMicros) {
    if (waitMicros < count.waitMicros) {
      count.waitMicros = waitMicros;
      context.loop().after(waitMicros, () -> share(count));
    }
  }

  private void share(Count count) {
    count.waitMicros = Long.MAX_VALUE;
    if (certificates.isOpen(count.tally.ballot())
        && count.tally.nearbyVoters().cardinality() > count.sharedVoters) {
      count.isSharedUnchecked = !isCareful() && countMayBeMadeUp() < UNCHECKED_SUMS_MAX;
      (count.isSharedUnchecked ? count.tally.nearbyDraft() : count.tally.nearbySum())
          .ifPresent(this::sendToOtherRelays);
      count.sharedVoters = count.tally.nearbyVoters().cardinality();
      context.counters().count("sums_sent");
    }
  }

  private void sendToOtherRelays(Votes votes) {
    Roster roster = rosterOf(votes.ballot());
    if (roster != null) {
      Duty duty = Duty.toRelay(votes.ballot().kind());
      context.peers().send(roster.elsewhere(context.ownGroup(), duty), new Vote(votes));
    }
  }
}

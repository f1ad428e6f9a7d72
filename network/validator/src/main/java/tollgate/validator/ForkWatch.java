package tollgate.validator;

import java.lang.System.Logger.Level;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.consensus.Fork;
import tollgate.crypto.Ballot;
import tollgate.crypto.Committee;
import tollgate.crypto.Votes;
import tollgate.host.Host;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.validator.answer.Answer;
import tollgate.validator.execution.Certified;
import tollgate.validator.execution.Executed;
import tollgate.validator.history.Backfill;
import tollgate.validator.history.History;
import tollgate.validator.pace.TokenBucket;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;

/**
 * Holds every checkpoint certificate that peers show, and every short one that we have served,
 * against the full ones that we have had.
 */
final class ForkWatch {
  private static final System.Logger LOG = System.getLogger(ForkWatch.class.getName());
  private static final int RECENT_MAX = 2048;
  private static final int LOOKUPS_PER_PEER_PER_SECOND = 2;
  private static final long ROUND_MICROS = 500_000;
  private static final int ROUNDS = 16;

  /** A checkpoint's hash, and the certificate that covers it: its own, or a descendant's. */
  private record Ours(Hash checkpoint, Votes votes) {}

  private final Host host;
  private final Peers peers;
  private final History history;
  private final Consumer<Fork> onFork;
  private final NavigableMap<Long, Ours> recent = new TreeMap<>();
  private final ServedCertificates served;
  private final List<TokenBucket> allowances;
  private final BitSet showOldConflict = new BitSet();
  private @Nullable Votes contradicted;
  private long askedHeight = -1;
  private int roundsLeft;
  private boolean isStopped;
  private long roundDueMicros = Long.MIN_VALUE;

  ForkWatch(
      Host host, Peers peers, History history, ServedCertificates served, Consumer<Fork> onFork) {
    this.host = host;
    this.peers = peers;
    this.history = history;
    this.onFork = onFork;
    this.served = served;
    long now = host.loop().nowMicros();
    int rate = LOOKUPS_PER_PEER_PER_SECOND;
    allowances =
        Stream.generate(() -> new TokenBucket(rate, 2 * rate, now))
            .limit(peers.census().size())
            .toList();
  }

  void stop() {
    isStopped = true;
  }

  /**
   * Holds the certificate of an epoch's last checkpoint against our history, which may have nothing
   * above it in that epoch. Moving on along another branch would delete our state.
   */
  void unlessForked(Votes last, Runnable follow) {
    long height = last.ballot().number();
    history.askApart(
        lookups ->
            lookups
                .checkpoint(Math.max(height + 1, lookups.span().low()))
                .or(() -> lookups.checkpoint(height)),
        answer -> {
          if (!(answer instanceof Answer.Given<Optional<CertifiedCheckpoint>>(var found))) {
            host.loop().after(ROUND_MICROS, () -> unlessForked(last, follow));
            return;
          }
          found
              .map(CertifiedCheckpoint::votes)
              .filter(ours -> !ours.ballot().equals(last.ballot()))
              .filter(ours -> peers.committee().certify(ours).isPresent())
              .ifPresent(ours -> onFork.accept(endedElsewhere(last, ours)));
          if (!isStopped) {
            follow.run();
          }
        });
  }

  private static Fork endedElsewhere(Votes last, Votes ours) {
    return new Fork(
        "a quorum ended the epoch at height %d, and a quorum also certified %s in it at height %d"
            .formatted(last.ballot().number(), ours.ballot().digest(), ours.ballot().number()),
        List.of(last, ours));
  }

  /** The newest certificate that we agree with. */
  Optional<Votes> newest() {
    return Optional.ofNullable(recent.lastEntry()).map(entry -> entry.getValue().votes);
  }

  void onCertified(Certified certified) {
    certified
        .cuts()
        .forEach(
            cut -> recent.put(cut.height(), new Ours(cut.checkpoint().hash(), certified.votes())));
    for (Executed cut : certified.cuts()) {
      checkServed(cut.height(), new Ours(cut.checkpoint().hash(), certified.votes()));
    }
    while (recent.size() > RECENT_MAX) {
      recent.pollFirstEntry();
    }
  }

  /** Takes a full certificate that consensus has verified. */
  void onCertificate(int self, Votes votes) {
    checkServed(votes.ballot().number(), new Ours(votes.ballot().digest(), votes));
    onClaim(self, votes);
  }

  /**
   * Takes what a peer shows as a checkpoint's certificate. A short one only raises an alarm, or a
   * third of the keys could stop every validator for good. For an ended committee's, see {@link
   * #onOldConflict}.
   */
  void onClaim(int peer, Votes theirs) {
    long height = theirs.ballot().number();
    Committee voters = peers.committee().at(height);
    boolean isShort = theirs.count() < voters.quorum();
    if (isShort && (theirs.count() < voters.overlap() || contradicted != null)) {
      return;
    }
    Consumer<Fork> onConflict =
        isShort
            ? fork -> raiseAlarm(theirs, fork)
            : voters.domain().equals(peers.committee().domain())
                ? onFork
                : fork -> onOldConflict(peer, theirs, fork);
    Ours ours = recent.get(height);
    boolean isDoubtful =
        ours == null
            ? history.coverage().spanAt(height).isPresent()
            : !ours.checkpoint.equals(theirs.ballot().digest());
    if (theirs.ballot().kind() != Ballot.Kind.CHECKPOINT
        || !isDoubtful
        || !allowances.get(peer).trySpend(1, host.loop().nowMicros())) {
      return;
    }
    if (ours == null) {
      lookUp(height, stored -> conflict(theirs, stored).ifPresent(onConflict));
    } else {
      conflict(theirs, ours).ifPresent(onConflict);
    }
  }

  /**
   * A quorum of an ended epoch may be one liar of today's, and can sign anything for its heights.
   * So that is a fork only once more members show it than can lie.
   */
  private void onOldConflict(int peer, Votes theirs, Fork fork) {
    showOldConflict.set(peer);
    if (peers.isMember() && showOldConflict.cardinality() > peers.census().faultsMax()) {
      onFork.accept(fork);
    } else if (contradicted == null) {
      raiseAlarm(theirs, fork);
    }
  }

  /** The first certificate, short or of an ended epoch, that a peer has shown against ours. */
  Optional<Votes> contradicted() {
    return Optional.ofNullable(contradicted);
  }

  private void raiseAlarm(Votes theirs, Fork fork) {
    contradicted = theirs;
    LOG.log(
        Level.ERROR,
        "FALSE SHORT RECEIPT: more validators than may be faulty have signed a wrong result. This one goes on, but %s"
            .formatted(ForkEvidence.textOf(fork)));
  }

  /**
   * Has peers show their certificates for the top of our history. A snapshot would otherwise carry
   * us to another branch with nothing to compare.
   */
  void crossCheck() {
    askedHeight = -1;
    roundsLeft = ROUNDS;
  }

  /** A stall may come of a certificate from a longer branch, which shows no conflict by itself. */
  void tick(boolean isStalled) {
    if (isStalled && roundsLeft == 0) {
      crossCheck();
    }
    served.saveOverdue();
    // After a drift or a restart, the heights that we served may come back by way of history.
    for (long height : served.heights()) {
      if (history.coverage().spanAt(height).isPresent()) {
        lookUp(height, stored -> checkServed(height, stored));
      }
    }
    if (roundsLeft == 0 || history.span().isEmpty() || host.loop().nowMicros() < roundDueMicros) {
      return;
    }
    if (askedHeight < 0) {
      long top = history.span().high();
      askedHeight = top;
      lookUp(top, ours -> recent.putIfAbsent(top, ours));
    }
    List<Integer> linked = peers.linked();
    if (!linked.isEmpty()) {
      roundsLeft--;
      roundDueMicros = host.loop().nowMicros() + ROUND_MICROS;
      // A peer may lack the certificate of that very height, and then answers with a later one.
      for (long height : List.of(askedHeight, askedHeight - 2 * Backfill.HEIGHTS_PER_CERTIFICATE)) {
        int peer = linked.get(host.random().nextInt(linked.size()));
        peers.send(peer, new Message.CertificateRequest(Math.max(1, height)));
      }
    }
  }

  private void checkServed(long height, Ours certified) {
    served.remove(height).flatMap(ours -> conflict(ours, certified)).ifPresent(onFork);
  }

  private void lookUp(long height, Consumer<Ours> onFound) {
    history.askApart(
        lookups -> lookups.checkpoint(height),
        answer -> {
          if (answer instanceof Answer.Given<Optional<CertifiedCheckpoint>>(var found)) {
            found.map(it -> new Ours(it.checkpoint().hash(), it.votes())).ifPresent(onFound);
          }
        });
  }

  private Optional<Fork> conflict(Votes theirs, Ours ours) {
    Ballot ballot = theirs.ballot();
    if (!ballot.digest().equals(ours.checkpoint) && peers.committee().certifiesShort(theirs)) {
      return Optional.of(
          new Fork(
              "%s certified checkpoint %s at height %d, and a quorum also certified %s there"
                  .formatted(
                      theirs.count() < peers.committee().quorum()
                          ? "enough for a short receipt"
                          : "a quorum",
                      ballot.digest(),
                      ballot.number(),
                      ours.checkpoint),
              List.of(theirs, ours.votes)));
    }
    return Optional.empty();
  }
}

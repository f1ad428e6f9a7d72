package tollgate.consensus;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.crypto.Ballot;
import tollgate.crypto.Certificate;
import tollgate.crypto.Votes;

/**
 * Watches for what breaks the assumptions: an old disk, a key in two places, and the fork that
 * enough of those can cause.
 */
final class SafetyWatch {
  private final Context context;
  private final Application application;
  private final Order order;
  private final Archive archive;
  private final Recovery recovery;
  private final VoteRecord record;
  private final Sightings sightings;
  private final Twins twins;

  /** The newest finalization that our chain is known to hold. */
  private @Nullable Certificate linked;

  /** It may hold the only votes for our tip. */
  private Optional<Rider> rider = Optional.empty();

  SafetyWatch(
      Context context,
      Application application,
      Order order,
      Archive archive,
      Recovery recovery,
      VoteRecord record) {
    this.context = context;
    this.application = application;
    this.order = order;
    this.archive = archive;
    this.recovery = recovery;
    this.record = record;
    sightings = new Sightings(context.committee().size());
    twins = new Twins(context, recovery::onTwin);
  }

  void takeEvidenceFrom(Rider ours) {
    rider = Optional.of(ours);
  }

  VoteRecord record() {
    return record;
  }

  Sightings sightings() {
    return sightings;
  }

  Twins twins() {
    return twins;
  }

  /** Takes the word of what outlives our disk: a view in which we have voted, and the trace. */
  void checkMarks(VoteRecord onDisk, long view, VoteTrace trace) {
    if (onDisk.endsBelow(view)) {
      recovery.onOldDisk("this key has voted in view " + view + ", which the disk does not reach");
    }
    long epoch = context.committee().domain().epoch();
    if (trace.read().filter(it -> it.epoch() == epoch && onDisk.lacks(it.vote())).isPresent()) {
      recovery.onOldDisk(trace + " holds a vote that the disk lacks");
    }
  }

  void onSighting(int sender, Votes votes) {
    if (recovery.standing() != Standing.INTACT || !record.lacks(votes)) {
      return;
    }
    if (context.committee().verifies(votes)) {
      recovery.onOldDisk("validator " + sender + " holds a vote of this key's that the disk lacks");
    } else {
      context.peers().blame(sender, "a vote of ours that does not verify");
    }
  }

  /** Takes a certificate that is news, on a view. */
  void onCertificate(Certificate certificate) {
    sightings.onCertificate(certificate);
    if (record.lacks(certificate.votes())) {
      if (recovery.isTwinsVote(certificate.ballot().number())) {
        twins.onOwn("a certificate holds a vote that this process did not cast");
      }
      recovery.onOldDisk("a certificate holds a vote that the disk lacks");
    }
    if (recovery.mayVote()) {
      record.forgetUpTo(order.certificates().finalView());
    }
  }

  /** Takes what a peer shows as a certificate. It is verified only if it contradicts us. */
  void onClaim(int sender, Votes votes) {
    Ballot ballot = votes.ballot();
    if (ballot.kind() == Ballot.Kind.CHECKPOINT && !order.certificates().isNews(ballot)) {
      application.onOldCheckpoint(sender, votes);
    } else if (ballot.kind() == Ballot.Kind.FINALIZE
        && isRuledOut(new Cut.Link(ballot.number(), ballot.digest()))) {
      if (context.committee().certify(votes).isPresent()) {
        onFork(ballot.number(), ballot.digest(), List.of(votes));
      } else {
        context.peers().blameForSum(sender);
      }
    }
  }

  /** Decides what cuts it can, unless they belong to another history. */
  void decide() {
    Certificate newest = order.certificates().finalization();
    if (!order.chain().decide()) {
      Ballot theirs = Objects.requireNonNull(newest).ballot();
      onFork(theirs.number(), theirs.digest(), List.of());
    } else if (order.chain().isLinkedUp()) {
      linked = newest;
    }
  }

  /** Whether a certified snapshot's cut can be one of our history. If not, that is a fork. */
  boolean admits(Cut cut) {
    boolean isBeyond = cut.view() > order.chain().tip().cut().view();
    if (isRuledOut(cut.link()) || isBeyond != cut.height() > order.chain().tip().height()) {
      onFork(cut.view(), cut.hash(), List.of());
      return false;
    }
    return true;
  }

  private boolean isRuledOut(Cut.Link cut) {
    Cut.Link newest = order.certificates().finalized();
    return order.chain().excludes(cut)
        || archive.excludes(cut)
        || (newest != null && newest.view() == cut.view() && !newest.equals(cut));
  }

  private void onFork(long view, Hash cut, List<Votes> theirs) {
    if (context.peers().isMuted()) {
      return;
    }
    context.peers().mute();
    Cut tip = order.chain().tip().cut();
    Stream<Votes> held =
        Stream.of(
                linked,
                order.certificates().finalization(),
                rider.flatMap(Rider::certificate).orElse(null))
            .filter(Objects::nonNull)
            .map(Certificate::votes);
    application.onFork(
        new Fork(
            "a quorum finalized cut %s in view %d, but this validator's final history, which reaches"
                    .formatted(cut, view)
                + " cut %s in view %d, goes another way".formatted(tip.hash(), tip.view()),
            Stream.concat(theirs.stream(), held).distinct().toList()));
  }
}

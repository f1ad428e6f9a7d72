package tollgate.consensus;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;
import tollgate.crypto.Ballot;
import tollgate.crypto.Certificate;
import tollgate.crypto.Votes;

/**
 * Saves a third of the pairings in a committee with no relays. There a finalization <i>rides</i>
 * with the next certificate, which verifies both for little more than one, and its cut does not
 * wait for that.
 *
 * <p><b>Why the cut is final.</b> We hold votes to finalize it from a quorum, each of which came
 * over its own voter's authenticated link. An honest voter sends one only as the rules allow, and
 * after its sync. A liar's counts as one fault whether its signature is true or not, since it could
 * as well have sent a true one. So we know all that a certificate would tell us. The signatures
 * only convince others, and nothing is stored, passed on or shown to a client until they are
 * verified.
 *
 * <p><b>Why nothing stalls.</b> We cast no vote on the strength of this. We have voted to finalize
 * the cut ourselves, so we hold its notarization and are past its view. If a signature is false,
 * our tip is only ahead of our newest finalization, as it can be after a snapshot, and the next one
 * covers it. The same would not do for a notarization: see journal/the-loop.md.
 */
final class Rider {
  /** Cuts under load come sooner than this. */
  private static final long WAIT_MICROS_MAX = 60_000;

  /** A core that runs cuts for less of its time has enough for every pairing. */
  private static final double BUSY_SHARE_MIN = 0.05;

  private final Context context;
  private final DoubleSupplier busyShare;
  private final Consumer<Ballot> onFinal;
  private @Nullable Tally riding;
  private long sinceMicros;

  /** {@code onFinal} hears of each cut that is final before its certificate is made. */
  Rider(Context context, DoubleSupplier busyShare, Consumer<Ballot> onFinal) {
    this.context = context;
    this.busyShare = busyShare;
    this.onFinal = onFinal;
  }

  /** Whether the tally of an open ballot can wait for another. A later one then speaks for it. */
  boolean takes(Tally tally, boolean isAnotherComing) {
    if (riding == tally) {
      return true;
    }
    if (tally.ballot().kind() != Ballot.Kind.FINALIZE
        || context.usesRelays()
        || !isAnotherComing
        || !tally.hasFirstHandQuorumWithUs()
        || busyShare.getAsDouble() < BUSY_SHARE_MIN
        || (riding != null && riding.ballot().number() >= tally.ballot().number())) {
      return false;
    }
    sinceMicros = riding == null ? context.nowMicros() : sinceMicros;
    riding = tally;
    context.counters().count("finalizations_put_off");
    onFinal.accept(tally.ballot());
    return true;
  }

  /**
   * The rider's certificate and then the carrier's, if both can be made. If a vote is false there
   * are none, and the rider is due at once.
   */
  List<Certificate> certifyWith(Tally carrier) {
    Tally rider = riding;
    Optional<Votes> carried =
        rider == null ? Optional.empty() : carrier.draft(context.committee().quorum());
    if (rider == null || carried.isEmpty()) {
      return List.of();
    }
    List<Certificate> both =
        rider
            .firstHandDraft(carried.get().voters())
            .map(votes -> context.committee().certifyBoth(votes, carried.get()))
            .orElse(List.of());
    riding = both.isEmpty() ? rider : null;
    sinceMicros = Peers.LONG_AGO;
    return both;
  }

  /** The rider's certificate, if there is one and its votes are true. */
  Optional<Certificate> certificate() {
    return Optional.ofNullable(riding).flatMap(Tally::certificate);
  }

  /** The rider, if it must now be verified alone. */
  @Nullable Tally takeIfDue() {
    Tally due =
        riding != null && context.microsSince(sinceMicros) >= WAIT_MICROS_MAX ? riding : null;
    riding = due == null ? riding : null;
    return due;
  }
}

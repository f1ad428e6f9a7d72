package tollgate.consensus;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.consensus.Message.Vote;
import tollgate.crypto.Ballot;
import tollgate.crypto.Committee;
import tollgate.crypto.Votes;

/**
 * One checkpoint's sums of at least {@link Committee#overlap} votes, which short receipts need.
 *
 * <p>Each of a group's relays hands it one as soon as it can. A member verifies none until a client
 * of its own waits for that cut, so most cuts cost it no pairing. No one liar can withhold them: a
 * false or silent relay leaves the other, and a relay whose sum is spoilt finds out and sends
 * another.
 */
final class ShortSums {
  private final Context context;
  private final Tally tally;
  private final Runnable onLie;
  private final Consumer<Runnable> checkLater;
  private final Map<Integer, Votes> bySender = new HashMap<>();
  private @Nullable Votes verified;
  private boolean isHandedOn;

  /** {@code onLie} hears of each sum that turns out false. */
  ShortSums(Context context, Tally tally, Runnable onLie, Consumer<Runnable> checkLater) {
    this.checkLater = checkLater;
    this.context = context;
    this.tally = tally;
    this.onLie = onLie;
  }

  static boolean isShort(Votes votes, Committee committee) {
    return votes.ballot().kind() == Ballot.Kind.CHECKPOINT && votes.count() >= committee.overlap();
  }

  void add(int sender, Votes sum) {
    bySender.put(sender, sum);
  }

  /** Whether our own tally has enough, if no one has lied. */
  boolean isWithinReach() {
    return tally.ballot().kind() == Ballot.Kind.CHECKPOINT
        && tally.covers(context.committee().overlap());
  }

  /** A verified sum, from one of our group's relays or from our own tally. */
  Optional<Votes> certificate(int[] relays) {
    for (int i = 0; i < relays.length && verified == null; i++) {
      Votes sum = bySender.remove(relays[i]);
      if (sum != null && !takeIfTrue(sum)) {
        context.peers().blameForSum(relays[i]);
      }
    }
    if (verified == null) {
      verified = tally.shortCertificate().orElse(null);
    }
    return Optional.ofNullable(verified);
  }

  /** As a relay, sends our group the tally's sum, unless the full certificate is about to go. */
  void handOn(int place, boolean isCareful) {
    if (isHandedOn || tally.covers(context.committee().quorum())) {
      return;
    }
    Optional<Votes> sum =
        isCareful ? certificate(new int[0]) : tally.draft(context.committee().overlap());
    if (sum.isPresent()) {
      isHandedOn = true;
      context.peers().sendToGroup(new Vote(sum.get()), place);
    }
    if (!isCareful) {
      checkLater.accept(() -> checkSent(sum, place));
    }
  }

  private void checkSent(Optional<Votes> draft, int place) {
    if (draft.filter(this::takeIfTrue).isEmpty()) {
      isHandedOn = false;
      handOn(place, /* isCareful= */ true);
    }
  }

  private boolean takeIfTrue(Votes sum) {
    boolean isTrue = context.committee().certifiesShort(sum);
    if (isTrue) {
      verified = sum;
    } else {
      onLie.run();
    }
    return isTrue;
  }
}

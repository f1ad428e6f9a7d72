package tollgate.consensus;

import java.util.BitSet;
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
 * <p>Each of a group's relays hands out one as soon as it can. For a large cut it goes only to
 * those who ask, and to those of release 0.8.0, who cannot. A member asks for one and verifies it
 * only if a client of its own waits for that cut. No one liar can withhold them: a false or silent
 * relay leaves the other, and a relay whose sum is spoilt finds out and sends another.
 */
final class ShortSums {
  private final Context context;
  private final Tally tally;
  private final Runnable onLie;
  private final Consumer<Runnable> checkLater;
  private final Map<Integer, Votes> bySender = new HashMap<>();
  private @Nullable Votes verified;

  /** Those who want one, and those of them who have been sent the one that we hand on. */
  private final BitSet wanting = new BitSet(0);

  private final BitSet served = new BitSet(0);
  private boolean hasCountedUnasked;
  private @Nullable Votes handed;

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

  void onWanted(int member) {
    wanting.set(member);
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

  /** As a relay, sends those who want it the tally's sum, unless the full one is about to go. */
  void handOn(Roster roster, int place, boolean isCareful) {
    if (!hasCountedUnasked) {
      hasCountedUnasked = true;
      wanting.or(
          roster.isOfSmallCut()
              ? context.groups().members(context.ownGroup())
              : context.peers().nearbyWhoLack(Message.WantShort.TAG));
    }
    if (wanting.equals(served) || tally.covers(context.committee().quorum())) {
      return;
    }
    if (handed != null) {
      serve(handed, place);
      return;
    }
    Optional<Votes> sum =
        isCareful ? certificate(new int[0]) : tally.draft(context.committee().overlap());
    sum.ifPresent(it -> serve(it, place));
    if (!isCareful) {
      checkLater.accept(() -> checkSent(sum, roster, place));
    }
  }

  private void serve(Votes sum, int place) {
    handed = sum;
    context.peers().sendToGroup(new Vote(sum), place, it -> wanting.get(it) && !served.get(it));
    served.or(wanting);
  }

  private void checkSent(Optional<Votes> draft, Roster roster, int place) {
    if (draft.filter(this::takeIfTrue).isEmpty()) {
      handed = null;
      served.clear();
      handOn(roster, place, /* isCareful= */ true);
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

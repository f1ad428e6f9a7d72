package tollgate.consensus;

import java.util.Optional;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import tollgate.crypto.Ballot;
import tollgate.crypto.Votes;

/**
 * Puts off verifying a checkpoint's certificate while no one here waits for it. Each checkpoint
 * holds its parent's hash, so the next certificate speaks for it too, and a pairing is saved.
 */
final class DeferredCheckpoint {
  /** A certificate that arrives this long after the last is verified at once. */
  private static final long GAP_MICROS = 180_000;

  /** If none does, the one that is held is verified after all. */
  private static final long GAP_MICROS_MAX = 280_000;

  record Claim(int sender, Votes votes) {}

  private final Context context;
  private final LongPredicate isAwaited;
  private @Nullable Claim held;
  private long verifiedMicros = Peers.LONG_AGO;

  DeferredCheckpoint(Context context, LongPredicate isAwaited) {
    this.context = context;
    this.isAwaited = isAwaited;
  }

  /** Holds a quorum's votes that are news, and says so, if they can wait. */
  boolean hold(int sender, Votes votes) {
    boolean canWait = votes.ballot().kind() == Ballot.Kind.CHECKPOINT && !isDue(votes, GAP_MICROS);
    if (canWait) {
      held = new Claim(sender, votes);
    }
    return canWait;
  }

  Optional<Claim> takeIfDue() {
    Optional<Claim> due = Optional.ofNullable(held).filter(it -> isDue(it.votes, GAP_MICROS_MAX));
    if (due.isPresent()) {
      held = null;
    }
    return due;
  }

  void onVerified(long height) {
    verifiedMicros = context.nowMicros();
    if (held != null && held.votes.ballot().number() <= height) {
      held = null;
    }
  }

  private boolean isDue(Votes votes, long gapMicros) {
    return context.microsSince(verifiedMicros) >= gapMicros
        || isAwaited.test(votes.ballot().number());
  }
}

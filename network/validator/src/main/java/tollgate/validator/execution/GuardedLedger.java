package tollgate.validator.execution;

import static java.lang.System.Logger.Level.ERROR;

import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import tollgate.state.Ledger;
import tollgate.state.store.DamagedStateException;

/**
 * The execution worker's one way to the ledger. Nothing has a result once the ledger has met a
 * damaged disk, and no question can end the process.
 */
final class GuardedLedger {
  private static final System.Logger LOG = System.getLogger(GuardedLedger.class.getName());

  private static final long PAST_EVERY_SNAPSHOT = Long.MAX_VALUE;

  private final Ledger ledger;
  private final BiConsumer<GuardedLedger, DamagedStateException> onDamage;
  private boolean isDamaged;
  private volatile boolean isDropped;

  GuardedLedger(Ledger ledger, BiConsumer<GuardedLedger, DamagedStateException> onDamage) {
    this.ledger = ledger;
    this.onDamage = onDamage;
  }

  Ledger ledger() {
    return ledger;
  }

  /** Answers no more questions, since its files may go. Any thread may call this. */
  void drop() {
    isDropped = true;
  }

  /** Runs a cut. If that throws for any cause but damage, it would throw again, so that halts. */
  <T> Optional<T> change(Function<Ledger, T> job) {
    try {
      return isDamaged ? Optional.empty() : Optional.of(job.apply(ledger));
    } catch (DamagedStateException damage) {
      giveUp(damage);
      return Optional.empty();
    }
  }

  /** A question that throws has no answer, and whatever it may have left behind is forgotten. */
  <T> Optional<T> ask(Function<Ledger, T> query) {
    try {
      return isDropped ? Optional.empty() : change(query);
    } catch (RuntimeException bug) {
      LOG.log(ERROR, "a read failed, which is a bug. Opening the ledger again", bug);
      reopen();
    } catch (StackOverflowError exhausted) {
      // It can strike anywhere, even half way through a change to the store's caches.
      distrust(exhausted);
    }
    return Optional.empty();
  }

  private void reopen() {
    try {
      ledger.reopen();
    } catch (DamagedStateException damage) {
      giveUp(damage);
    } catch (RuntimeException again) {
      distrust(again);
    }
  }

  private void distrust(Throwable cause) {
    LOG.log(ERROR, "a read failed. Going back to the last snapshot", cause);
    giveUp(new DamagedStateException(PAST_EVERY_SNAPSHOT));
  }

  private void giveUp(DamagedStateException damage) {
    isDamaged = true;
    onDamage.accept(this, damage);
  }
}

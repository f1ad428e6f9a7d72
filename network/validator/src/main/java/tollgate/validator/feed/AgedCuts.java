package tollgate.validator.feed;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import tollgate.host.Loop;
import tollgate.validator.history.History;
import tollgate.validator.history.Retention;

/**
 * Keeps each cut for as long as its receipts, unless the {@link Clearing} gives it up.
 *
 * <p>A start reads all that the ordering holds, so a voter's cuts move from there to the log of
 * cuts once they have aged. The ordering lets go of a cut only when that copy is durable. One that
 * leaves the committee copies all the rest at once, before it is fed any later cut. See
 * journal/keeping-cuts.md.
 */
public final class AgedCuts {
  private static final int STEPS_PER_INTERVAL = 60;
  private static final int SAVES_PER_INTERVAL = 4;

  private final Loop loop;
  private final KeptCuts kept;
  private final History history;
  private final Clearing clearing;
  private final Retention retention;
  private final long intervalMicros;
  private long stepMicros = Long.MIN_VALUE;
  private long saveMicros = Long.MIN_VALUE;

  /** All up to here is copied or was not to be had. It is -1 until the log is open. */
  private long copiedHeight = -1;

  private long savedHeight;
  private boolean isBusy;

  public AgedCuts(
      Loop loop,
      KeptCuts kept,
      History history,
      Clearing clearing,
      Retention retention,
      long snapshotIntervalMs) {
    this.loop = loop;
    this.kept = kept;
    this.history = history;
    this.clearing = clearing;
    this.retention = retention;
    this.intervalMicros = snapshotIntervalMs * 1000;
  }

  /** The height up to which the ordering need not keep cuts for history's sake. */
  public long spareHeight() {
    return kept.isInUse() || !retention.hasCuts() || clearing.givesUp(Clearing.Step.RECENT_CUTS)
        ? Long.MAX_VALUE
        : savedHeight;
  }

  /** Call it often, while the origin can read every cut that it has. */
  public void tick(Feeder.Origin origin, long agedHeight) {
    boolean isUrgent = kept.isOwed() || kept.promisedHeight() >= kept.endHeight();
    if (isBusy
        || (!kept.isOwed() && kept.keepsAll())
        || (!isUrgent && loop.nowMicros() < stepMicros)) {
      return;
    }
    isBusy = true;
    long lowHeight = history.coverage().low();
    kept.look(
        () -> {
          copiedHeight = Math.max(copiedHeight, Math.max(kept.endHeight(), lowHeight) - 1);
          if (isCrowded() || kept.isInUse()) {
            rest();
          } else {
            copy(
                origin,
                kept.isOwed() ? kept.owedHeight() : Math.max(agedHeight, kept.promisedHeight()));
          }
        });
  }

  private void copy(Feeder.Origin origin, long agedHeight) {
    long from = copiedHeight + 1;
    if (from > agedHeight || !origin.readsAllItHas() || isCrowded()) {
      saveIfDue();
      return;
    }
    long to = Math.min(Math.min(agedHeight, origin.lastBeside(from)), from + FeedPage.CUTS_MAX - 1);
    Supplier<List<byte[]>> batch = origin.readCuts(from, to);
    // One damaged cut spoils its whole batch.
    Supplier<List<byte[]>> single = origin.readCuts(from, from);
    LongSupplier next = origin.keptAbove(from);
    loop.work(
        Loop.Worker.BULK,
        () -> {
          List<byte[]> all = batch.get();
          List<byte[]> cuts = all.isEmpty() ? single.get() : all;
          if (cuts.isEmpty()) {
            return Math.max(from, next.getAsLong()) - 1;
          }
          kept.addOwn(from, cuts);
          return from + cuts.size() - 1;
        },
        reached -> {
          copiedHeight = reached;
          if (reached < from) {
            saveIfDue();
          } else {
            copy(origin, agedHeight);
          }
        });
  }

  private void saveIfDue() {
    long height = copiedHeight;
    if (height <= savedHeight || (loop.nowMicros() < saveMicros && !kept.isOwed())) {
      rest();
      return;
    }
    saveMicros = loop.nowMicros() + intervalMicros / SAVES_PER_INTERVAL;
    loop.work(
        Loop.Worker.BULK,
        kept::syncOwn,
        () -> {
          savedHeight = height;
          rest();
        });
  }

  private void rest() {
    isBusy = false;
    if (savedHeight >= kept.owedHeight() || isCrowded()) {
      kept.onPaid();
    }
    stepMicros = loop.nowMicros() + intervalMicros / STEPS_PER_INTERVAL;
  }

  private boolean isCrowded() {
    return !retention.hasCuts() || clearing.givesUp(Clearing.Step.OLD_CUTS);
  }
}

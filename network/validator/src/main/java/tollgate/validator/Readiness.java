package tollgate.validator;

import static java.lang.System.Logger.Level.INFO;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import tollgate.host.Loop;
import tollgate.protocol.Handover;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.epoch.Succession;
import tollgate.validator.execution.Executor;
import tollgate.validator.leap.Progress;

/** Derives a validator's {@link Phase} from its parts, and logs each change. */
final class Readiness {
  private static final System.Logger LOG = System.getLogger(Validator.class.getName());
  private static final long SYNC_PATIENCE_MICROS = 5_000_000;
  private static final long BULK_PATIENCE_MICROS = 30_000_000;
  private static final Unavailable CUT_OFF =
      new Unavailable(Unavailable.Reason.STALE, "no quorum answers this validator; try another");

  private final DiskWatch syncs;
  private final List<DiskWatch> diskWatches;
  private final Supplier<Epoch> epoch;
  private final Executor executor;
  private final Keeper keeper;
  private final Freshness freshness;
  private final Progress progress;
  private boolean isHalted;
  private Phase logged = Phase.STARTING;

  Readiness(
      Loop loop,
      Supplier<Epoch> epoch,
      Executor executor,
      Keeper keeper,
      Freshness freshness,
      Progress progress) {
    this.progress = progress;
    this.syncs = new DiskWatch(loop, Loop.Worker.SYNC, SYNC_PATIENCE_MICROS);
    this.diskWatches = List.of(syncs, new DiskWatch(loop, Loop.Worker.BULK, BULK_PATIENCE_MICROS));
    this.epoch = epoch;
    this.executor = executor;
    this.keeper = keeper;
    this.freshness = freshness;
  }

  /** There is no way back from a fork. */
  void halt() {
    isHalted = true;
  }

  boolean isHalted() {
    return isHalted;
  }

  /** One that has left may never replay to the end, and shows its history all the same. */
  Phase phase() {
    if (isHalted) {
      return Phase.FORKED;
    }
    Phase phase = phaseInEpoch();
    Succession succession = epoch.get().succession;
    Handover handover = succession.handover().orElse(null);
    if (handover == null || succession.isPassing()) {
      return phase;
    }
    long lastHeight = handover.last().height();
    boolean isAtEnd =
        epoch.get().hasLeft()
            || freshness.latest().filter(it -> it.checkpoint().height() >= lastHeight).isPresent();
    // A stale validator is believed about what it lacks, so it must have had everything.
    if (phase == Phase.READY
        || (isAtEnd && keeper.qualify(Phase.STALE, lastHeight) == Phase.STALE)) {
      return Phase.STALE;
    }
    return phase.whyClosed().isPresent() ? phase : Phase.CATCHING_UP;
  }

  /** What a door admits while it is cut off can only wait, so it closes before it is stale. */
  Optional<Unavailable> whyDoorIsClosed() {
    return phase()
        .whyClosed()
        .or(() -> Optional.of(CUT_OFF).filter(_ -> epoch.get().ordering().isCutOff()));
  }

  /** The phase that a status shows, which also heeds the clock. */
  Phase shownPhase() {
    Phase phase = phase();
    return phase == Phase.READY && freshness.isOldByClock() ? Phase.STALE : phase;
  }

  boolean isDiskStuck() {
    return diskWatches.stream().anyMatch(DiskWatch::isStuck);
  }

  boolean awaitsDisk() {
    return syncs.isSlow() || diskWatches.stream().anyMatch(DiskWatch::isAwaited);
  }

  /** Whether the others would have to wait for it, if they needed its votes or its results. */
  boolean isTooSlow() {
    return syncs.isSlow() || progress.isTrailing() || progress.isOverdue(executor.executedHeight());
  }

  /** Takes the phase that operators are told. */
  void tick(Phase told) {
    diskWatches.forEach(DiskWatch::tick);
    if (told != logged) {
      logged = told;
      LOG.log(INFO, logged.meaning() + ", at height " + executor.executedHeight());
    }
  }

  private Phase phaseInEpoch() {
    if (executor.ledger().isPresent()) {
      return (epoch.get().ordering().isReady() || freshness.isAtHandover())
              && !isDiskStuck()
              && !progress.isTrailing()
          ? keeper.qualify(freshness.phase(), executor.startHeight() + 1)
          : Phase.CATCHING_UP;
    }
    if (epoch.get().recovery.isRepairingDrift()) {
      return Phase.DRIFTED;
    }
    return epoch.get().recovery.isFetching() ? Phase.RESTORING : Phase.STARTING;
  }
}

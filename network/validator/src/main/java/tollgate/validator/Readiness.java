package tollgate.validator;

import static java.lang.System.Logger.Level.INFO;

import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import tollgate.consensus.Ordering;
import tollgate.host.Loop;
import tollgate.protocol.Handover;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.epoch.Succession;
import tollgate.validator.execution.Executor;
import tollgate.validator.snapshot.Recovery;

/** Derives a validator's {@link Phase} from its parts, and logs each change. */
final class Readiness {
  private static final System.Logger LOG = System.getLogger(Validator.class.getName());
  private static final long SYNC_PATIENCE_MICROS = 5_000_000;
  private static final long BULK_PATIENCE_MICROS = 30_000_000;
  private static final Unavailable CUT_OFF =
      new Unavailable(Unavailable.Reason.STALE, "no quorum answers this validator; try another");

  private final List<DiskWatch> diskWatches;
  private final Supplier<Ordering> ordering;
  private final Executor executor;
  private final Recovery recovery;
  private final Keeper keeper;
  private final Freshness freshness;
  private final Succession succession;
  private final BooleanSupplier hasLeft;
  private boolean isHalted;
  private Phase logged = Phase.STARTING;

  Readiness(
      Loop loop,
      Supplier<Ordering> ordering,
      Executor executor,
      Recovery recovery,
      Keeper keeper,
      Freshness freshness,
      Succession succession,
      BooleanSupplier hasLeft) {
    this.diskWatches =
        List.of(
            new DiskWatch(loop, Loop.Worker.SYNC, SYNC_PATIENCE_MICROS),
            new DiskWatch(loop, Loop.Worker.BULK, BULK_PATIENCE_MICROS));
    this.ordering = ordering;
    this.executor = executor;
    this.recovery = recovery;
    this.keeper = keeper;
    this.freshness = freshness;
    this.succession = succession;
    this.hasLeft = hasLeft;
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
    Handover handover = succession.handover().orElse(null);
    if (handover == null) {
      return phase;
    }
    long lastHeight = handover.last().height();
    boolean isAtEnd =
        hasLeft.getAsBoolean()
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
        .or(() -> Optional.of(CUT_OFF).filter(_ -> ordering.get().isCutOff()));
  }

  /** The phase that a status shows, which also heeds the clock. */
  Phase shownPhase() {
    Phase phase = phase();
    return phase == Phase.READY && freshness.isOldByClock() ? Phase.STALE : phase;
  }

  void tick() {
    diskWatches.forEach(DiskWatch::tick);
    if (phase() != logged) {
      logged = phase();
      LOG.log(INFO, logged.meaning() + ", at height " + executor.executedHeight());
    }
  }

  private Phase phaseInEpoch() {
    if (executor.ledger().isPresent()) {
      // A cut past the ledger's start, unless the present is that very start, as after a handover.
      long neededHeight = executor.startHeight() + (freshness.isAtHandover() ? 0 : 1);
      return ordering.get().isReady() && diskWatches.stream().noneMatch(DiskWatch::isStuck)
          ? keeper.qualify(freshness.phase(), neededHeight)
          : Phase.CATCHING_UP;
    }
    if (recovery.isRepairingDrift()) {
      return Phase.DRIFTED;
    }
    return recovery.isFetching() ? Phase.RESTORING : Phase.STARTING;
  }
}

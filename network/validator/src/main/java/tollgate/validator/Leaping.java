package tollgate.validator;

import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.consensus.Anchor;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.state.Ledger;
import tollgate.state.StorageUse;
import tollgate.validator.execution.Executor;
import tollgate.validator.execution.Leap;
import tollgate.validator.leap.Leaper;
import tollgate.validator.snapshot.Pin;
import tollgate.validator.snapshot.Snapshot;

/**
 * Takes an epoch's parts through its leaps. The ordering jumps only after the last of a row, or it
 * would fetch from peers the cuts that the next one passes over.
 *
 * <p><b>A leap is saved before anything depends on it.</b> A jump leaves a hole in our cuts, lets
 * the vote log forget those that were skipped, and has us sign what follows. So it waits until the
 * landing is on the disk, and our newest saved state is always followed by an unbroken run of cuts.
 */
final class Leaping implements Leaper.Patient {
  /** Three leaps may be in hand, one of them decoded, and this gives them a third of the cache. */
  private static final int CACHE_BYTES_PER_CHANGED_BYTE = 16;

  private final Epoch epoch;
  private final Epoch.Lasting lasting;
  private final Executor executor;

  /** Where the ledger is, if the ordering has yet to jump there. */
  private @Nullable Anchor ahead;

  private long leftHeight;

  /** Whether the jump waits only for the disk. */
  private boolean isJumpDue;

  Leaping(Epoch epoch, Epoch.Lasting lasting) {
    this.epoch = epoch;
    this.lasting = lasting;
    this.executor = lasting.executor();
  }

  /** Whether the cuts that the ordering delivers are of no use just now. */
  boolean isMidway() {
    return ahead != null;
  }

  /** The last height that has been run, as far as the ordering is to know. */
  long heightForOrdering() {
    return isMidway() ? leftHeight : executor.executedHeight();
  }

  /** Says that the ordering is about to jump elsewhere. */
  void forget() {
    ahead = null;
    isJumpDue = false;
    lasting.progress().setSaving(false);
  }

  /** Call it after each save. */
  void jumpIfDue() {
    Anchor anchor = ahead;
    if (anchor != null && isJumpDue && !lasting.keeper().writer.isWriting()) {
      forget();
      epoch.ordering().jumpTo(anchor);
    }
  }

  @Override
  public boolean mayLeap() {
    return epoch.recovery.mayLeap() && maySkipCuts();
  }

  @Override
  public OptionalLong openingHeight() {
    return epoch.recovery.openingToLeap().stream()
        .filter(_ -> maySkipCuts())
        .mapToLong(Snapshot::height)
        .findAny();
  }

  private boolean maySkipCuts() {
    return !lasting.settings().retention().isArchive()
        && !lasting.certifier().isStopped()
        && !executor.hasEnded()
        && epoch.hasCutsToSkip();
  }

  @Override
  public boolean isFarBehind() {
    return epoch.recovery.isFarBehind();
  }

  @Override
  public long executedHeight() {
    return executor.executedHeight();
  }

  @Override
  public int changesBytesMax() {
    long cacheBytes = lasting.settings().state().cacheBytes();
    long stateBytes =
        executor
            .ledger()
            .flatMap(Ledger::storageUse)
            .map(StorageUse::usedBytes)
            .or(() -> epoch.recovery.openingToLeap().map(Snapshot::loggedBytes))
            .orElse(0L);
    long heldBytes =
        stateBytes < cacheBytes / 2
            ? Integer.MAX_VALUE
            : Math.max(cacheBytes / CACHE_BYTES_PER_CHANGED_BYTE, 1 << 20);
    long writtenBytes = lasting.keeper().history.ration().bytesAtOnce();
    return Math.clamp(Math.min(heldBytes, writtenBytes), 0, Integer.MAX_VALUE);
  }

  /** A jump that is due goes first, or a slow disk could put it off for ever. */
  @Override
  public boolean mayLandAt(long height) {
    return !isJumpDue && epoch.owed.allowSkipTo(height);
  }

  @Override
  public void leap(Leap leap, CertifiedCheckpoint landing, Consumer<Leap.Result> done) {
    long before = heightForOrdering();
    executor.leap(
        leap,
        (outcome, mustJump) -> {
          if (mustJump) {
            ahead = leap.anchor();
            leftHeight = before;
          }
          if (outcome.result() == Leap.Result.LANDED) {
            epoch.owed.goOnFrom(leap.anchor().height());
            epoch.owedCuts.onLeap(leap.way());
            lasting.onLeap().accept(landing);
          }
          outcome.pins().stream()
              .filter(pin -> mustJump || pin.purpose() != Pin.Purpose.LANDING)
              .forEach(pin -> lasting.keeper().writer.write(pin, leap.anchor(), landing));
          done.accept(outcome.result());
        });
  }

  @Override
  public void setResting(boolean isResting) {
    executor.setHeld(isResting);
  }

  @Override
  public void goOn() {
    isJumpDue = isMidway();
    lasting.progress().setSaving(isJumpDue);
    jumpIfDue();
  }
}

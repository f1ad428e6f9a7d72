package tollgate.validator;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.consensus.Status;
import tollgate.consensus.Warnings;
import tollgate.crypto.Votes;
import tollgate.protocol.Checkpoint;
import tollgate.state.QueueLoad;
import tollgate.state.StorageUse;
import tollgate.validator.feed.SourceState;
import tollgate.validator.history.Coverage;
import tollgate.validator.history.Gap;
import tollgate.validator.rules.RulesStatus;

/**
 * Where a validator stands.
 *
 * @param phase stale also while the checkpoint is old by the clock, though the door is open then
 * @param isStateChecked whether it has read through the state that it found on its disk
 * @param checkpoint the last that it has both computed and seen certified, if any since it started
 * @param ageMs how old that checkpoint's cut is, by this machine's clock
 * @param consensus absent while the validator loads its snapshot
 * @param history the receipts that it can answer for
 * @param mempool how many admitted deployments await a receipt
 * @param queue what the last cut that it ran left waiting in the ledger
 * @param unlinked the other validators that it, or a follower's source, has no link to
 * @param spares how many more members can fail at the present load, if it can tell
 * @param storage as of the last cut executed. Absent while it has no ledger, and under rules 3
 * @param falseShortCertificate one that a peer has shown, and a full certificate contradicts
 * @param sources a follower's, in their order
 * @param cutGaps the heights whose cuts a following archive lacks
 * @param isSeekingCuts whether it may lack some that it can yet get
 * @param awaitsDisk whether some work on its disk is overdue
 */
public record ValidatorStatus(
    int index,
    Phase phase,
    boolean isStateChecked,
    @Nullable Checkpoint checkpoint,
    long executedHeight,
    long ageMs,
    @Nullable Status consensus,
    Coverage history,
    long snapshotHeight,
    int mempool,
    QueueLoad queue,
    List<Integer> heldBackLanes,
    List<Integer> unlinked,
    Optional<Long> spares,
    RulesStatus rules,
    Optional<StorageUse> storage,
    Optional<Votes> falseShortCertificate,
    List<SourceState> sources,
    List<Gap> cutGaps,
    boolean isSeekingCuts,
    boolean awaitsDisk) {
  /** The index of one who is no member. */
  public static final int FOLLOWER = -1;

  public boolean isFollower() {
    return index == FOLLOWER;
  }

  public Warnings warnings() {
    return consensus == null ? Warnings.NONE : consensus.warnings();
  }

  /**
   * What operators are told. They take others out once it is ready, so it must be sound by then.
   */
  public Phase forOperators(Phase serving) {
    return forOperators(serving, isStateChecked, isSeekingCuts, awaitsDisk);
  }

  static Phase forOperators(
      Phase serving, boolean isStateChecked, boolean isSeekingCuts, boolean awaitsDisk) {
    return serving == Phase.READY && (!isStateChecked || isSeekingCuts || awaitsDisk)
        ? Phase.FILLING
        : serving;
  }

  /** The certified height, or 0. */
  public long height() {
    return checkpoint == null ? 0 : checkpoint.height();
  }
}

package tollgate.validator;

import java.util.BitSet;
import java.util.function.Supplier;
import tollgate.codec.Hash;
import tollgate.consensus.Consensus;
import tollgate.consensus.Ordering;
import tollgate.consensus.VoteMemory;
import tollgate.crypto.Certificate;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Handover;
import tollgate.validator.epoch.Succession;
import tollgate.validator.execution.Certifier;
import tollgate.validator.execution.Executor;
import tollgate.validator.snapshot.Recovery;

/** A validator's parts, as its succession sees them. */
record Incumbent(
    Supplier<Ordering> ordering,
    Supplier<Consensus> consensus,
    Executor executor,
    Certifier certifier,
    Recovery recovery,
    Keeper keeper,
    Freshness freshness,
    ForkWatch forkWatch)
    implements Succession.Incumbent {
  @Override
  public int rules() {
    return executor.executedRules();
  }

  @Override
  public boolean isBusy() {
    return recovery.isLoading()
        || keeper.writer.isWriting()
        || (executor.ledger().isPresent()
            && executor.finalHeight() > executor.executedHeight()
            && !executor.hasEnded());
  }

  @Override
  public VoteMemory voteMemory() {
    return ordering.get().voteMemory();
  }

  @Override
  public boolean mayVote() {
    return ordering.get().mayVote();
  }

  @Override
  public boolean isReadyToVote() {
    return !isFollower() && ordering.get().isReady();
  }

  @Override
  public boolean isFollower() {
    return !(ordering.get() instanceof Consensus);
  }

  @Override
  public void carryOn(CertifiedCheckpoint last) {
    consensus.get().carryOn();
    freshness.carryOnFrom(last);
  }

  @Override
  public void relyOn(BitSet survivors) {
    consensus.get().relyOn(survivors);
  }

  @Override
  public long savedHeight() {
    return keeper.snapshots.newestHeight();
  }

  @Override
  public void onPayloadWaiting() {
    ordering.get().offer();
  }

  @Override
  public void syncCuts(Runnable done) {
    ordering.get().syncCuts(done);
  }

  @Override
  public void unlessForked(Handover heard, Runnable follow) {
    forkWatch.unlessForked(heard.votes(), follow);
  }

  @Override
  public void onEnded(Hash lastCut) {
    ordering.get().onProvenFinal(lastCut);
    recovery.onEpochEnded();
  }

  @Override
  public void sign(Checkpoint checkpoint) {
    ordering.get().signCheckpoint(checkpoint.height(), checkpoint.hash());
  }

  @Override
  public void onCertificate(Certificate certificate) {
    certifier.onCertificate(certificate);
  }
}

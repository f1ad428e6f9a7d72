package tollgate.validator;

import java.util.BitSet;
import tollgate.codec.Hash;
import tollgate.consensus.Consensus;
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
    Consensus consensus,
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
    return consensus.voteMemory();
  }

  @Override
  public boolean mayVote() {
    return consensus.mayVote();
  }

  @Override
  public boolean isReadyToVote() {
    return consensus.isReady();
  }

  @Override
  public void carryOn(CertifiedCheckpoint last) {
    consensus.carryOn();
    freshness.carryOnFrom(last);
  }

  @Override
  public void relyOn(BitSet survivors) {
    consensus.relyOn(survivors);
  }

  @Override
  public long savedHeight() {
    return keeper.snapshots.newestHeight();
  }

  @Override
  public void onPayloadWaiting() {
    consensus.offer();
  }

  @Override
  public void syncCuts(Runnable done) {
    consensus.syncCuts(done);
  }

  @Override
  public void unlessForked(Handover heard, Runnable follow) {
    forkWatch.unlessForked(heard.votes(), follow);
  }

  @Override
  public void onEnded(Hash lastCut) {
    consensus.onProvenFinal(lastCut);
    recovery.onEpochEnded();
  }

  @Override
  public void sign(Checkpoint checkpoint) {
    consensus.signCheckpoint(checkpoint.height(), checkpoint.hash());
  }

  @Override
  public void onCertificate(Certificate certificate) {
    certifier.onCertificate(certificate);
  }
}

package tollgate.validator.epoch;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.codec.MalformedException;
import tollgate.consensus.Block;
import tollgate.consensus.Consensus;
import tollgate.consensus.EpochDisk;
import tollgate.crypto.Certificate;
import tollgate.crypto.Committee;
import tollgate.host.Host;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.CommitteeChange;
import tollgate.protocol.Handover;
import tollgate.validator.execution.Certified;
import tollgate.validator.execution.Executed;

/** Takes one validator from a proposed change to the end of its epoch. Only the loop may use it. */
public final class Succession {
  /** The first rules under which an epoch can end. */
  public static final int RULES_MIN = 4;

  private static final System.Logger LOG = System.getLogger(Succession.class.getName());
  private static final long SIGN_AGAIN_MICROS = 1_000_000;

  /** How long a validator that has missed the last cut waits for it, with nothing to run. */
  private static final long STRANDED_MICROS = 3_000_000;

  /** After longer than this, the next epoch may have gone far without us. */
  private static final long UNBROKEN_MICROS = 5_000_000;

  /** The validator, as its succession sees it. */
  public interface Incumbent {
    int rules();

    /** Whether it is loading its state, or has final cuts to run. */
    boolean isBusy();

    /** Whether it is sure of every vote that its key has cast. */
    boolean remembersVotes();

    boolean isReadyToVote();

    long savedHeight();

    /** See {@link Consensus#carryOn}. */
    void carryOn(CertifiedCheckpoint last);

    /** See {@link Consensus#relyOn}. */
    void relyOn(BitSet survivors);

    void onPayloadWaiting();

    void sign(Checkpoint checkpoint);

    void onCertificate(Certificate certificate);
  }

  private final Host host;
  private final Committee committee;
  private final Incumbent incumbent;
  private byte @Nullable [] toPropose;
  private boolean hasProposed;
  private @Nullable Checkpoint last;
  private @Nullable Handover handover;
  private long signedMicros;
  private long busyMicros;

  public Succession(Host host, Committee committee, Incumbent incumbent) {
    this.host = host;
    this.committee = committee;
    this.incumbent = incumbent;
  }

  /**
   * Takes a change for our lane, which has passed {@link CommitteeChange#check}.
   *
   * @throws MalformedException if it cannot be proposed
   */
  public void propose(CommitteeChange change) {
    if (incumbent.rules() < RULES_MIN) {
      throw new MalformedException("the committee can change only from rules " + RULES_MIN + " on");
    }
    queue(change);
    incumbent.onPayloadWaiting();
  }

  /** Before the start: takes a recovery that has passed {@link CommitteeChange#check}. */
  public void recover(CommitteeChange recovery) {
    LOG.log(WARNING, "recovering from a disaster, on the disks of " + recovery.next().survivors());
    queue(recovery);
    BitSet survivors = new BitSet();
    recovery.next().survivors().forEach(it -> survivors.set(committee.indexOf(it).orElseThrow()));
    incumbent.relyOn(survivors);
  }

  private void queue(CommitteeChange change) {
    byte[] payload = change.toPayload();
    if (payload.length > Block.SURE_PAYLOAD_BYTES) {
      throw new MalformedException("a change has at most " + Block.SURE_PAYLOAD_BYTES + " bytes");
    }
    // Consensus proposes a payload until it is final, and the first ends the epoch.
    if (!hasProposed) {
      hasProposed = true;
      toPropose = payload;
    }
  }

  public Optional<byte[]> nextPayload() {
    if (toPropose == null || incumbent.rules() < RULES_MIN) {
      return Optional.empty();
    }
    Optional<byte[]> payload = Optional.of(toPropose);
    toPropose = null;
    return payload;
  }

  public void onExecuted(Executed cut) {
    if (toPropose != null) {
      incumbent.onPayloadWaiting();
    }
    if (cut.ending() != null) {
      last = cut.checkpoint();
      signedMicros = host.loop().nowMicros();
    }
  }

  public void onCertified(Certified certified) {
    Executed cut = certified.cuts().getLast();
    Ending ending = cut.ending();
    if (ending != null) {
      learn(new Handover(ending.next(), ending.cutHash(), cut.checkpoint(), certified.votes()));
    }
  }

  /** Takes this epoch's verified handover, which peers may have left with before we saw it. */
  public void onHandover(Handover heard) {
    learn(heard);
    incumbent.onCertificate(committee.certify(heard.votes()).orElseThrow());
  }

  /** How this epoch ended, once that is certified. */
  public Optional<Handover> handover() {
    return Optional.ofNullable(handover);
  }

  public void tick() {
    long now = host.loop().nowMicros();
    if (handover != null && incumbent.isBusy()) {
      busyMicros = now;
    }
    // No later checkpoint will stand in for this one, if we could not vote when it was made.
    if (last != null && handover == null && now - signedMicros >= SIGN_AGAIN_MICROS) {
      signedMicros = now;
      incumbent.sign(last);
    }
  }

  /** Whether the last state is on our disk, or this epoch will not bring us to it. */
  public boolean mayMoveOn() {
    if (handover == null) {
      return false;
    }
    return handover.last().equals(last)
        ? incumbent.savedHeight() == handover.last().height()
        : host.loop().nowMicros() - busyMicros >= STRANDED_MICROS;
  }

  /**
   * Before the start, if {@link #prepareFor} has said so in this process: takes the last handover.
   */
  public void carryOn(Handover from) {
    incumbent.carryOn(new CertifiedCheckpoint(List.of(from.last()), from.votes()));
  }

  /**
   * Prepares the vote log of a later epoch. The caller then makes the move durable, and only after
   * that starts a validator there. It may be repeated until then.
   *
   * @return whether that validator may {@link #carryOn}
   */
  public boolean prepareFor(Committee later) {
    var disk = EpochDisk.of(host.disk(), later);
    disk.names().forEach(disk::delete);
    disk.syncNames();
    if (incumbent.remembersVotes()) {
      Consensus.format(disk);
    }
    return incumbent.isReadyToVote()
        && last != null
        && Math.abs(host.loop().wallMicros() - 1000 * last.timeMs()) < UNBROKEN_MICROS
        && last.hash().equals(later.start().checkpoint());
  }

  private void learn(Handover ended) {
    if (handover == null) {
      handover = ended;
      busyMicros = host.loop().nowMicros();
      LOG.log(
          INFO,
          "epoch %d ended at height %d"
              .formatted(committee.domain().epoch(), ended.last().height()));
    }
  }
}

package tollgate.validator.epoch;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.consensus.Block;
import tollgate.consensus.Consensus;
import tollgate.consensus.EpochDisk;
import tollgate.consensus.VoteMemory;
import tollgate.crypto.Certificate;
import tollgate.crypto.Committee;
import tollgate.crypto.PublicKey;
import tollgate.host.Host;
import tollgate.protocol.ApprovedChange;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.CommitteeChange;
import tollgate.protocol.Handover;
import tollgate.validator.execution.Certified;
import tollgate.validator.execution.Executed;

/** Takes one validator from a proposed change to the end of its epoch. Only the loop may use it. */
public final class Succession {
  private static final System.Logger LOG = System.getLogger(Succession.class.getName());
  private static final long SIGN_AGAIN_MICROS = 1_000_000;

  /** How long a follower that has missed the last cut waits for it, with nothing to run. */
  private static final long STRANDED_MICROS = 3_000_000;

  /** A member gets only what is on its way, since peers who have moved on serve it no more. */
  private static final long STRANDED_MEMBER_MICROS = 1_500_000;

  /** After longer than this, the next epoch may have gone far without us. */
  private static final long UNBROKEN_MICROS = 5_000_000;

  /** The validator, as its succession sees it. */
  public interface Incumbent {
    int rules();

    /** Whether it is loading or saving its state, or has final cuts to run. */
    boolean isBusy();

    VoteMemory voteMemory();

    boolean isReady();

    /** Whether a restart would find itself in this epoch. */
    boolean isSettled();

    /** Whether it is ready, or votes on its disk's word. */
    boolean mayVote();

    boolean isFollower();

    long savedHeight();

    /** Whether its open ledger has run the epoch's last cut, and that result is certified. */
    boolean holdsLastState();

    /** See {@link Consensus#relyOn}. */
    void relyOn(BitSet survivors);

    void onPayloadWaiting();

    /** See {@link Consensus#syncCuts}. */
    void syncCuts(Runnable done);

    void sign(Checkpoint checkpoint);

    /** Runs a task once it is clear that nothing certified here contradicts a handover. */
    void unlessForked(Handover heard, Runnable follow);

    /** Says that the epoch has ended with a cut, so that only its own disk can bring it there. */
    void onEnded(Hash lastCut);

    void onCertificate(Certificate certificate);
  }

  private final Host host;
  private final Committee committee;
  private final List<Handover> earlier;
  private final Incumbent incumbent;
  private final HandoverNote note;
  private Runnable onEnded = () -> {};
  private @Nullable ApprovedChange toPropose;
  private boolean hasProposed;
  private @Nullable ApprovedChange recovery;
  private @Nullable Checkpoint last;

  /** The last checkpoint, once its cut is on our disk. */
  private @Nullable Checkpoint signed;

  /** Whether an earlier run has gone on to the next epoch from this disk. */
  private boolean hasGoneOn;

  private boolean isStopped;
  private boolean isPassing;
  private boolean hasServed;
  private @Nullable Handover handover;
  private long signedMicros;
  private long busyMicros;

  public Succession(Host host, Committee committee, List<Handover> earlier, Incumbent incumbent) {
    this.earlier = earlier;
    this.host = host;
    this.committee = committee;
    this.incumbent = incumbent;
    this.note = new HandoverNote(host.disk(), committee);
  }

  /** For a process's first epoch: takes up a move that an earlier run did not make durable. */
  public void start() {
    hasGoneOn = note.exists();
    if (hasGoneOn) {
      note.read().ifPresent(this::follow);
    }
  }

  /** Whether this disk has gone on to the next epoch, and so accounts for votes there. */
  public boolean hasNotedMove() {
    return note.exists();
  }

  /** At a fork: it never moves on. */
  public void stop() {
    isStopped = true;
  }

  /** Has a task run as soon as our own result for the last cut is certified, to move on at once. */
  public void whenEnded(Runnable task) {
    onEnded = task;
  }

  /**
   * Takes a change for our lane, which has been {@linkplain ApprovedChange#verified verified} in
   * this epoch.
   *
   * @throws MalformedException if it cannot be proposed
   */
  public void propose(ApprovedChange change) {
    if (incumbent.rules() < change.rulesMin()) {
      throw new MalformedException(
          "the committee can change %sonly from rules %d on"
              .formatted(
                  change instanceof CommitteeChange ? "" : "by a difference ", change.rulesMin()));
    }
    queue(change);
    incumbent.onPayloadWaiting();
  }

  /** Before the start: takes a recovery. Throws {@link MalformedException} at a false one. */
  public void recover(ApprovedChange order) {
    List<PublicKey> whole = order.verified(committee, earlier).survivors();
    recovery = order;
    LOG.log(WARNING, "recovering from a disaster, on the disks of " + whole);
    queue(order);
    BitSet survivors = new BitSet();
    whole.forEach(it -> survivors.set(committee.indexOf(it).orElseThrow()));
    incumbent.relyOn(survivors);
  }

  /** The rules that a recovery needs, or 0 if this is none. */
  public int rulesToRecover() {
    return recovery == null ? 0 : recovery.rulesMin();
  }

  /** Whether a payload is a change that would end a recovery in the place of its own. */
  public boolean isRival(byte[] payload) {
    if (recovery == null || !ApprovedChange.isPayload(payload)) {
      return false;
    }
    try {
      return !ApprovedChange.fromPayload(payload).lineupHash().equals(recovery.lineupHash());
    } catch (MalformedException _) {
      return false;
    }
  }

  /** Whether every cut has room for it. */
  public static boolean fits(ApprovedChange change) {
    return change.toPayload().length <= Block.SURE_PAYLOAD_BYTES;
  }

  private void queue(ApprovedChange change) {
    if (!fits(change)) {
      throw new MalformedException("a change has at most " + Block.SURE_PAYLOAD_BYTES + " bytes");
    }
    // Consensus proposes a payload until it is final, and the first ends the epoch.
    if (!hasProposed) {
      hasProposed = true;
      toPropose = change;
    }
  }

  public Optional<byte[]> nextPayload() {
    if (toPropose == null || incumbent.rules() < toPropose.rulesMin()) {
      return Optional.empty();
    }
    Optional<byte[]> payload = Optional.of(toPropose.toPayload());
    toPropose = null;
    return payload;
  }

  /**
   * Signs the cut's checkpoint. That of the last waits for the disk: its signers must replay it.
   */
  public void onExecuted(Executed cut) {
    noteService();
    if (toPropose != null) {
      incumbent.onPayloadWaiting();
    }
    if (cut.ending() == null) {
      incumbent.sign(cut.checkpoint());
      return;
    }
    last = cut.checkpoint();
    incumbent.syncCuts(() -> signLast(cut.checkpoint()));
    if (handover != null) {
      // A ledger that was dropped may have used the certificate up, and no peer sends it again.
      follow(handover);
    }
  }

  /** As {@link Consensus#syncCuts}, but no state rests on a cut past the last that we signed. */
  public void syncCuts(Runnable done) {
    if (handover != null && handover.last().equals(signed)) {
      done.run();
    } else {
      incumbent.syncCuts(done);
    }
  }

  private void signLast(Checkpoint durable) {
    signed = durable;
    // Until then a restart would begin an epoch earlier, and could pass over this one's cuts.
    if (incumbent.isSettled()) {
      signedMicros = host.loop().nowMicros();
      incumbent.sign(durable);
    }
  }

  public void onCertified(Certified certified) {
    Executed cut = certified.cuts().getLast();
    Ending ending = cut.ending();
    if (ending != null) {
      isPassing = handover == null && !hasGoneOn;
      learn(new Handover(ending.next(), ending.cutHash(), cut.checkpoint(), certified.votes()));
      host.loop()
          .after(
              0,
              () -> {
                onEnded.run();
                isPassing = false;
              });
    }
  }

  /** Whether the epoch has ended within this turn of the loop, so that clients need not notice. */
  public boolean isPassing() {
    return isPassing;
  }

  /** Takes this epoch's verified handover, which peers may have left with before we saw it. */
  public void onHandover(Handover heard) {
    incumbent.unlessForked(heard, () -> follow(heard));
  }

  private void follow(Handover heard) {
    learn(heard);
    incumbent.onCertificate(committee.certify(heard.votes()).orElseThrow());
  }

  /** How this epoch ended, once that is certified. */
  public Optional<Handover> handover() {
    return Optional.ofNullable(handover);
  }

  /**
   * Whether this process could vote before the epoch ended. No earlier run can then have reached a
   * later one, so however long the move takes, it may {@link Consensus#presumeDiskCurrent} there.
   */
  public boolean hasServed() {
    return hasServed;
  }

  /** Whether this is a ready member whose key has not signed the epoch's last checkpoint. */
  public boolean isInOffice() {
    return !incumbent.isFollower() && incumbent.isReady() && knowsOfNoEnd();
  }

  private boolean knowsOfNoEnd() {
    return last == null && handover == null && !hasGoneOn;
  }

  private void noteService() {
    hasServed |= knowsOfNoEnd() && incumbent.mayVote();
  }

  public void tick() {
    noteService();
    long now = host.loop().nowMicros();
    if (handover != null) {
      incumbent.onEnded(handover.cutHash());
      busyMicros = incumbent.isBusy() ? now : busyMicros;
    }
    // No later checkpoint will stand in for this one, if we could not vote when it was made.
    if (signed != null && handover == null && now - signedMicros >= SIGN_AGAIN_MICROS) {
      signLast(signed);
    }
  }

  /** Whether we have the last state, open or on the disk, or this epoch will not bring us to it. */
  public boolean mayMoveOn() {
    if (handover == null || !incumbent.isSettled() || isStopped) {
      return false;
    }
    long patienceMicros = incumbent.isFollower() ? STRANDED_MICROS : STRANDED_MEMBER_MICROS;
    return incumbent.holdsLastState()
        || (!incumbent.isBusy()
            && (incumbent.savedHeight() >= handover.last().height()
                || host.loop().nowMicros() - busyMicros >= patienceMicros));
  }

  /** See {@link Incumbent#holdsLastState}. */
  public boolean holdsLastState() {
    return incumbent.holdsLastState();
  }

  /** Whether the ledger that is open is the one that a later committee starts from. */
  public boolean keepsLedgerFor(Committee later) {
    return incumbent.holdsLastState()
        && last != null
        && last.hash().equals(later.start().checkpoint());
  }

  /** Whether a validator that takes its ledger to the next epoch may {@link Consensus#carryOn}. */
  public boolean isUnbroken() {
    return (incumbent.isReady() || hasCarriedRecovery())
        && !hasGoneOn
        && last != null
        && Math.abs(host.loop().wallMicros() - 1000 * last.timeMs()) < UNBROKEN_MICROS;
  }

  /**
   * A recovery ends before anyone is past the fence. But a survivor that voted in it has heard
   * every other in this epoch, so no later one had begun.
   */
  private boolean hasCarriedRecovery() {
    return hasServed
        && recovery != null
        && handover().filter(it -> it.next().isRecovery()).isPresent()
        && incumbent.voteMemory() == VoteMemory.OWN;
  }

  /**
   * Prepares the vote log of a later epoch. It may be repeated, even after votes there.
   *
   * @param isAheadOfDisk whether a restart would still find itself in this epoch
   */
  public void prepareFor(Committee later, boolean isAheadOfDisk) {
    var disk = EpochDisk.of(host.disk(), later);
    boolean isWhole =
        isSureOfNoLaterVote()
            && (!hasGoneOn || Consensus.remembersVotes(EpochDisk.after(host.disk(), committee), 0));
    if (!isWhole || !Consensus.isFormatted(disk)) {
      disk.names().forEach(disk::delete);
      disk.syncNames();
      if (isWhole) {
        Consensus.format(disk);
      }
    }
    if (isAheadOfDisk) {
      note.write(handover().orElseThrow());
    }
  }

  /** The survivors' word counts only where the handover shows that it was taken. */
  private boolean isSureOfNoLaterVote() {
    if (incumbent.isFollower()) {
      return Consensus.remembersVotes(EpochDisk.of(host.disk(), committee), 0);
    }
    return switch (incumbent.voteMemory()) {
      case OWN -> true;
      case BORROWED -> handover != null && handover.next().isRecovery();
      case NONE -> false;
    };
  }

  private void learn(Handover ended) {
    if (handover == null) {
      handover = ended;
      busyMicros = host.loop().nowMicros();
      LOG.log(
          INFO,
          "epoch %d ended at height %d"
              .formatted(committee.domain().epoch(), ended.last().height()));
      if (recovery != null && !ended.next().isRecovery()) {
        LOG.log(
            WARNING,
            "an earlier change ended the epoch, and not this recovery. Recover the next epoch if it"
                + " has too few whole disks");
      }
    }
  }
}

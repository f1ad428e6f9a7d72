package tollgate.consensus;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.crypto.Ballot;
import tollgate.crypto.Committee;
import tollgate.crypto.Signer;
import tollgate.crypto.Votes;
import tollgate.host.Disk;
import tollgate.host.Host;

/** One validator's part in ordering payloads. Every method is called on the host's loop. */
public final class Consensus implements Ordering {
  private final Host host;
  private final Context context;
  private final Application application;
  private final Clocks clocks;
  private final DiskTrust trust;
  private @Nullable Run run;
  private VoteTrace trace = VoteTrace.NONE;
  private long votedView;
  private @Nullable String proofOfAge;
  private boolean isUnbroken;
  private Optional<Legacy> legacy = Optional.empty();
  private final BitSet survivors = new BitSet();

  public Consensus(
      Host host, Committee committee, Signer signer, Tuning tuning, Application application) {
    int self =
        committee
            .indexOf(signer.identity())
            .orElseThrow(
                () -> new MalformedException(signer.identity() + " is not in the committee"));
    Groups groups = new Groups(committee);
    Counters counters = new Counters();
    Peers peers = new Peers(host, self, committee.size(), groups, counters);
    Terms terms = new Terms(committee, tuning);
    this.host = host;
    this.application = application;
    Pace pace = new Pace(tuning.cutMicros());
    context =
        new Context(host.loop(), committee, signer, tuning, terms, groups, peers, pace, counters);
    clocks = new Clocks(context);
    trust = new DiskTrust(context);
  }

  /**
   * Prepares a disk for a network that has never run. On any other occasion this would let a
   * validator forget its votes: an empty disk needs no preparing.
   */
  public static void format(Disk disk) {
    VoteLog.format(disk);
  }

  /** Whether a disk was formatted, and has not been found lost since. It reads no vote. */
  public static boolean isFormatted(Disk disk) {
    return VoteLog.isIntact(disk);
  }

  /**
   * Whether a stopped validator's disk has never been lost or damaged, or has caught up since, and
   * reaches a view in which its key is known to have voted.
   */
  public static boolean remembersVotes(Disk disk, long votedView) {
    if (VoteLog.isIntact(disk)) {
      new Archive(disk, () -> VoteLog.markLost(disk)).close();
    }
    return VoteLog.reaches(disk, votedView);
  }

  /** Reads the disk, and hands the application the final cuts that follow the anchor. */
  @Override
  public void start(Anchor anchor) {
    trace.read().ifPresent(it -> clocks.onPassed(it.passedMs()));
    run = new Run(host, context, application, anchor, clocks, trust, trace);
    run.begin(votedView, survivors, isUnbroken);
    legacy.filter(_ -> isUnbroken).ifPresent(run::inherit);
    if (proofOfAge != null) {
      run.onOldDisk(proofOfAge);
    }
  }

  /**
   * Before the start: says that this key has voted in a view, as {@link Status#votedView} once
   * showed. A disk that does not reach so far is old.
   */
  public void expectVoteIn(long view) {
    votedView = view;
  }

  /** Before the start: takes proof that the disk is old, and so lost. */
  public void onOldDisk(String proof) {
    proofOfAge = proof;
  }

  /**
   * Before the start: says that the disk is a copy, and so may be old. In a stall, nothing then
   * stands in for the answers of silent peers, and it bears no one out.
   */
  public void doubtDisk() {
    trust.setCopy(true);
  }

  /**
   * Before the start: says that this is a new validator's launch, or that this very process could
   * vote before the last epoch ended. In a stall it then waits only 10 s for silent peers. The
   * caller must not have learnt this from a disk.
   */
  public void presumeDiskCurrent() {
    trust.presumeCurrent();
  }

  /**
   * Before the start: says that this very process was ready before the last epoch ended, or had a
   * quorum's word that it had not. No earlier run can then have voted in this one, so it votes as
   * soon as it has caught up.
   */
  public void enterUnvoted() {
    trust.onUnvoted();
  }

  /** Before the start: takes up what an earlier run on this machine has left, and keeps it up. */
  public void traceVotesIn(VoteTrace memory) {
    trace = memory;
  }

  /**
   * Takes an operator's word that the disk was not restored, in place of the {@link
   * Warnings#awaited} peers' answers. Returns false if it is known to be a copy, and must wait.
   */
  public boolean vouchForDisk() {
    return trust.vouch();
  }

  /**
   * Before the start: says that this very process was ready in the epoch before, and ran its last
   * cut. So its key has cast no vote in this one, and it needs no fence.
   */
  @Override
  public void carryOn() {
    isUnbroken = true;
  }

  /**
   * Before the start: takes what an earlier epoch has learnt in this process. That is the time that
   * has passed, whatever wall clocks say, the pace, and any {@link Legacy}.
   */
  public void inherit(Consensus before) {
    clocks.onPassed(before.clocks.passedMs());
    context.pace().inherit(before.context.pace());
    legacy = Optional.ofNullable(before.run).flatMap(it -> it.legacyFor(context));
  }

  /**
   * Before the start, after a disaster: lets a lost disk vote again, above all that these members
   * show. Every quorum must hold one of them, and no peer may remember the lost disks' votes.
   */
  public void relyOn(BitSet members) {
    survivors.or(members);
  }

  /** Stops for good, at a fork. Nothing more is sent, decided or delivered. */
  @Override
  public void stop() {
    context.peers().mute();
    if (run != null) {
      run.onFork();
    }
  }

  @Override
  public void sayLastWords(Votes last) {
    context.peers().sendToAll(new Message.Vote(last));
  }

  @Override
  public void close() {
    if (run != null) {
      run.close();
    }
  }

  /** Says that two processes take turns to link to us with a peer's key. */
  public void onTwin(int peer) {
    if (run != null) {
      run.onTwin(peer);
    }
  }

  /** Takes a frame whose first byte is below {@link Message#TAG_END}. */
  @Override
  public void onFrame(int peer, byte[] frame) {
    if (run == null || context.peers().isMuted() || context.peers().isBlamed(peer)) {
      return;
    }
    if (frame.length > 0 && frame[0] > Message.LAST_TAG) {
      context.counters().count("frames_passed_over");
      return;
    }
    Message message;
    try {
      message = Message.fromFrame(frame);
    } catch (MalformedException e) {
      context.peers().blame(peer, "a malformed frame: " + e.getMessage());
      return;
    }
    context.peers().onHeard(peer);
    run.onMessage(peer, message);
  }

  /** Says that {@link Application#nextPayload} may have something. */
  @Override
  public void offer() {
    if (run != null) {
      run.offer();
    }
  }

  @Override
  public long microsUntilBlock() {
    return run == null ? 0 : run.microsUntilBlock();
  }

  /** Says that work is left over for later cuts, so that they should come soon even if empty. */
  @Override
  public void hurry() {
    started().hurry();
  }

  /** Votes for the result of a height. It does nothing if that is certified or we may not vote. */
  @Override
  public void signCheckpoint(long height, Hash digest) {
    started().signCheckpoint(height, digest);
  }

  /**
   * Verified votes for a checkpoint that is not yet certified, from at least {@link
   * Committee#overlap} validators. They are verified only when this asks, and once.
   */
  @Override
  public Optional<Votes> shortCertificate(Ballot checkpoint) {
    return started().shortCertificate(checkpoint);
  }

  /**
   * Carries on from a snapshot: the next final cut that the application gets follows the anchor.
   */
  @Override
  public void jumpTo(Anchor anchor) {
    started().jumpTo(anchor);
  }

  /**
   * Makes the delivered cuts durable. A snapshot must wait for this: a restart from it forgets the
   * votes below it, and peers that are a little behind may find those cuts nowhere else.
   */
  @Override
  public void syncCuts(Runnable done) {
    started().syncCuts(done);
  }

  /** Says that a cut is final, as a handover shows of its last. It counts if we hold that cut. */
  @Override
  public void onProvenFinal(Hash cut) {
    if (run != null) {
      run.onProvenFinal(cut);
    }
  }

  @Override
  public void onLastCuts(List<WholeCut> cuts) {
    if (run != null) {
      run.onLastCuts(cuts);
    }
  }

  @Override
  public VoteMemory voteMemory() {
    return run == null ? VoteMemory.NONE : run.voteMemory();
  }

  /** Frees the cuts below a height. */
  @Override
  public void pruneBelow(long height) {
    started().pruneBelow(height);
  }

  @Override
  public Supplier<List<byte[]>> readCuts(long fromHeight, long toHeight) {
    return started().readCuts(fromHeight, toHeight);
  }

  @Override
  public Optional<Long> keptAbove(long height) {
    return started().keptAbove(height);
  }

  @Override
  public List<Cut> promisedCuts() {
    return started().promisedCuts();
  }

  @Override
  public void keep(Cut cut) {
    started().keep(cut);
  }

  @Override
  public long heldHeight() {
    return started().heldHeight();
  }

  @Override
  public boolean isStarted() {
    return run != null;
  }

  @Override
  public boolean mayVote() {
    return run != null && run.mayVote();
  }

  @Override
  public boolean isReady() {
    return run != null && run.standing() == Standing.READY;
  }

  /** Whether nothing is being finalized, and no quorum answers. */
  @Override
  public boolean isCutOff() {
    return run != null && run.isCutOff();
  }

  public Status status() {
    return started().status();
  }

  private Run started() {
    return Objects.requireNonNull(run, "consensus has not started");
  }
}

package tollgate.consensus;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import tollgate.codec.Hash;
import tollgate.crypto.Ballot;
import tollgate.crypto.Votes;

/**
 * What supplies an {@link Application} with final cuts and with certificates for their results:
 * {@link Consensus} on a member, and a feed on a follower. The ledger, history and API know no more
 * of it than this, so it can be replaced while they live on. Every call is made on the loop.
 *
 * <p>The methods with a default concern one who votes, and the default is a non-voter's answer.
 */
public interface Ordering {
  /** Begins to hand the application the final cuts that follow the anchor. */
  void start(Anchor anchor);

  /** Carries on from a snapshot: the next final cut follows the anchor. */
  void jumpTo(Anchor anchor);

  /** Stops for good. Nothing more is sent or delivered. */
  void stop();

  /**
   * Before the start: says that this very process was ready in the epoch before, and ran its end.
   */
  void carryOn();

  /**
   * Shows peers the certificate of the epoch's last checkpoint, as they can ask us nothing more.
   */
  default void sayLastWords(Votes last) {}

  /** For the bulk worker, once nothing else of this runs: syncs its files, and lets go of them. */
  void close();

  boolean isStarted();

  /** Whether it has reached the network's present since it started. */
  boolean isReady();

  /** Takes a frame that is not about snapshots, history or rules. */
  void onFrame(int peer, byte[] frame);

  /** Takes the result of a height that has run, and votes for it if it may. */
  void signCheckpoint(long height, Hash digest);

  /** Makes the delivered cuts durable. */
  void syncCuts(Runnable done);

  /** Says that no member needs the cuts below a height. */
  void pruneBelow(long height);

  /**
   * A job for the bulk worker, which reads some delivered cuts from one height up to another at
   * most, each as a {@link WholeCut}'s bytes. It finds none if the first is not kept.
   */
  Supplier<List<byte[]>> readCuts(long fromHeight, long toHeight);

  /** The next height above one whose cut it keeps, if it can tell at once. */
  default Optional<Long> keptAbove(long height) {
    return Optional.empty();
  }

  /** Right after the start: the greatest height of a cut that a voter has found on its disk. */
  default long heldHeight() {
    return 0;
  }

  /** Those that a voter has voted for, and a jump would drop. Not all of them need be final. */
  default List<Cut> promisedCuts() {
    return List.of();
  }

  /** Archives one of those, out of turn. The caller must have proof that it is final. */
  default void keep(Cut cut) {}

  /** Says that {@link Application#nextPayload} may have something. */
  default void offer() {}

  /** How long a payload that was offered now would wait for its block, at the least. */
  default long microsUntilBlock() {
    return 0;
  }

  /** Says that work is left over for later cuts. */
  default void hurry() {}

  /** Says that a cut is final, as a handover shows of its last. */
  default void onProvenFinal(Hash cut) {}

  /** Takes cuts that a chain of hashes links to the last one of the epoch, oldest first. */
  default void onLastCuts(List<WholeCut> cuts) {}

  default Optional<Votes> shortCertificate(Ballot checkpoint) {
    return Optional.empty();
  }

  default boolean mayVote() {
    return false;
  }

  default VoteMemory voteMemory() {
    return VoteMemory.NONE;
  }

  /** Whether nothing is being finalized, and no quorum answers. */
  default boolean isCutOff() {
    return false;
  }
}

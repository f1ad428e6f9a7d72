package tollgate.consensus;

import java.util.Map;
import java.util.Optional;
import tollgate.crypto.Certificate;
import tollgate.crypto.Votes;

/** What consensus orders payloads for. Every call is made on the loop. */
public interface Application {
  /** The next payload for our own lane, if one waits. Consensus proposes it until it is final. */
  Optional<byte[]> nextPayload(int bytesMax);

  /** About how much waits for that payload. The more it is, the sooner a block is made. */
  default long waitingBytes() {
    return 0;
  }

  /**
   * A block has arrived, or been made here, and may become final. The same instance later reaches
   * either {@link #onFinal} or {@link #onBlockDropped}.
   */
  void onBlock(Block block);

  void onBlockDropped(Block block);

  /** The next final cut. Heights follow one another from the latest anchor given to consensus. */
  void onFinal(FinalCut cut);

  /** A checkpoint certified above all before it. It may be ahead of execution, and skip heights. */
  void onCheckpoint(Certificate certificate);

  /** Whether a certificate for this height is wanted at once. If not, a later one may stand in. */
  default boolean awaitsCheckpoint(long height) {
    return true;
  }

  /** A cut is finalized above all before it. It may be ahead of {@link #onFinal}, and skip cuts. */
  default void onFinalization(Certificate certificate) {}

  /** {@link Consensus#shortCertificate} may have something new. */
  default void onShortSum() {}

  /** A peer shows a checkpoint that is no news, unless it is another history's. Unverified. */
  default void onOldCheckpoint(int peer, Votes claimed) {}

  /** Two finalizations conflict. Consensus has stopped, and must not run on this disk again. */
  default void onFork(Fork fork) {}

  /**
   * Peers no longer hold the cuts that we need next. Fetch a snapshot, and call {@link
   * Consensus#jumpTo}. The call repeats for as long as that is so.
   */
  void onHistoryGone();

  /**
   * The last height that has been run. Cuts are handed over only a little ahead of it. Those after
   * an epoch's last must count as run, or the {@link Brake} could stop the few who took that cut as
   * final by a {@link Rider}, and have no certificate to show the rest.
   */
  long executedHeight();

  /** Whether it keeps up only by skipping cuts, so that its core has no room for duties. */
  default boolean isTrailing() {
    return false;
  }

  /** Whether state or receipts are still being fetched, so that we may not yet become ready. */
  boolean isRestoring();

  /**
   * Whether neither to propose a block nor to vote for a cut that holds it. It still becomes final
   * if it was notarized before. The answer for a block must not change within a run.
   */
  default boolean shuns(Block block) {
    return false;
  }

  /**
   * Whether a final cut with this block may be the epoch's last. The answer may turn to no once the
   * block has been checked.
   */
  default boolean mayEndEpoch(Block block) {
    return false;
  }

  /** What a leader knows of a block. */
  enum Prospect {
    SOUND,
    /** It may end the epoch, and its lane waits until we know. */
    UNCHECKED,
    /** It would seem to voters to end the epoch, and would not. We pass it over. */
    MISLEADING
  }

  /** Asked before we propose a block. It begins the check that the answer needs. */
  default Prospect prospectOf(Block block) {
    return Prospect.SOUND;
  }

  /**
   * How long cuts have lately taken from their proposal to finality, and what a slowed pace adds.
   * No queue is in that.
   */
  default void onRound(long micros) {}

  /** Whether the epoch's last cut has been run. */
  default boolean hasEpochEnded() {
    return false;
  }

  /**
   * A block's cost: how many bytes of ordinary payload take as long to check. It must follow from
   * the payload alone, so that all agree on it. It may be asked often.
   */
  default long costOf(Block block) {
    return block.payload().length;
  }

  /** What waits in the ledger for a later cut, at the last height that has been run, by lane. */
  default Map<Integer, Long> queuedBytes() {
    return Map.of();
  }

  /** Whether there is room just now for what more cuts would leave on the disk. */
  default boolean hasRoom() {
    return true;
  }

  /** The share of the last second or so in which a final cut was waiting to run, or running. */
  double busyShare();

  /** How many times the usual load the network is set to carry. Cuts may be that much larger. */
  default int capacity() {
    return 1;
  }

  /** Whether to leave a lane's blocks out of the cuts that we propose, for now. */
  boolean isHeldBack(int lane);
}

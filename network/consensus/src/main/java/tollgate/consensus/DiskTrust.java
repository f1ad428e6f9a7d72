package tollgate.consensus;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Decides whether a restarted validator may vote on its disk's word, when nothing is being
 * finalized. A restored disk can look exactly like one that lost power, and the peers that saw its
 * later votes may be the silent ones. So silence proves nothing, however long it lasts.
 *
 * <p>Whatever was certified had a quorum's votes, and one answer from a voter that remembers shows
 * it to us. Either of these makes sure of such an answer:
 *
 * <ul>
 *   <li><b>More are ready than a quorum leaves out.</b> One of them is in every quorum, and a ready
 *       validator has forgotten nothing. This holds however many disks were restored.
 *   <li><b>Nine-tenths of all have answered, and are neither lost nor copies.</b> They share over
 *       2/3 - 1/10 = 17/30 of the committee with every quorum, all of whom would have to be
 *       restored unnoticed, or lie. A lost disk remembers nothing, so its answer is no better than
 *       silence.
 * </ul>
 *
 * <p>A disk that is known to be a copy is no witness, not even for itself. It makes a wide restore
 * likely, and so also waits for the last tenth.
 *
 * <p>Within the fault limit over two-thirds are ready, so the first holds, except where no one is
 * ready yet: at a launch, after a handover, and in a recovery. There the process has a reason of
 * its own to {@linkplain #presumeCurrent presume} its disk current, or proof that its key is
 * {@linkplain #onUnvoted yet to vote}. In any other case it takes an operator's {@linkplain #vouch
 * word}. Neither is written down, or a restore would bring it back.
 */
final class DiskTrust {
  /** How long silent peers have to show up a disk that is presumed current. */
  static final long DOUBT_MICROS = 10_000_000;

  private final Context context;
  private final BitSet answered = new BitSet();
  private final BitSet ready = new BitSet();

  /** By each one's latest answer, since a peer may find out that its disk is old. */
  private final BitSet unlost = new BitSet();

  private final BitSet originals = new BitSet();
  private boolean isCopy;
  private boolean isSurvivor;
  private boolean isUnvoted;
  private boolean isPresumed;
  private boolean isVouchedFor;

  DiskTrust(Context context) {
    this.context = context;
  }

  /** See {@link Consensus#doubtDisk}. */
  void setCopy(boolean isCopy) {
    this.isCopy = isCopy;
  }

  boolean isCopy() {
    return isCopy;
  }

  /** A recovery's order names this disk. */
  void onNamedSurvivor() {
    isSurvivor = true;
  }

  /** Whether the lost disks are waiting for an answer that a copy cannot give. */
  boolean holdsUpRecovery() {
    return isSurvivor && isCopy && answered.cardinality() >= context.committee().quorum() - 1;
  }

  /** See {@link Consensus#presumeDiskCurrent}. */
  void presumeCurrent() {
    isPresumed = true;
  }

  /** See {@link Consensus#enterUnvoted}. */
  void onUnvoted() {
    isUnvoted = true;
  }

  boolean isUnvoted() {
    return isUnvoted;
  }

  boolean isPresumed() {
    return isPresumed;
  }

  /** See {@link Consensus#vouchForDisk}. */
  boolean vouch() {
    if (isUnheardCopy()) {
      return false;
    }
    if (holdsUpRecovery()) {
      // The order was the operators' word for the original, and this renews it for the copy.
      isCopy = false;
    } else {
      isVouchedFor = true;
    }
    return true;
  }

  void onAnswer(int peer, Standing standing, boolean isFromCopy) {
    answered.set(peer);
    unlost.set(peer, standing != Standing.LOST);
    originals.set(peer, unlost.get(peer) && !isFromCopy);
    if (standing == Standing.READY) {
      ready.set(peer);
    }
  }

  /** Another process has voted with our key, so nothing that was said of this disk still holds. */
  void onTwin() {
    List.of(answered, ready, unlost, originals).forEach(BitSet::clear);
    isUnvoted = false;
    isPresumed = false;
    isVouchedFor = false;
  }

  /**
   * Whether a quorum's answers will do at once for an epoch's first cut. That only shortens a wait
   * which time alone would end: a disk that was copied at a handover knows of no cut either.
   */
  boolean needsNoWait() {
    return !isCopy && (isPresumed || isBorneOut());
  }

  /** Whether the disk may be trusted, so long after a quorum had answered. */
  boolean holdsAfter(long silenceMicros) {
    return isBorneOut() || isVouchedFor || (mayOutwait() && silenceMicros > DOUBT_MICROS);
  }

  /** Whether the answers alone are enough. */
  boolean isBorneOut() {
    return ready.cardinality() > context.committee().faultsMax()
        || (hasHeardAll() && mayOutwait())
        || (10 * members(this::isOriginal).size() >= 9 * context.committee().size()
            && !isUnheardCopy());
  }

  /** See {@link Warnings#awaited}. It is empty if time alone will end the wait. */
  List<Integer> awaited() {
    if (holdsAfter(Long.MAX_VALUE)) {
      return List.of();
    }
    List<Integer> missing = members(it -> it != context.self() && !unlost.get(it));
    return missing.isEmpty() ? members(it -> !isOriginal(it)) : missing;
  }

  private boolean isOriginal(int member) {
    return member == context.self() ? !isCopy : originals.get(member);
  }

  List<Integer> lostPeers() {
    return members(it -> answered.get(it) && !unlost.get(it));
  }

  private List<Integer> members(IntPredicate test) {
    return IntStream.range(0, context.committee().size()).filter(test).boxed().toList();
  }

  private boolean mayOutwait() {
    return (isPresumed || context.tuning().outwaitsSilence()) && !isUnheardCopy();
  }

  /** Whether no one's word will do, since the disk is a copy and some peer has yet to answer. */
  private boolean isUnheardCopy() {
    return isCopy && !hasHeardAll();
  }

  private boolean hasHeardAll() {
    return answered.cardinality() == context.committee().size() - 1;
  }
}

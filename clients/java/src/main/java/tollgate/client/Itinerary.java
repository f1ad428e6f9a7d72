package tollgate.client;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The order in which one job tries the validators: the preferred ones, then all the others. */
final class Itinerary {
  private static final int BUSY_ANSWERS_PER_RETURN = 4;

  private final List<Peer> peers;
  private final List<Integer> preference;
  private final List<Integer> only;
  private final int start;
  private final BitSet tried = new BitSet();

  private final BitSet inUse = new BitSet();

  private boolean wantsArchive;
  private boolean isScattered;
  private int busyAnswers;
  private @Nullable Peer toRevisit;
  private boolean isRevisitDue;
  private Set<String> doubtedRegions = Set.of();

  Itinerary(List<Peer> peers, List<Integer> preference, List<Integer> only) {
    this.peers = peers;
    this.preference = preference;
    this.start = ThreadLocalRandom.current().nextInt(peers.size());
    this.only = only;
  }

  /** The best validator that is not in use, which it then is. */
  Optional<Peer> next() {
    if (isRevisitDue && toRevisit != null && !inUse.get(toRevisit.index())) {
      isRevisitDue = false;
      inUse.set(toRevisit.index());
      return Optional.of(toRevisit);
    }
    Optional<Peer> best = peek();
    best.ifPresent(this::use);
    return best;
  }

  /** Who would be next, a revisit apart. */
  Optional<Peer> peek() {
    Peer best = null;
    int bestRank = Integer.MAX_VALUE;
    int first = isScattered ? preference.size() : 0;
    for (int i = first; i < preference.size() + peers.size() && bestRank > 0; i++) {
      Peer peer = peers.get(i < preference.size() ? preference.get(i) : (start + i) % peers.size());
      boolean isBarred = !only.isEmpty() && !only.contains(peer.index());
      int rank = isBarred || inUse.get(peer.index()) ? Integer.MAX_VALUE : rank(peer);
      if (rank < bestRank) {
        best = peer;
        bestRank = rank;
      }
    }
    return Optional.ofNullable(best);
  }

  void release(Peer peer) {
    inUse.clear(peer.index());
  }

  /** Validators fail by the region, so after one is silent its neighbours are a poor bet. */
  void doubtRegionOf(Peer peer) {
    doubtedRegions = new HashSet<>(doubtedRegions);
    doubtedRegions.add(peer.region());
  }

  /**
   * A flooded door lets a newcomer in once it has waited there, so every fourth try goes back to
   * one that was busy. It is another each time, since a liar may always be.
   */
  void onBusy(Peer peer) {
    int turn = ++busyAnswers % BUSY_ANSWERS_PER_RETURN;
    if (turn == BUSY_ANSWERS_PER_RETURN / 2) {
      toRevisit = peer;
    }
    isRevisitDue = turn == 0;
  }

  /** From now on, the preferred ones are no likelier than the others. */
  void scatter() {
    isScattered = true;
  }

  /** From now on, those that are known to keep old history come first. */
  void preferArchives() {
    wantsArchive = true;
  }

  boolean wantsArchive() {
    return wantsArchive;
  }

  private int rank(Peer peer) {
    return (tried.get(peer.index()) ? 32 : 0)
        + (wantsArchive && !peer.isArchive() ? 16 : 0)
        + (isLastResort(peer) ? 8 : 0)
        + (peer.isTrusted() && !peer.idles() ? 0 : 4)
        + (doubtedRegions.contains(peer.region()) ? 2 : 0)
        + (peer.standing() == Peer.Standing.MOVED ? 1 : 0);
  }

  /** A job prefers followers if its answer has a proof. For any other they may only be archives. */
  private boolean isLastResort(Peer peer) {
    return peer.standing() == Peer.Standing.LEFT
        || (peer.standing() == Peer.Standing.FOLLOWER && !preference.contains(peer.index()));
  }

  private void use(Peer peer) {
    if (tried.get(peer.index())) {
      tried.clear();
    }
    tried.set(peer.index());
    inUse.set(peer.index());
  }
}

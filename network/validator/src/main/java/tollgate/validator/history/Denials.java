package tollgate.validator.history;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import tollgate.protocol.Keeping;
import tollgate.validator.peers.Census;

/**
 * What peers have said of one height. They are asked in rounds, each once a round, until one serves
 * it or the denials are <i>complete</i>: all have denied it in one round, or a quorum lacks it,
 * more have pruned it than can lie, and no linked peer is left to ask. An archive may be the only
 * one to have what they have pruned, so another archive waits for all.
 *
 * <p>Members all ask each other, so one that seeks the height will find no more than we do. But a
 * follower's source has sources of its own. Its word that it seeks is "not yet", and denies nothing
 * unless it turns out to wait in a circle.
 */
final class Denials {
  /** Once the height counts as pruned, a peer that fails so often is passed over. */
  private static final int FAILURES_MAX = 2;

  private static final int DOUBLINGS_MAX = 4;

  private final Census census;
  private final boolean isMember;
  private final boolean needsAll;
  private final BitSet settled = new BitSet();
  private final BitSet denied = new BitSet();
  private final BitSet sending = new BitSet();
  private final BitSet asked = new BitSet();
  private final BitSet askedLeavers = new BitSet();
  private final BitSet denyingLeavers = new BitSet();
  private final NavigableMap<Integer, Long> leads = new TreeMap<>();

  /** Of those whose last word was a lack. One that has settled counts as the most. */
  private final Map<Integer, Integer> hopsByPeer = new HashMap<>();

  private final int[] failures;
  private final int[] lateAnswers;
  private int overruns;

  Denials(Census census, boolean isMember, boolean needsAll) {
    this.isMember = isMember;
    this.census = census;
    this.needsAll = needsAll;
    this.failures = new int[census.size()];
    this.lateAnswers = new int[census.size()];
  }

  void onLack(int peer, Lack lack, int hops) {
    if (lack == Lack.BEHIND || (lack == Lack.SEEKING && !isMember && hops < Denial.HOPS_MAX)) {
      onFailure(peer);
    } else {
      asked.set(peer);
      denied.set(peer);
      settled.set(peer, lack == Lack.SETTLED);
    }
    if (lack != Lack.BEHIND) {
      hopsByPeer.put(peer, lack == Lack.SETTLED ? Denial.HOPS_MAX : hops);
    }
  }

  /** Our own: none while any source has yet to say that it lacks the height. */
  int hops() {
    return isMember || hopsByPeer.isEmpty() || hopsByPeer.size() < census.size() - 1
        ? 0
        : Math.min(Denial.HOPS_MAX, 1 + Collections.min(hopsByPeer.values()));
  }

  /** It was silent, or lied. */
  void onFailure(int peer) {
    asked.set(peer);
    sending.clear(peer);
    failures[peer]++;
    hopsByPeer.remove(peer);
  }

  /** It was still sending when its turn ended. That is no failure, since it may only be slow. */
  void onOverrun(int peer) {
    asked.set(peer);
    sending.set(peer);
    overruns++;
  }

  /** How many timeouts a turn lasts. It doubles, since the record may be large and links thin. */
  long turnTimeouts() {
    return 2L << Math.min(overruns, 2 * DOUBLINGS_MAX);
  }

  /** It lacks the height, but names one in the same gap. That is no denial of the gap. */
  void onLead(int peer, long height) {
    onFailure(peer);
    leads.put(peer, height);
  }

  /** Gives a peer with the height that it named, once. */
  Map.Entry<Integer, Long> takeLead() {
    return leads.pollFirstEntry();
  }

  boolean hasLead() {
    return !leads.isEmpty();
  }

  /** It answered after it had been taken for silent. */
  void onLateAnswer(int peer) {
    lateAnswers[peer] = Math.min(failures[peer], Math.min(DOUBLINGS_MAX, lateAnswers[peer] + 1));
  }

  /** How many times the usual wait to allow. The one peer that has the height may be a slow one. */
  int stretch() {
    return 1 << Arrays.stream(lateAnswers).max().orElse(0);
  }

  void onLeaver(int leaver, boolean hasDenied) {
    askedLeavers.set(leaver);
    denyingLeavers.set(leaver, hasDenied);
  }

  boolean hasAskedLeaver(int leaver) {
    return askedLeavers.get(leaver);
  }

  boolean hasLeaverDenied(int leaver) {
    return denyingLeavers.get(leaver);
  }

  /** Those of the linked peers who are still to be asked in this round. */
  List<Integer> unasked(List<Integer> linked) {
    return linked.stream().filter(peer -> !asked.get(peer) && !isPassedOver(peer)).toList();
  }

  /** It is still to be asked in this round, or was asked and has denied nothing. */
  boolean mayYetServe(int peer) {
    return !denied.get(peer) && !isPassedOver(peer);
  }

  boolean areComplete(List<Integer> linked) {
    return keeping(linked) == Keeping.GONE;
  }

  Keeping keeping(List<Integer> linked) {
    int others = census.size() - 1;
    List<Keeping.Word> words = new ArrayList<>();
    denied.stream().forEach(_ -> words.add(new Keeping.Word(Keeping.GONE, needsAll)));
    for (int peer : linked) {
      if (mayYetServe(peer)) {
        words.add(new Keeping.Word(sending.get(peer) ? Keeping.HAS : Keeping.NOT_YET, needsAll));
      }
    }
    while (words.size() < others) {
      words.add(new Keeping.Word(Keeping.NO_WORD, needsAll));
    }
    return Keeping.of(words, goneMin());
  }

  /** Forgets all but the answers that cannot change. */
  void beginRound() {
    asked.and(settled);
    denied.and(settled);
    askedLeavers.and(denyingLeavers);
  }

  private boolean isPassedOver(int peer) {
    return !needsAll && denied.cardinality() >= goneMin() && failures[peer] >= FAILURES_MAX;
  }

  /**
   * Those who still seek the height may all be new, so a quorum needs an honest one that had it.
   */
  private int goneMin() {
    boolean isPruned =
        settled.cardinality() >= Math.min(census.faultsMax() + 1, census.quorum() - 1);
    return (isPruned ? census.quorum() : census.size()) - 1;
  }
}

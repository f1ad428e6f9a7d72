package tollgate.validator.execution;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tollgate.codec.Hash;
import tollgate.crypto.Certificate;
import tollgate.crypto.Votes;
import tollgate.protocol.Receipt;

/** Pairs our results with the quorum's certificates, whichever comes first. */
public final class Certifier {
  /**
   * Certificates ahead of execution. Past this the newest is replaced, as any later one will do.
   */
  static final int AHEAD_MAX = 1024;

  private final Consumer<Certified> onCertified;
  private final Consumer<Drift> onDrift;
  private final Queue<Executed> uncertified = new ArrayDeque<>();
  private final NavigableMap<Long, Votes> ahead = new TreeMap<>();

  /** Of the uncertified cuts, made when first asked for. Under overload every copy asks. */
  private final Map<Long, Set<Hash>> idsByHeight = new HashMap<>();

  private long certifiedHeight;
  private long highestKnown;
  private boolean isStopped;

  public Certifier(Consumer<Certified> onCertified, Consumer<Drift> onDrift) {
    this.onCertified = onCertified;
    this.onDrift = onDrift;
  }

  /** Forgets our results, to go on from a height that is known to be right. */
  public void restartFrom(long height) {
    uncertified.forEach(Executed::release);
    uncertified.clear();
    idsByHeight.clear();
    ahead.headMap(height, true).clear();
    certifiedHeight = height;
  }

  /** Certifies nothing more. */
  public void stop() {
    isStopped = true;
  }

  public boolean isStopped() {
    return isStopped;
  }

  /** The greatest height that the network is known to have certified. */
  public long highestKnown() {
    return highestKnown;
  }

  /** How many heights lie between this one and the next certificate that is in hand. */
  public long distanceToCertificate(long height) {
    Long next = ahead.ceilingKey(height);
    return next == null ? 0 : next - height;
  }

  /** Whether a cut that awaits its certificate has a receipt for this id, follow-ups apart. */
  public boolean hasUncertified(Hash id) {
    return uncertified.stream()
        .anyMatch(cut -> idsByHeight.computeIfAbsent(cut.height(), _ -> idsOf(cut)).contains(id));
  }

  /** The height of the last cut that has run here, if it awaits a certificate. */
  public OptionalLong newestUncertified() {
    return uncertified.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(certifiedHeight + uncertified.size());
  }

  /** The first cuts that have run here and await a certificate. */
  public List<Executed> oldestUncertified(int countMax) {
    return uncertified.stream().limit(countMax).toList();
  }

  public boolean anyUncertifiedUpTo(long height, Predicate<Executed> test) {
    return uncertified.stream().takeWhile(cut -> cut.height() <= height).anyMatch(test);
  }

  public void onExecuted(Executed executed) {
    uncertified.add(executed);
    Votes votes = ahead.remove(executed.height());
    if (votes != null) {
      settle(votes);
    }
  }

  public void onCertificate(Certificate certificate) {
    long height = certificate.ballot().number();
    highestKnown = Math.max(highestKnown, height);
    if (height > certifiedHeight + uncertified.size()) {
      if (ahead.size() == AHEAD_MAX) {
        ahead.pollLastEntry();
      }
      ahead.put(height, certificate.votes());
    } else if (height > certifiedHeight) {
      settle(certificate.votes());
    }
  }

  private static Set<Hash> idsOf(Executed cut) {
    return cut.applied().receipts().stream()
        .filter(receipt -> receipt.status() != Receipt.Status.FOLLOW_UP)
        .map(Receipt::id)
        .collect(Collectors.toSet());
  }

  private void settle(Votes votes) {
    if (isStopped) {
      return;
    }
    List<Executed> cuts = new ArrayList<>();
    while (certifiedHeight < votes.ballot().number()) {
      cuts.add(uncertified.remove());
      certifiedHeight++;
      idsByHeight.remove(certifiedHeight);
    }
    // Each checkpoint holds its parent's hash, so the last one speaks for them all.
    if (cuts.getLast().checkpoint().ballot().equals(votes.ballot())) {
      onCertified.accept(new Certified(cuts, votes));
    } else {
      cuts.forEach(Executed::release);
      restartFrom(certifiedHeight);
      onDrift.accept(new Drift(votes, cuts));
    }
  }
}

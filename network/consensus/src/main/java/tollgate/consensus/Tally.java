package tollgate.consensus;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import tollgate.codec.Bytes;
import tollgate.crypto.Ballot;
import tollgate.crypto.Certificate;
import tollgate.crypto.Votes;

/**
 * The votes for one ballot: single ones, and the sums that relays have made of their groups'.
 *
 * <p>Sums that overlap cannot be added, so a certificate takes each group's largest and tops it up
 * with single votes. Only the total is verified; if that fails, halving finds who lied.
 */
final class Tally {
  private record Part(int sender, Votes votes) {}

  private final Context context;
  private final Ballot ballot;
  private final Runnable onLie;
  private final Map<Integer, Part> singles = new TreeMap<>();
  private final Map<Integer, Part> sumsBySender = new TreeMap<>();
  private final BitSet singleVoters = new BitSet();
  private final BitSet covered = new BitSet();

  /** {@code onLie} hears of each false vote or sum that is dropped. */
  Tally(Context context, Ballot ballot, Runnable onLie) {
    this.onLie = onLie;
    this.context = context;
    this.ballot = ballot;
  }

  Ballot ballot() {
    return ballot;
  }

  /** Takes the sender's own vote, or its sum of votes from its own group. */
  void add(int sender, Votes votes) {
    Part part = new Part(sender, votes);
    if (votes.count() == 1 && votes.voters().get(sender)) {
      singles.putIfAbsent(sender, part);
      singleVoters.set(sender);
      covered.set(sender);
    } else {
      // A smaller one may mend the last.
      sumsBySender.put(sender, part);
      recount();
    }
  }

  /** The members of our group whose single votes we hold. */
  BitSet nearbyVoters() {
    return context.groups().within(context.ownGroup(), singleVoters);
  }

  /** The verified sum of {@link #nearbyVoters}. */
  Optional<Votes> nearbySum() {
    while (true) {
      List<Part> parts = nearbyParts();
      Optional<Votes> sum = sumOf(parts).filter(context.committee()::verifies);
      if (sum.isPresent() || parts.isEmpty()) {
        return sum;
      }
      dropLies(parts);
    }
  }

  /** The same sum, unverified. */
  Optional<Votes> nearbyDraft() {
    return sumOf(nearbyParts());
  }

  /** Whether so many have voted, if no one has lied. */
  boolean covers(int voters) {
    return covered.cardinality() >= voters;
  }

  /** The unverified sum of all, if it has so many voters. */
  Optional<Votes> draft(int votersMin) {
    return covers(votersMin) ? sumOf(disjointParts()) : Optional.empty();
  }

  /** Whether a quorum, ourselves among them, have each sent us their own vote. */
  boolean hasFirstHandQuorumWithUs() {
    return singleVoters.get(context.self()) && singles.size() >= context.committee().quorum();
  }

  /** The unverified sum of such votes: of some voters if we hold all theirs, and else of all. */
  Optional<Votes> firstHandDraft(BitSet preferred) {
    List<Part> parts = new ArrayList<>(singles.values());
    parts.removeIf(single -> !preferred.get(single.sender));
    return sumOf(parts.size() == preferred.cardinality() ? parts : List.copyOf(singles.values()));
  }

  Optional<Certificate> certificate() {
    return verified(context.committee().quorum(), context.committee()::certify);
  }

  Optional<Votes> shortCertificate() {
    return verified(
        context.committee().overlap(),
        sum -> Optional.of(sum).filter(context.committee()::certifiesShort));
  }

  private <T> Optional<T> verified(int votersMin, Function<Votes, Optional<T>> verify) {
    while (covers(votersMin)) {
      List<Part> parts = disjointParts();
      Optional<T> verified = sumOf(parts).flatMap(verify);
      if (verified.isPresent()) {
        return verified;
      }
      dropLies(parts);
    }
    return Optional.empty();
  }

  private List<Part> nearbyParts() {
    List<Part> parts = new ArrayList<>();
    BitSet nearby = context.groups().members(context.ownGroup());
    for (Part single : singles.values()) {
      if (nearby.get(single.sender)) {
        parts.add(single);
      }
    }
    return parts;
  }

  private List<Part> disjointParts() {
    List<Part> parts = largestSums();
    BitSet summed = votersOf(parts);
    for (Part single : singles.values()) {
      if (!summed.get(single.sender)) {
        parts.add(single);
      }
    }
    return parts;
  }

  private List<Part> largestSums() {
    Map<Integer, Part> byGroup = new TreeMap<>();
    for (Part sum : sumsBySender.values()) {
      byGroup.merge(context.groups().of(sum.sender), sum, Tally::larger);
    }
    return new ArrayList<>(byGroup.values());
  }

  /** Removes at least one of these parts, whose sum does not verify. */
  private void dropLies(List<Part> parts) {
    if (parts.size() == 1) {
      Part lie = parts.getFirst();
      if (singles.remove(lie.sender, lie)) {
        singleVoters.clear(lie.sender);
        context.peers().blame(lie.sender, "a vote that does not verify");
      } else {
        sumsBySender.remove(lie.sender);
        context.peers().blameForSum(lie.sender);
      }
      recount();
      onLie.run();
      return;
    }
    List<Part> front = parts.subList(0, parts.size() / 2);
    List<Part> back = parts.subList(front.size(), parts.size());
    boolean isFrontSound = verifies(front);
    if (!isFrontSound) {
      dropLies(front);
    }
    if (isFrontSound || !verifies(back)) {
      dropLies(back);
    }
  }

  private boolean verifies(List<Part> parts) {
    return sumOf(parts).filter(context.committee()::verifies).isPresent();
  }

  private Optional<Votes> sumOf(List<Part> parts) {
    List<Bytes> signatures = new ArrayList<>(parts.size());
    for (Part part : parts) {
      signatures.add(part.votes.signature());
    }
    return context
        .committee()
        .scheme()
        .add(signatures)
        .map(sum -> new Votes(ballot, votersOf(parts), sum));
  }

  private void recount() {
    covered.clear();
    covered.or(singleVoters);
    covered.or(votersOf(largestSums()));
  }

  private static BitSet votersOf(List<Part> parts) {
    BitSet voters = new BitSet();
    parts.forEach(part -> voters.or(part.votes.voters()));
    return voters;
  }

  private static Part larger(Part first, Part second) {
    return second.votes.count() > first.votes.count() ? second : first;
  }
}

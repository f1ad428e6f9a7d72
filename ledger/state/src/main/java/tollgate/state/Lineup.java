package tollgate.state;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Header;
import tollgate.protocol.Authority;
import tollgate.protocol.Call;
import tollgate.runtime.Services;
import tollgate.state.FinalQueue.Place;

/**
 * Holds one cut to the rule of waiting: <b>a deployment keeps the time and the place that finality
 * gave it, and whatever it may touch stays behind it.</b> {@link Touches} says what that is, and
 * {@link Reason} when it is lost.
 *
 * <p>Ask it nothing once the cut has begun to change the queue.
 */
final class Lineup {
  private final FinalQueue queue;
  private final Touches touches;
  private final long timeMs;

  /** The queued ones that this cut judges, and that keep their places. */
  private final Map<Hash, Place> placed = new HashMap<>();

  /** The queued ones that no longer stand in anyone's way. */
  private final Set<Hash> gone = new HashSet<>();

  private final Map<Hash, List<Hash>> linesOfOthers = new HashMap<>();
  private final Map<Hash, Place> lastGoneByLine = new HashMap<>();
  private final Stops inMerge = new Stops();
  private long firstPlainMs = Long.MAX_VALUE;
  private long firstTrialMs = Long.MAX_VALUE;

  Lineup(Books books, List<Candidate> ofQueue, long timeMs) {
    this.queue = books.queue();
    this.touches = new Touches(books);
    this.timeMs = timeMs;
    for (Candidate candidate : ofQueue) {
      Place place = queue.placeOf(candidate.id());
      if (place != null && place.isKept() && holdsItsServices(place, candidate.call())) {
        placed.put(candidate.id(), place);
      }
    }
  }

  /** One that was final before a service that it imports has stood in no line of that one's. */
  private static boolean holdsItsServices(Place place, Call call) {
    List<Header.Import> declared = call.program().program().header().imports();
    return !call.isDirect()
        || IntStream.range(0, declared.size())
            .allMatch(
                i ->
                    declared.get(i).isSentOn()
                        || place.holds().contains(call.intent().imports().get(i).pin()));
  }

  boolean isPlaced(Candidate candidate) {
    return placeOf(candidate) != null;
  }

  /** The time that it runs at. One that has lost its place is like one of this cut's own. */
  long timeOf(Candidate candidate) {
    Place place = placeOf(candidate);
    return place == null ? timeMs : place.arrival().timeMs();
  }

  List<Hash> linesOf(Candidate candidate) {
    Place place = placeOf(candidate);
    return place != null
        ? place.holds()
        : linesOfOthers.computeIfAbsent(candidate.id(), _ -> touches.linesOf(candidate.call()));
  }

  /** Whether an earlier cut's change of keys may yet take away its authority. */
  boolean awaitsKeys(Candidate candidate) {
    return queue.hasChangesOfKeys()
        && Authority.accountsBehind(candidate.call().intent(), candidate.call().parties()).stream()
            .anyMatch(it -> queue.heldSinceMs(Touches.lineOfAccount(it)) < timeOf(candidate));
  }

  /** Whether anything that has a place was final before it. */
  boolean followsAny(Candidate candidate) {
    return queue.size() > 0 && awaitedSinceMs() < candidate.waited().sinceMs();
  }

  /** Whether it stands in the line of a service that may freeze or thaw what it draws. */
  boolean followsAnIssuer(Candidate candidate) {
    return queue.size() > 0
        && touches.issuersOf(candidate.call()).stream()
            .anyMatch(it -> !queue.lines().of(it).isEmpty() && linesOf(candidate).contains(it));
  }

  /** For the merge: whether something before it in one of its lines will not run in this cut. */
  boolean isBehind(Candidate candidate) {
    if (queue.size() > 0 && !isPlaced(candidate)) {
      for (Hash line : linesOf(candidate)) {
        NavigableSet<Place> ahead = queue.lines().of(line);
        // The delayed are judged before the queue, and have no place in it.
        if (!ahead.isEmpty()
            && (candidate.origin() == null || !placed.containsKey(ahead.last().id()))) {
          return true;
        }
      }
    }
    return inMerge.holdsBack(candidate);
  }

  /** The merge has one wait with its place. */
  void onStopped(Candidate candidate) {
    inMerge.add(candidate);
  }

  /** Whether one of an earlier time, which may yet have to wait, has been accepted on trial. */
  boolean isBehindATrial(Candidate candidate) {
    return firstTrialMs < timeOf(candidate) && linesOf(candidate).contains(Services.PLAIN_LINE);
  }

  void onAccepted(Candidate candidate, boolean isOnTrial) {
    if (isOnTrial) {
      firstTrialMs = Math.min(firstTrialMs, timeOf(candidate));
    } else if (isPlaced(candidate) && linesOf(candidate).contains(Services.PLAIN_LINE)) {
      firstPlainMs = Math.min(firstPlainMs, timeOf(candidate));
    }
  }

  /**
   * The oldest time of those that the merge has accepted outright for plain contracts, or never.
   */
  long firstPlainMs() {
    return firstPlainMs;
  }

  /** It has run, or will not run at its old time. */
  void onGone(Candidate candidate) {
    if (candidate.origin() == null) {
      gone.add(candidate.id());
    }
  }

  /** The time of the oldest in a line that has yet to go, or never. */
  long awaitedSinceMs(Hash line) {
    NavigableSet<Place> places = queue.lines().of(line);
    if (places.isEmpty()) {
      return Long.MAX_VALUE;
    }
    Place last = lastGoneByLine.get(line);
    for (Place place : last == null ? places : places.tailSet(last, false)) {
      if (!gone.contains(place.id())) {
        return place.arrival().timeMs();
      }
      lastGoneByLine.put(line, place);
    }
    return Long.MAX_VALUE;
  }

  /** The same among all that were queued when the cut began. */
  long awaitedSinceMs() {
    NavigableSet<Place> oldest = queue.lines().readyByAge();
    return oldest.isEmpty() ? Long.MAX_VALUE : oldest.first().arrival().timeMs();
  }

  /** A copy of one that is queued has no place. */
  private @Nullable Place placeOf(Candidate candidate) {
    return candidate.origin() != null || placed.isEmpty() ? null : placed.get(candidate.id());
  }

  /** The lines in which one walk through the cut's order has left a candidate waiting. */
  final class Stops {
    private final Map<Hash, Long> sinceMs = new HashMap<>();

    void add(Candidate candidate) {
      linesOf(candidate).forEach(line -> sinceMs.merge(line, timeOf(candidate), Math::min));
    }

    boolean holdsBack(Candidate candidate) {
      return !sinceMs.isEmpty()
          && linesOf(candidate).stream()
              .anyMatch(it -> sinceMs.getOrDefault(it, Long.MAX_VALUE) <= timeOf(candidate));
    }
  }
}
